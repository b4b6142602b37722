package profile

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// The network classes of the built-in profile.
const (
	// GCPStandardTier is Compute Engine's Standard network tier.
	GCPStandardTier = "standard"
	// AzureInternetRouting is the Internet routing preference of an Azure public IP address.
	AzureInternetRouting = "internet"
)

// providerModel holds a provider's list prices and limits. Arrays are indexed by the sender's continent.
// journal/built-in-prices.md has the source of each figure.
type providerModel struct {
	// region is the template of the provider's regions, with the VM prices of North America.
	// Its OtherVMTypes have no quota, because an account has to ask for one.
	region Region
	// defaultSchedules price internet egress on the default network, and classSchedules on region.NetworkClass.
	defaultSchedules, classSchedules [continentCount]string
	// internetPrices apply to all links of a relay-only provider.
	internetPrices [continentCount]units.USDPerGB
	// These prices apply between a large provider's own regions.
	sameContinentPrices, intercontinentalPrices [continentCount]units.USDPerGB
}

const (
	builtinReadPrice  = 0.0004
	builtinWritePrice = 0.005
)

// continentPriceFactors approximate how the large providers' VM prices vary by continent.
var continentPriceFactors = [continentCount]float64{1, 1.15, 1.3, 1.35, 1.6, 1.35}

var providerModels = map[string]providerModel{
	"aws": {
		region: Region{
			// An internet gateway allows half of this type's 50 Gbps.
			InstanceType: "c6in.8xlarge", VMPrice: 1.82, VMCores: 32, VMEgress: 10,
			StoreRead: StoreAccess{RequestsPerSecond: 5500}, StoreWrite: StoreAccess{RequestsPerSecond: 3500},
			StoreDoublingTime: 20 * time.Minute,
			OtherVMTypes: []VMType{
				{Name: "c6in.16xlarge", Cores: 64, Price: 3.63, Egress: 50, Ingress: 50},
				{Name: "c6in.32xlarge", Cores: 128, Price: 7.26, Egress: 100, Ingress: 100},
				{Name: "c8gn.48xlarge", Cores: 192, Price: 11.38, Egress: 300, Ingress: 300},
			},
		},
		defaultSchedules:       [...]string{"aws", "aws", "aws-asia", "aws-oceania", "aws-south-america", "aws-africa"},
		sameContinentPrices:    [...]units.USDPerGB{0.02, 0.02, 0.09, 0.098, 0.138, 0.147},
		intercontinentalPrices: [...]units.USDPerGB{0.02, 0.02, 0.09, 0.098, 0.138, 0.147},
	},
	"gcp": {
		region: Region{
			// The price includes Tier_1 networking, without which a VM sends at most 7 Gbps to the internet.
			InstanceType: "n2-standard-32", VMPrice: 2.03, VMCores: 32, VMEgress: 10, NetworkClass: GCPStandardTier,
			StoreRead: StoreAccess{RequestsPerSecond: 5000}, StoreWrite: StoreAccess{RequestsPerSecond: 1000},
			StoreDoublingTime: 20 * time.Minute, EgressQuota: 75,
			// A VM receives 1.8 million packets a second from outside, which is 21 Gbps.
			OtherVMTypes: []VMType{{Name: "n2-standard-80", Cores: 80, Price: 5.08, Egress: 25, Ingress: 21}},
		},
		defaultSchedules: [...]string{
			"gcp-north-america", "gcp-europe", "gcp-asia", "gcp-oceania", "gcp-south-america", "gcp-africa",
		},
		classSchedules: [...]string{
			"gcp-standard",
			"gcp-standard",
			"",
			"gcp-standard-south",
			"gcp-standard-south",
			"",
		},
		sameContinentPrices:    [...]units.USDPerGB{0.02, 0.02, 0.08, 0.08, 0.14, 0.11},
		intercontinentalPrices: [...]units.USDPerGB{0.05, 0.05, 0.08, 0.10, 0.14, 0.11},
	},
	"azure": {
		region: Region{
			InstanceType: "Standard_D32s_v5", VMPrice: 1.54, VMCores: 32, VMEgress: 10, VMTotalEgress: 16,
			NetworkClass: AzureInternetRouting,
			StoreRead:    StoreAccess{RequestsPerSecond: 20_000},
			StoreWrite:   StoreAccess{RequestsPerSecond: 20_000, Bandwidth: 60},
			OtherVMTypes: []VMType{
				{Name: "Standard_D64s_v6", Cores: 64, Price: 3.23, Egress: 30, Ingress: 30, TotalEgress: 30},
				{Name: "Standard_D128s_v6", Cores: 128, Price: 6.46, Egress: 54, Ingress: 54, TotalEgress: 54},
				{Name: "Standard_D192s_v6", Cores: 192, Price: 9.68, Egress: 82, Ingress: 82, TotalEgress: 82},
			},
		},
		defaultSchedules:       [...]string{"azure", "azure", "azure-asia", "azure-asia", "azure-south", "azure-south"},
		classSchedules:         [continentCount]string{"azure-internet", "azure-internet", "azure-internet-asia"},
		sameContinentPrices:    [...]units.USDPerGB{0.02, 0.02, 0.08, 0.08, 0.16, 0.08},
		intercontinentalPrices: [...]units.USDPerGB{0.05, 0.05, 0.08, 0.08, 0.16, 0.08},
	},
	"akamai": {
		region: Region{
			InstanceType: "g6-dedicated-16", VMPrice: 0.432, VMCores: 16, VMEgress: 7, VMBillingIncrement: time.Hour,
			IsRelayOnly: true, ProviderMaxVMs: 40,
		},
		internetPrices: [continentCount]units.USDPerGB{0.005, 0.005, 0.005, 0.005, 0.007},
	},
	"oci": {
		region: Region{
			// The shape has 16 OCPUs, each with two vCPUs and 1 Gbps.
			InstanceType: "VM.Standard.E5.Flex", VMPrice: 0.61, VMCores: 32, VMEgress: 10,
			IsRelayOnly: true, ProviderMaxVMs: 40,
		},
		internetPrices: [continentCount]units.USDPerGB{0.0085, 0.0085, 0.025},
	},
}

