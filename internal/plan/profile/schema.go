package profile

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// The files of a profile directory. The last three are optional.
const (
	regionsFile = "regions.csv"
	linksFile   = "links.csv"
	tiersFile   = "tiers.csv"
	usageFile   = "usage.csv"
	vmTypesFile = "vm_types.csv"
)

// Limits on cell values, in each column's unit.
const (
	minRate        = 1e-9
	maxRate        = 1e9
	maxPrice       = 1e6
	maxVMCount     = 10_000
	minMTU         = 576
	maxMTU         = 65_536
	maxTime        = 86_400
	maxVolumeInGBs = 1e9
)

type regionRow struct {
	Region
	unit volumeUnit
}

func (r *regionRow) bindColumns() []column {
	return []column{
		{"region", required, bindName(&r.Name)},
		{"provider", required, bindText(&r.Provider)},
		{"max_vms", required, bindQuantity(&r.MaxVMs, 1, maxVMCount)},
		{"vm_egress_gbps", required, bindNumber(&r.VMEgress, minRate, maxRate)},
		{"vm_ingress_gbps", required, bindNumber(&r.VMIngress, minRate, maxRate)},
		{"vm_usd_per_hour", required, bindNumber(&r.VMPrice, 0, maxPrice)},
		{"vm_boot_seconds", optional, bindQuantity(&r.VMBootTime, time.Second, maxTime)},
		{"vm_min_billing_seconds", optional, bindQuantity(&r.VMMinimumBilling, time.Second, maxTime)},
		{"vm_billing_increment_seconds", optional, bindQuantity(&r.VMBillingIncrement, time.Second, maxTime)},
		{"instance_type", optional, bindName(&r.InstanceType)},
		{"mtu", optional, bindQuantity(&r.MTU, 1, maxMTU)},
		{"acks_per_packet", optional, bindNumber(&r.AcksPerPacket, 0, 1)},
		{"network_class", optional, bindName(&r.NetworkClass)},
		{"relay_only", optional, bindBoolean(&r.IsRelayOnly)},
		{"endpoint_only", optional, bindBoolean(&r.IsEndpointOnly)},
		{"country", optional, bindCountry(&r.Country)},
		{"provider_max_vms", optional, bindQuantity(&r.ProviderMaxVMs, 1, maxVMCount)},
		{"egress_quota_gbps", optional, bindNumber(&r.EgressQuota, minRate, maxRate)},
		{"vm_total_egress_gbps", optional, bindNumber(&r.VMTotalEgress, minRate, maxRate)},
		{"vm_requests_per_second", optional, bindNumber(&r.VMRequestsPerSecond, minRate, maxRate)},
		{"vm_cores", optional, bindNumber(&r.VMCores, minRate, maxRate)},
		{"in_region_usd_per_gb", optional, bindNumber(&r.InRegionPrice, 0, maxPrice)},
		r.unit.bindColumn(),
		{"usd_per_1000_reads", optional, bindNumber(&r.StoreRead.USDPerThousandRequests, 0, maxPrice)},
		{"usd_per_1000_writes", optional, bindNumber(&r.StoreWrite.USDPerThousandRequests, 0, maxPrice)},
		{"store_read_gbps", optional, bindNumber(&r.StoreRead.Bandwidth, minRate, maxRate)},
		{"store_write_gbps", optional, bindNumber(&r.StoreWrite.Bandwidth, minRate, maxRate)},
		{"store_reads_per_second", optional, bindNumber(&r.StoreRead.RequestsPerSecond, minRate, maxRate)},
		{"store_writes_per_second", optional, bindNumber(&r.StoreWrite.RequestsPerSecond, minRate, maxRate)},
		{"store_doubling_seconds", optional, bindQuantity(&r.StoreDoublingTime, time.Second, maxTime)},
		{"store_listed_keys_per_second", optional, bindNumber(&r.StoreKeysPerSecond, minRate, maxRate)},
	}
}

type linkRow struct {
	Link
	unit volumeUnit
}

func (r *linkRow) bindColumns() []column {
	return []column{
		{"src", required, bindText(&r.Src)},
		{"dst", required, bindText(&r.Dst)},
		{"gbps_per_vm", required, bindNumber(&r.RatePerVM, minRate, maxRate)},
		{"usd_per_gb", required, bindNumber(&r.Price, 0, maxPrice)},
		{"rtt_ms", optional, bindQuantity(&r.RTT, time.Millisecond, maxTime)},
		r.unit.bindColumn(),
		{"capacity_gbps", optional, bindNumber(&r.Capacity, minRate, maxRate)},
		{"connection_gbps", optional, bindNumber(&r.ConnectionRate, minRate, maxRate)},
		{"tier_schedule", optional, bindName(&r.TierSchedule)},
		{"default_class_schedule", optional, bindName(&r.DefaultClassSchedule)},
	}
}

type tierRow struct {
	Tier
	schedule        string
	isCalendarMonth bool
	unit            volumeUnit
}

func (r *tierRow) bindColumns() []column {
	return []column{
		{"tier_schedule", required, bindName(&r.schedule)},
		{"from_gb", required, bindQuantity(&r.From, units.GB, maxVolumeInGBs)},
		{"usd_per_gb", required, bindNumber(&r.Price, 0, maxPrice)},
		{"calendar_month", optional, bindBoolean(&r.isCalendarMonth)},
		r.unit.bindColumn(),
	}
}

type usageRow struct {
	TierPool
	volume units.Bytes
	month  string
	unit   volumeUnit
}

func (r *usageRow) bindColumns() []column {
	return []column{
		{"region", required, bindText(&r.Region)},
		{"tier_schedule", required, bindName(&r.Schedule)},
		{"month_to_date_gb", required, bindQuantity(&r.volume, units.GB, maxVolumeInGBs)},
		{"month", optional, bindMonth(&r.month)},
		r.unit.bindColumn(),
	}
}
