// Package simulation runs the coordinator's state machine and planner in virtual time, against fake gateways,
// stores and a provider with an invoice of its own. It uses only the machine's exported API and the wire protocol,
// checks the product's promises after every step, and is deterministic for a seed.
package simulation

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
)

const (
	defaultTimeout    = 30 * time.Minute
	printedEventCount = 40
	realBacklogTime   = 300 * time.Millisecond
)

// Conditions are the properties of the simulated cloud that the machine is not told. The zero value of each
// field except Step is the ideal case.
type Conditions struct {
	// Step is the resolution of virtual time.
	Step time.Duration
	// CoordinatorRegion, if set, delays control messages by the profile's round trips from that region.
	CoordinatorRegion string
	// DelaysOnlyDirectives puts the whole round trip on directives. A delayed report leaves a step without one, which
	// no real gateway does in a step above MaxStep.
	DelaysOnlyDirectives bool
	// CommitTime delays each directive, and SolveTime each plan.
	CommitTime, SolveTime time.Duration

	// ComputeHeaderOverhead is the fraction that framing and packet headers add to chunks. It is billed and uses capacity.
	ComputeHeaderOverhead float64
	// CapacityNoise is the relative standard deviation of each link's capacity.
	CapacityNoise float64
	// InFlightTime is how long a chunk stays unacknowledged. A lost gateway or link loses that much of its traffic.
	InFlightTime time.Duration
	// DetectionTime passes before a gateway reports a link as unreachable, and RecoveryTime before it retracts that.
	DetectionTime, RecoveryTime time.Duration
	// BacklogTime is the work that a source gateway requests ahead. Zero limits only the number of segments.
	BacklogTime time.Duration
	// InspectionTime precedes the first chunk of a segment with inspect_first.
	InspectionTime time.Duration

	// ProviderCallTime is added to each start and each listing of VMs.
	ProviderCallTime time.Duration
	// MaxListingAge bounds the random age of a listing of VMs, which is empty with probability EmptyListingRate.
	MaxListingAge    time.Duration
	EmptyListingRate float64
}

// NewRealisticConditions returns the conditions of a public cloud, with coordinators in coordinatorRegion.
func NewRealisticConditions(coordinatorRegion string) Conditions {
	return Conditions{
		Step:                  100 * time.Millisecond,
		CoordinatorRegion:     coordinatorRegion,
		CommitTime:            20 * time.Millisecond,
		SolveTime:             200 * time.Millisecond,
		ComputeHeaderOverhead: 0.046,
		CapacityNoise:         0.02,
		InFlightTime:          2 * time.Second,
		DetectionTime:         3 * time.Second,
		RecoveryTime:          2 * time.Second,
		BacklogTime:           realBacklogTime,
		InspectionTime:        500 * time.Millisecond,
		ProviderCallTime:      time.Second,
		MaxListingAge:         scenario.MaxListingAge,
		EmptyListingRate:      scenario.EmptyListingRate,
	}
}

// setStep sets Step, and the conditions that make up for its length.
func (c *Conditions) setStep(step time.Duration) {
	c.Step = step
	// A real source requests work ahead by the latency of its leader, which is up to three steps.
	c.BacklogTime = max(realBacklogTime, 3*step)
	c.DelaysOnlyDirectives = step > MaxStep
}

type timer struct {
	deadline time.Time
	callback func()
}

// Simulator owns the virtual clock and the parts of the simulated system.
type Simulator struct {
	*Coordinator
	Conditions Conditions
	Provider   *Provider
	Network    *Network
	// Datasets is keyed by source URL.
	Datasets map[string]*Dataset
	Random   *rand.Rand
	Now      time.Time
	// Timeout bounds RunUntil and WaitForJob.
	Timeout time.Duration

	timers          []timer
	reportViolation func(error)
}

