package quote

import (
	"cmp"
	"maps"
	"math"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// The terms of the automatic reserve.
const (
	// DefaultLease is the VM time that is prepaid at every instant if VMs boot at once.
	DefaultLease = 8 * time.Second
	maxLease     = time.Minute
	// leaseBootShare of the boot time is added to a lease, because a VM whose lease expires takes a boot to replace.
	leaseBootShare = 0.6
	// FinalLeaseMargin is how far beyond its projected end a job with a tight cap extends its leases.
	FinalLeaseMargin = 3 * time.Second
	// ControlAllowance is the control traffic that each VM prepays, at the profile's highest price.
	ControlAllowance = 128 * units.KiB

	// ackShare of the packet overhead beyond the profile's is TCP ACKs.
	ackShare = 0.3
	// retransmissionHold is what a gateway's meter holds back for unacknowledged bytes while it sends the last chunks.
	retransmissionHold = 256 * units.KiB
	// startupTime passes between the boot of a VM and its first chunk, and startupTraffic pays for its handshakes.
	startupTime             = time.Second
	startupTraffic          = 128 * units.KiB
	controlTrafficPerSecond = 4 * units.KB
)

// The CPU time of a source or destination gateway, from the loopback runs in journal/measurements-c4617ce.md.
const (
	cpuSecondsPerGB     = 2.2
	cpuSecondsPerObject = 100e-6
	// cpuSecondsPerHashedGB covers TLS and BLAKE3, and cpuSecondsPerCheckedGB an MD5 computation.
	cpuSecondsPerHashedGB  = 1
	cpuSecondsPerCheckedGB = 1.6
)

// Request is a job and its state. Only Profile and Spec, which must have passed ValidateSpec, are required.
type Request struct {
	Profile *profile.Profile
	Spec    *hopcopyv1.JobSpec
	// Demands is what remains to be sent.
	Demands []*wire.Demand
	// CompressionRatio is the sample's bound on wire bytes per payload byte. Zero means 1.
	CompressionRatio float64
	// Transcoding is included in CompressionRatio.
	Transcoding Transcoding
	// PartBytes is the largest bucket part, or zero if the job has only chunks, whose size follows the VM rate.
	PartBytes units.Bytes
	// SegmentBytes is the largest payload of the job's segments, or zero if they are not known.
	SegmentBytes units.Bytes

	// MaxCost, if not nil, replaces the cap of Spec.
	MaxCost *units.Money
	// Spent is money that will not be refunded. It excludes unused grants, leases and allowances.
	Spent units.Money
	// UnplannedCost is what a stated cap must cover beyond Spent and the plan. An accepted cap need not cover it.
	UnplannedCost units.Money
	// Elapsed is the time that already counts against a floor or a deadline.
	Elapsed time.Duration
	// Now, unless zero, lets the quote allow for volume tiers that restart at a month's end.
	Now time.Time
	// UnlistedObjects must be listed before the transfer starts.
	UnlistedObjects int64
	// TotalObjects counts all selected objects, unchanged ones included. The final check lists them at each destination.
	TotalObjects int64
	// ListedKeysPerSecond is the rate of the job's own listing, or zero if it is not known.
	ListedKeysPerSecond float64
	// StoreLatency is the duration of a request to the slowest destination bucket, or zero if it is not known.
	StoreLatency time.Duration
	// TotalPayload is the size of the whole source, over which a floor is averaged. Zero means the size of Demands.
	TotalPayload units.Bytes
	// IsAdmitted marks a replan, which needs no reserve for retries and is not refused for missing the floor.
	IsAdmitted bool

	// VMLimits lowers the VM limit of the regions that it names. It includes LiveVMs.
	VMLimits map[string]int
	// ProviderVMLimits lowers the account-wide quota of the providers that it names. It includes LiveVMs.
	ProviderVMLimits map[string]int
	// MinVMs are paid for whether the plan uses them or not.
	MinVMs map[string]int
	// LiveVMs counts the job's rented VMs, whose boot time and minimum billing are in Spent.
	LiveVMs map[string]int
	// PaidTime is what remains of the current billing increment of a region's live VMs.
	PaidTime map[string]time.Duration
	// LinkRates replaces the per-VM rate of the links that it names. Zero removes a link.
	LinkRates map[profile.LinkKey]units.Gbps
	// VMEgress and VMIngress replace the per-VM rates of the regions that they name. Each must be positive.
	// Like LinkRates, they are in wire bytes, without packet headers.
	VMEgress, VMIngress map[string]units.Gbps
	// StoreRates replaces the bandwidth of the stores that it names. Each must be positive.
	// Index 0 is the source, and 1+i is destination i.
	StoreRates map[int]units.Gbps

	// PacketOverhead is the fraction that TLS records, packet headers and acknowledgements add to a link's bill.
	// Zero selects the profile's.
	PacketOverhead float64
	// Lease is a fixed lease duration. Zero means ChooseLease, shortened at the end of a job with a tight cap.
	Lease time.Duration
	// BootCost is what each new VM pays to download the binary.
	BootCost units.Money
	// InitialRoutes are as in solver.Problem.
	InitialRoutes []solver.Route
	// TimeLimit bounds each solver call. Zero selects solver.DefaultTimeLimit.
	TimeLimit time.Duration
	// WorkLimit, if positive, replaces TimeLimit with a deterministic limit such as solver.ControlWorkLimit.
	WorkLimit int64
}

// ChooseLease returns the VM time that is prepaid at every instant, unless Request.Lease is set.
func ChooseLease(network *profile.Profile) time.Duration {
	var longestBootTime time.Duration
	for index := range network.Regions {
		longestBootTime = max(longestBootTime, network.Regions[index].VMBootTime)
	}
	return min(DefaultLease+units.ConvertSeconds(leaseBootShare*longestBootTime.Seconds()), maxLease)
}

// GetPacketOverhead returns PacketOverhead, or the profile's if that is zero.
func (r *Request) GetPacketOverhead() float64 {
	return cmp.Or(r.PacketOverhead, r.Profile.PacketOverhead())
}

func (r *Request) hasAutomaticReserve() bool { return r.Spec.ReserveFraction == nil }

// IsBareModel reports a reserve of zero, which also removes every allowance of time.
func (r *Request) IsBareModel() bool {
	return !r.hasAutomaticReserve() && r.Spec.GetReserveFraction() == 0
}

func (r *Request) getStartupTime() time.Duration {
	if r.IsBareModel() {
		return 0
	}
	return startupTime
}

// getCap returns the job's cap, or units.MaxMoney and false if it has none yet.
func (r *Request) getCap() (units.Money, bool) {
	switch {
	case r.MaxCost != nil:
		return *r.MaxCost, true
	case r.Spec.MaxCostNanodollars != nil:
		return units.Money(r.Spec.GetMaxCostNanodollars()), true
	default:
		return units.MaxMoney, false
	}
}

func (r *Request) sumPayload() units.Bytes {
	var payload units.Bytes
	for _, demand := range r.Demands {
		if demand.GetDestinationMask() != 0 {
			payload += units.Bytes(demand.GetPayload().GetBytes())
		}
	}
	return payload
}

func (r *Request) buildProblem() *solver.Problem {
	problem := newProblem(r.Spec, r.Profile)
	problem.MinVMs = r.MinVMs
	problem.LiveVMs = r.LiveVMs
	problem.PaidTime = r.PaidTime
	problem.ProviderVMLimits = r.ProviderVMLimits
	problem.LinkRates = r.LinkRates
	problem.VMEgress = r.VMEgress
	problem.VMIngress = r.VMIngress
	problem.StoreRates = r.StoreRates
	problem.InitialRoutes = r.InitialRoutes
	problem.TimeLimit = r.TimeLimit
	problem.WorkLimit = r.WorkLimit
	if r.IsAdmitted {
		problem.StoreLoadTime = r.Elapsed
	}
	if !r.Now.IsZero() {
		problem.Profile = r.Profile.ReplaceUsage(r.Profile.Tariff.GetUsage(r.Now))
	}
	if !r.IsBareModel() {
		problem.HeaderFraction = r.Profile.ComputeHeaderOverhead()
	}
	problem.VMLimits = map[string]int{}
	maps.Copy(problem.VMLimits, r.VMLimits)
	for _, region := range r.Profile.Regions {
		if !CanUseRegion(r.Spec, region) {
			problem.VMLimits[region.Name] = 0
		}
	}
	for _, demand := range r.Demands {
		problem.Demands = append(problem.Demands, r.convertDemand(demand))
	}
	if r.hasAutomaticReserve() {
		problem.Reserve = r.buildReserve()
	}
	return problem
}

func (r *Request) convertDemand(demand *wire.Demand) solver.Demand {
	payload := demand.GetPayload().GetBytes()
	result := solver.Demand{
		DestinationMask: demand.GetDestinationMask(),
		WireSize: units.Bytes(
			math.Ceil(float64(payload)*r.getCompressionRatio()),
		) + units.Bytes(
			demand.GetOverheadBytes(),
		),
		StoreSize:    units.Bytes(payload + demand.GetReused().GetBytes()),
		HashedSize:   units.Bytes(demand.GetHashed().GetBytes()),
		ComparedSize: units.Bytes(demand.GetComparedBytes()),
		ReadCount:    demand.GetReadRequests(),
		WriteCount:   demand.GetWriteRequests(),

		DestinationReadCount: demand.GetDestinationReadRequests(),
		RetrievalFee:         units.Money(demand.ComputeFees(r.Spec)),
		CPUSeconds: (cpuSecondsPerGB+r.Transcoding.Share*r.Transcoding.CPUSecondsPerGB)*units.Bytes(payload).Gigabytes() +
			r.computeCopyCPUSeconds(demand) + r.computeHashingCPUSeconds(demand) +
			cpuSecondsPerObject*float64(demand.GetPayload().GetObjects()),
	}
	for _, part := range demand.GetParts() {
		result.Parts = append(result.Parts, r.convertDemand(part))
	}
	return result
}

func (r *Request) buildReserve() solver.Reserve {
	reserve := r.buildBaseReserve()
	// Each half of the control allowance grows by filterCost, and reading the assignment spends it once.
	filterCost := r.Profile.HighestPrice(profile.ControlRegion).ComputeCost(ComputeFilterTraffic(r.Spec))
	reserve.Allowance += 2 * filterCost
	reserve.StartupCost += filterCost
	return reserve
}

// buildBaseReserve omits the destination filters, whose size takes time in proportion to their rules.
func (r *Request) buildBaseReserve() solver.Reserve {
	controlPrice := r.Profile.HighestPrice(profile.ControlRegion)
	return solver.Reserve{
		EgressFraction: r.GetPacketOverhead(),
		AckFraction:    r.computeAckFraction(),
		Lease:          cmp.Or(r.Lease, ChooseLease(r.Profile)),
		Allowance:      controlPrice.ComputeCost(ControlAllowance + retransmissionHold),
		ControlPrice:   units.USDPerHour(controlPrice.ComputeCost(controlTrafficPerSecond * 3600).USD()),
		StartupTime:    startupTime,
		StartupCost:    controlPrice.ComputeCost(startupTraffic) + r.BootCost,
	}
}

// computeAckFraction attributes a packet overhead below the profile's to fewer ACKs.
func (r *Request) computeAckFraction() float64 {
	if r.IsAdmitted {
		return 0 // A running job measures its overhead in money, so that includes the price of its ACKs.
	}
	excess := r.GetPacketOverhead() - r.Profile.PacketOverhead()
	return max(r.Profile.ComputeAckOverhead()+min(excess, ackShare*excess), 0)
}

// ComputeOverheadPrice returns what the automatic reserve adds to the price of a link.
func (r *Request) ComputeOverheadPrice(key profile.LinkKey) units.USDPerGB {
	return r.Profile.CeilingPrice(key.Src, key.Dst)*units.USDPerGB(r.GetPacketOverhead()) +
		r.buildBaseReserve().ComputeAckSurcharge(r.Profile, key)
}

// ComputeVMReserve returns what the automatic reserve sets aside for starting one VM in region.
func (r *Request) ComputeVMReserve(region profile.Region) units.Money {
	reserve := r.buildReserve()
	return region.VMPrice.ComputeCost(reserve.Lease+reserve.StartupTime) + reserve.Allowance + reserve.StartupCost
}
