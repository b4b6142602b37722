package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/store/retry"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// OutageTarget is what an Outage takes down.
type OutageTarget string

// A store fails every request, and a region has no link and no control connection. The destination is the last one.
// The provider fails every call, and the VMs of the source's provider die.
const (
	SourceStore       OutageTarget = "source-store"
	SourceRegion      OutageTarget = "source-region"
	DestinationStore  OutageTarget = "destination-store"
	DestinationRegion OutageTarget = "destination-region"
	WorkStore         OutageTarget = "work-store"
	WholeProvider     OutageTarget = "provider"
)

// OutagePhase is when an Outage starts.
type OutagePhase string

// An outage starts before the first VM, or once that share of the keys or bytes is done.
const (
	AtSubmit  OutagePhase = "submit"
	InListing OutagePhase = "listing" // A third.
	InCopy    OutagePhase = "copy"    // A fifth.
	InTail    OutagePhase = "tail"    // 99%.
	InCheck   OutagePhase = "check"   // A third.
)

// OutageTargets and OutagePhases list the constants above.
var (
	OutageTargets = []OutageTarget{
		SourceStore,
		SourceRegion,
		DestinationStore,
		DestinationRegion,
		WorkStore,
		WholeProvider,
	}
	OutagePhases = []OutagePhase{AtSubmit, InListing, InCopy, InTail, InCheck}
)

// outageRecoveryTime covers the probe interval after an hour, and the boots that follow.
const outageRecoveryTime = 15 * time.Minute

// Outage takes one target down for Duration. The zero value does nothing.
type Outage struct {
	Target   OutageTarget
	Phase    OutagePhase
	Duration time.Duration
	// Cost is what the job has spent on anything but new payload, from the start to outageRecoveryTime after the end.
	Cost units.Money

	// Start is zero until the outage starts.
	Start     time.Time
	hasEnded  bool
	startCost units.Money
}

// Validate accepts the zero value.
func (o *Outage) Validate() error {
	if o.Target != "" && (!slices.Contains(OutageTargets, o.Target) || !slices.Contains(OutagePhases, o.Phase)) {
		return fmt.Errorf("the outage is of %q in %q, expected one of %v in one of %v",
			o.Target, o.Phase, OutageTargets, OutagePhases)
	}
	return nil
}

// IsOngoing reports whether the target is down.
func (o *Outage) IsOngoing() bool { return !o.Start.IsZero() && !o.hasEnded }

// ApplyStep starts or ends the outage of job when that is due. Call it before each step.
func (o *Outage) ApplyStep(s *Simulator, job *hopcopyv1.Job) {
	if o.Target == "" || o.hasEnded && s.Now.Sub(o.Start) > o.Duration+outageRecoveryTime {
		return
	}
	data := s.Datasets[job.Spec.Source.Url]
	invoice := s.Provider.ComputeInvoice(job.Id)
	cost := units.Money(job.SpentNanodollars) - invoice.Egress - invoice.VMs
	switch {
	case o.Start.IsZero() && !o.isDue(job, data):
		return
	case o.Start.IsZero():
		o.Start, o.startCost = s.Now, cost
		o.setDown(s, job.Spec, true)
	case !o.hasEnded && s.Now.Sub(o.Start) >= o.Duration:
		o.hasEnded = true
		o.setDown(s, job.Spec, false)
	case !o.hasEnded && (o.Target == SourceRegion || o.Target == DestinationRegion):
		o.setDown(s, job.Spec, true) // The end of a scenario's link fault would restore that link.
	}
	o.Cost = cost - o.startCost
}

func (o *Outage) isDue(job *hopcopyv1.Job, data *Dataset) bool {
	sentShare := float64(data.SentBytes) / float64(max(job.BytesTotal, 1))
	switch o.Phase {
	case InListing:
		return data.ListedKeyCount > 0 && 3*data.ListedKeyCount >= data.countKeys()
	case InCopy:
		return sentShare >= outageStartShare
	case InTail:
		return sentShare >= 0.99
	case InCheck:
		return data.CheckedKeyCount > 0 && 3*data.CheckedKeyCount >= float64(data.countKeys())
	default:
		return true
	}
}

func (o *Outage) setDown(s *Simulator, spec *hopcopyv1.JobSpec, isDown bool) {
	locations := spec.ListLocations()
	index := 0
	if o.Target == DestinationStore || o.Target == DestinationRegion {
		index = len(locations) - 1
	}
	switch o.Target {
	case SourceStore, DestinationStore:
		if s.Datasets[spec.Source.Url].OutageMask = 0; isDown {
			s.Datasets[spec.Source.Url].OutageMask = 1 << index
		}
	case SourceRegion, DestinationRegion:
		s.setRegionCut(locations[index].Region, isDown)
		s.setLinkCut(locations[index].Region, profile.ControlRegion, isDown)
	case WorkStore:
		s.IsWorkStoreReadOnly = isDown
	case WholeProvider:
		if s.Provider.Outage = nil; isDown {
			s.Provider.Outage = errors.New("injected provider outage")
		}
		source, _ := s.Profile.LookupRegion(spec.Source.Region)
		for _, g := range s.Provider.Running {
			if isDown && g.Region.Provider == source.Provider {
				g.Terminate()
			}
		}
	}
}

// setRegionCut cuts or restores the links between region and all others.
func (s *Simulator) setRegionCut(region string, isCut bool) {
	for _, other := range s.Profile.Regions {
		if other.Name != region {
			s.setLinkCut(region, other.Name, isCut)
		}
	}
}

// setLinkCut applies to both directions.
func (s *Simulator) setLinkCut(a, b string, isCut bool) {
	for _, key := range []profile.LinkKey{{Src: a, Dst: b}, {Src: b, Dst: a}} {
		if s.Network.LinkFactors[key] = 0; !isCut {
			delete(s.Network.LinkFactors, key)
		}
	}
}

// findFailingStores returns the part of Dataset.OutageMask that task uses.
func (g *Gateway) findFailingStores(task *Task) uint64 {
	switch {
	case g.data.OutageMask == 0:
		return 0
	case task.GetStoreProbe() != nil:
		return g.data.OutageMask & (1 << task.GetStoreProbe().LocationIndex)
	case task.GetFinish() != nil:
		return g.data.OutageMask & (2 << task.GetFinish().DestinationIndex)
	default:
		return g.data.OutageMask & (uint64(task.mask)<<1 | 1)
	}
}

// retryRequests returns nil until the store of failingMask has failed the task's requests for as long as a real gateway
// retries them. The chunks that a destination has rejected are sent again.
func (g *Gateway) retryRequests(task *Task, failingMask uint64) *wire.TaskResult {
	task.firstFailure = cmp.Or(task.firstFailure, g.s.Now)
	g.Counters.RequestCount++
	if g.s.Now.Sub(task.firstFailure) < retry.Timeout {
		return nil
	}
	result := &wire.TaskResult{Outcome: wire.TaskOutcome_TASK_OUTCOME_STORE_OUTAGE, Cause: "injected store outage"}
	if index := bits.TrailingZeros64(failingMask); index > 0 {
		result.FailedDestinationMask = 1 << (index - 1)
		if _, size := task.findMissingBytes(); size > 0 && len(g.view.listTrees(task.mask)) > 0 {
			size = min(size, g.Assignment.BufferBytes/int64(len(g.Tasks)))
			g.s.Network.getTransfer(g.Launch.JobId).resendCost += float64(size) * g.view.listTrees(task.mask)[0].price
		}
	}
	return result
}