// New returns a simulator with an elected leader. It calls reportViolation when a promise is broken.
func New(config machine.Config, conditions Conditions, seed uint64, reportViolation func(error)) *Simulator {
	s := &Simulator{
		Conditions:      conditions,
		Datasets:        map[string]*Dataset{},
		Random:          rand.New(rand.NewPCG(seed, 0)),
		Now:             time.Unix(1_800_000_000, 0),
		Timeout:         defaultTimeout,
		reportViolation: reportViolation,
	}
	s.Coordinator = newCoordinator(s, config)
	s.Provider = newProvider(s)
	s.Network = newNetwork(s)
	s.ElectLeader()
	return s
}

// Check reports a violation, with the latest events, unless condition holds.
func (s *Simulator) Check(condition bool, format string, arguments ...any) {
	if !condition {
		message := fmt.Sprintf(format, arguments...)
		s.reportViolation(fmt.Errorf("at %s: %s\n%s", formatTime(s.Now), message, s.FormatEvents()))
	}
}

func formatTime(instant time.Time) string { return instant.UTC().Format("15:04:05.000") }

// FormatEvents returns the latest job events, one per line.
func (s *Simulator) FormatEvents() string {
	var text strings.Builder
	for _, event := range s.Events[max(len(s.Events)-printedEventCount, 0):] {
		fmt.Fprintf(&text, "%s %s %s: %s\n", formatTime(event.Time.AsTime()), event.JobID, event.Kind, event.Message)
	}
	return text.String()
}

// Schedule runs callback in the first step that ends at least delay from now.
func (s *Simulator) Schedule(delay time.Duration, callback func()) {
	s.timers = append(s.timers, timer{s.Now.Add(delay), callback})
}

// DrawDuration returns a uniform duration below limit, or zero if limit is zero.
func (s *Simulator) DrawDuration(limit time.Duration) time.Duration {
	if limit == 0 {
		return 0
	}
	return time.Duration(s.Random.Int64N(int64(limit)))
}

// roundToSteps rounds delay to whole steps at random, which preserves its mean.
func (s *Simulator) roundToSteps(delay time.Duration) time.Duration {
	if delay == 0 {
		return 0
	}
	return (delay + s.DrawDuration(s.Conditions.Step)).Truncate(s.Conditions.Step)
}

// Step advances the clock by Conditions.Step.
func (s *Simulator) Step() {
	s.Now = s.Now.Add(s.Conditions.Step)
	if s.Machine != nil && !s.isSyncing {
		s.Machine.SetTime(s.Now)
	}
	s.Provider.advance()
	for _, g := range s.Provider.Running {
		g.beginStep()
	}
	s.Network.moveChunks()
	s.advanceHashing()
	for _, g := range s.Provider.Running {
		g.endStep()
	}
	s.runTimers()
	s.runEventLoop()
}

func (s *Simulator) runTimers() {
	count := len(s.timers)
	keptCount := 0
	for index := range count {
		if next := s.timers[index]; next.deadline.After(s.Now) {
			s.timers[keptCount] = next
			keptCount++
		} else {
			next.callback()
		}
	}
	s.timers = append(s.timers[:keptCount], s.timers[count:]...)
}

// RunFor advances the clock by duration.
func (s *Simulator) RunFor(duration time.Duration) {
	for deadline := s.Now.Add(duration); s.Now.Before(deadline); {
		s.Step()
	}
}

// RunUntil advances the clock until condition holds, and reports a violation if that takes longer than Timeout.
func (s *Simulator) RunUntil(condition func() bool) {
	for deadline := s.Now.Add(s.Timeout); !condition(); s.Step() {
		if !s.Now.Before(deadline) {
			s.Check(false, "the condition is still false after %v", s.Timeout)
			return
		}
	}
}

// WaitForJob runs until the job is inactive.
func (s *Simulator) WaitForJob(id string) *hopcopyv1.Job {
	s.Step()
	s.RunUntil(func() bool { return s.Machine != nil && !s.isProvisional[id] && !s.Jobs[id].State.IsActive() })
	return s.Jobs[id]
}

// KillAllProcesses kills the leader, which returns after outage, and every VM.
func (s *Simulator) KillAllProcesses(outage time.Duration) {
	s.KillLeader(outage)
	for _, g := range s.Provider.Running {
		g.Terminate()
	}
}