func listBuiltinSchedules() map[string][]Tier {
	decimalSteps := []units.Bytes{0, 10 * units.TB, 50 * units.TB, 150 * units.TB}
	premiumSteps := []units.Bytes{0, units.TiB, 10 * units.TiB}
	standardSteps := []units.Bytes{0, 10 * units.TiB, 150 * units.TiB}
	buildTiers := func(steps []units.Bytes, unit units.Bytes, prices ...float64) (tiers []Tier) {
		for index, price := range prices {
			tiers = append(tiers, Tier{From: steps[index], Price: units.USDPerGB(roundUp(price/unit.Gigabytes(), 5))})
		}
		return tiers
	}
	return map[string][]Tier{
		"aws":                 buildTiers(decimalSteps, units.GB, 0.09, 0.085, 0.07, 0.05),
		"aws-asia":            buildTiers(decimalSteps, units.GB, 0.12, 0.089, 0.086, 0.084),
		"aws-korea":           buildTiers(decimalSteps, units.GB, 0.126, 0.122, 0.117, 0.108),
		"aws-oceania":         buildTiers(decimalSteps, units.GB, 0.114, 0.098, 0.094, 0.092),
		"aws-south-america":   buildTiers(decimalSteps, units.GB, 0.15, 0.138, 0.126, 0.114),
		"aws-africa":          buildTiers(decimalSteps, units.GB, 0.154, 0.147, 0.126, 0.112),
		"azure":               buildTiers(decimalSteps, units.GB, 0.087, 0.083, 0.07, 0.05),
		"azure-asia":          buildTiers(decimalSteps, units.GB, 0.12, 0.085, 0.082, 0.08),
		"azure-south":         buildTiers(decimalSteps, units.GB, 0.181, 0.175, 0.17, 0.16),
		"azure-internet":      buildTiers(decimalSteps, units.GB, 0.08, 0.065, 0.06, 0.04),
		"azure-internet-asia": buildTiers(decimalSteps, units.GB, 0.11, 0.075, 0.07, 0.06),
		"gcp-north-america":   buildTiers(premiumSteps, units.GiB, 0.12, 0.11, 0.08),
		"gcp-europe":          buildTiers(premiumSteps, units.GiB, 0.12, 0.11, 0.085),
		"gcp-asia":            buildTiers(premiumSteps, units.GiB, 0.12, 0.11, 0.085),
		"gcp-korea":           buildTiers(premiumSteps, units.GiB, 0.19, 0.18, 0.15),
		"gcp-oceania":         buildTiers(premiumSteps, units.GiB, 0.19, 0.18, 0.15),
		"gcp-south-america":   buildTiers(premiumSteps, units.GiB, 0.19, 0.18, 0.15),
		"gcp-africa":          buildTiers(premiumSteps, units.GiB, 0.15, 0.13, 0.11),
		"gcp-standard":        buildTiers(standardSteps, units.GiB, 0.085, 0.065, 0.045),
		"gcp-standard-south":  buildTiers(standardSteps, units.GiB, 0.12),
	}
}

// chooseDefaultSchedule returns the schedule of internet egress from src to dst on the provider's default network.
func (m *providerModel) chooseDefaultSchedule(src, dst site) string {
	provider := src.getProvider()
	pricedSite := src
	if provider == "gcp" && src.continent < oceania {
		pricedSite = dst // Premium Tier prices depend on the destination.
	}
	if provider != "azure" && pricedSite.country == "KR" {
		return provider + "-korea"
	}
	return m.defaultSchedules[pricedSite.continent]
}

// chooseBackbonePrice returns the price between two regions of the provider.
func (m *providerModel) chooseBackbonePrice(src, dst site) units.USDPerGB {
	switch {
	case src.continent == dst.continent:
		return m.sameContinentPrices[src.continent]
	case src.getProvider() == "gcp": // A pair of continents has the price of the more expensive one.
		return max(m.intercontinentalPrices[src.continent], m.intercontinentalPrices[dst.continent])
	default:
		return m.intercontinentalPrices[src.continent]
	}
}
