package profile

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	builtinMaxVMs               = 8
	builtinVMIngress units.Gbps = 16
	builtinBootTime             = time.Minute
	builtinMTU                  = 1500
	// builtinAcksPerPacket is that of delayed ACKs. Receive offload lowers it; see journal/planning-reserve.md.
	builtinAcksPerPacket = 0.5
	// The rates at which one gateway can call and list a store that answers in 150 ms.
	builtinVMRequestsPerSecond = 5000
	builtinKeysPerSecond       = 500_000

	// Light in fiber makes a round trip over 100 km in 1 ms, and cables are longer than the great circle.
	kilometersPerRTTMillisecond = 65
	baseRTTMilliseconds         = 2
	// shortLinkGbps is a VM's throughput without delay. It halves at the round-trip times that follow.
	shortLinkGbps                = 10
	backboneHalfRateMilliseconds = 170
	internetHalfRateMilliseconds = 120
)

// Builtin returns a modelled profile of 40 general regions, followed by 22 relay-only and the endpoint-only ones.
// Round-trip times and rates are computed from geography, not measured, and prices approximate list prices.
func Builtin() *Profile {
	var regions []Region
	sites := slices.Concat(builtinSites, endpointOnlySites)
	links := make([]Link, 0, len(sites)*len(sites))
	tariff := Tariff{Schedules: listBuiltinSchedules(), ResetsOnAnyDay: map[string]bool{}}
	for name := range tariff.Schedules {
		// The billing period of an Azure subscription may start on the day on which it was created.
		if strings.HasPrefix(name, "azure") {
			tariff.ResetsOnAnyDay[name] = true
		}
	}
	for index, src := range sites {
		model := providerModels[src.getProvider()]
		regions = append(regions, model.buildRegion(src, index >= len(builtinSites)))
		for _, dst := range sites {
			if src != dst {
				link := model.buildLink(src, dst)
				link.Price = tariff.computeCeilingPrice(&link)
				links = append(links, link)
			}
		}
	}
	return New(regions, links, tariff)
}

func (m *providerModel) buildRegion(location site, isEndpointOnly bool) Region {
	region := m.region
	region.Name = location.name
	region.Provider = location.getProvider()
	region.Country = location.country
	region.IsEndpointOnly = isEndpointOnly
	region.MaxVMs = builtinMaxVMs
	region.VMIngress = builtinVMIngress
	region.VMBootTime = builtinBootTime
	region.VMMinimumBilling = time.Minute
	region.MTU = builtinMTU
	region.AcksPerPacket = builtinAcksPerPacket
	if m.classSchedules[location.continent] == "" {
		region.NetworkClass = ""
	}
	priceFactor := continentPriceFactors[location.continent]
	if isEndpointOnly {
		priceFactor = continentPriceFactors[highestPriceZone]
	}
	convertPrice := func(price units.USDPerHour) units.USDPerHour {
		return units.USDPerHour(roundUp(float64(price)*priceFactor, 3))
	}
	if !region.IsRelayOnly || location.continent == southAmerica {
		region.VMPrice = convertPrice(region.VMPrice)
	}
	region.OtherVMTypes = slices.Clone(region.OtherVMTypes)
	for index := range region.OtherVMTypes {
		other := &region.OtherVMTypes[index]
		other.Price = convertPrice(other.Price)
		other.LinkFactor = other.Cores / region.VMCores // A core fills a link no faster than one of the default type.
	}
	if !region.IsRelayOnly {
		region.VMRequestsPerSecond = builtinVMRequestsPerSecond
		region.StoreKeysPerSecond = builtinKeysPerSecond
		region.StoreRead.USDPerThousandRequests = builtinReadPrice
		region.StoreWrite.USDPerThousandRequests = builtinWritePrice
	}
	return region
}

func (m *providerModel) buildLink(src, dst site) Link {
	link := Link{LinkKey: LinkKey{src.name, dst.name}}
	halfRateRTT := float64(internetHalfRateMilliseconds)
	switch {
	case m.region.IsRelayOnly:
		link.Price = m.internetPrices[src.continent]
	case src.getProvider() == dst.getProvider():
		link.Price = m.chooseBackbonePrice(src, dst)
		halfRateRTT = backboneHalfRateMilliseconds
	case m.classSchedules[src.continent] == "":
		link.TierSchedule = m.chooseDefaultSchedule(src, dst)
	default:
		link.TierSchedule = m.classSchedules[src.continent]
		link.DefaultClassSchedule = m.chooseDefaultSchedule(src, dst)
	}
	rtt := math.Round(baseRTTMilliseconds + computeDistanceKilometers(src, dst)/kilometersPerRTTMillisecond)
	link.RTT = time.Duration(rtt) * time.Millisecond
	link.RatePerVM = min(m.region.VMEgress, units.Gbps(roundUp(shortLinkGbps/(1+rtt*rtt/(halfRateRTT*halfRateRTT)), 3)))
	return link
}

func roundUp(value float64, decimalCount int) float64 {
	const representationError = 1e-6
	return math.Ceil(value*math.Pow10(decimalCount)-representationError) / math.Pow10(decimalCount)
}
