package simulation

import (
	"cmp"
	"fmt"
	"io"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
)

// heuristicSolveTime is what a replan of many destinations takes on one core.
const heuristicSolveTime = 1500 * time.Millisecond

// MaxStep keeps the reports of a healthy gateway from being late.
const MaxStep = 500 * time.Millisecond

// MaxScenarioStep keeps the coordinator from counting a step as its own freeze. Above 1.2 s, it counts as overloaded.
const MaxScenarioStep = 2 * time.Second

// fineTailDuration is the end of a job, in which the latency of control decides whether it pauses.
const fineTailDuration = 15 * time.Minute

// RunOptions vary how a scenario is run.
type RunOptions struct {
	// Floor, if positive, replaces the scenario's cap.
	Floor units.Gbps
	// HasExactListings keeps the provider's listings from being stale or empty.
	HasExactListings bool
	// Outage cuts off the last destination once a fifth of the job is sent. It ends early if another is complete.
	Outage time.Duration
	// LongOutage is applied in addition.
	LongOutage Outage
	// SlowStoreRate, if positive, limits the store of the last destination.
	SlowStoreRate units.Gbps
	Placement     Placement
	// Step, if positive, replaces that of the realistic conditions. It must be at most MaxScenarioStep.
	Step time.Duration
	// CopyStep, if positive, replaces Step from admission until less than fineTailDuration of the job remains.
	CopyStep time.Duration
	// KeysPerGB, if positive, replaces scenario.KeysPerGB.
	KeysPerGB float64
	// CheckedKeysPerSecond, if positive, is the rate of one gateway's final check in a scenario without stores.
	CheckedKeysPerSecond float64
	// FailoverInterval, if positive, is the time between two deaths of the leader.
	FailoverInterval time.Duration
	// Timeline, if set, receives the faults, events and plans, and the delivered rate every TimelineInterval.
	Timeline         io.Writer
	TimelineInterval time.Duration
}

// Result describes a job that has ended, has paused, or was still active at the scenario's horizon.
type Result struct {
	Job     *hopcopyv1.Job
	Elapsed time.Duration
	Times   TimeBreakdown
	// FirstMarker is the job when its first destination was complete, or nil.
	FirstMarker *hopcopyv1.Job
	// MarkerSeconds holds the time of the completion marker of each destination, or zero.
	MarkerSeconds    []float64
	ProjectionErrors ProjectionErrors
	// OutageCost is the Cost of RunOptions.LongOutage.
	OutageCost units.Money
	// Invoice includes the VMs that stopped after the job.
	Invoice             Invoice
	SentBytes           units.Bytes
	VMCount, DeathCount int
	// PlanCount counts the solves, and WriteCount the writes to the replicated records.
	PlanCount, WriteCount int64
	Load                  Load
}

// RunScenario simulates the scenario's job under realistic conditions, with the round trips of base.
// It returns an error if a promise is broken.
func RunScenario(events *scenario.Scenario, base *profile.Profile, options RunOptions) (*Result, error) {
	network, err := events.BuildProfile(base)
	if err != nil {
		return nil, err
	}
	endpoints := events.ListEndpoints()
	conditions := NewRealisticConditions(endpoints[0])
	conditions.ComputeHeaderOverhead = events.WireOverhead
	if len(events.Destinations) > solver.MaxExactDestinations {
		conditions.SolveTime = heuristicSolveTime
	}
	step := cmp.Or(options.Step, conditions.Step)
	conditions.setStep(step)
	if options.HasExactListings {
		conditions.MaxListingAge = 0
		conditions.EmptyListingRate = 0
	}
	var violation error
	config := machine.Config{Profile: network}
	s := New(config, conditions, events.Seed, func(err error) { violation = cmp.Or(violation, err) })
	size := units.Bytes(events.SizeGB * float64(units.GB))
	data, spec := s.AddDataset(endpoints[0], endpoints[1:]...)
	data.addWorkload(size, cmp.Or(options.KeysPerGB, scenario.KeysPerGB), options.Placement, s.Random)
	data.assignDemands(events.ListDemands())
	stores := events.Stores
	if options.SlowStoreRate > 0 {
		stores = make([]scenario.Store, len(endpoints))
		copy(stores, events.Stores)
		stores[len(stores)-1].Bandwidth = options.SlowStoreRate
	}
	data.SetStoreLimits(stores)
	for _, location := range spec.ListLocations()[:len(events.Stores)] {
		location.Url = "s3://bucket" + location.Url
	}
	s.Datasets[spec.Source.Url] = data
	if options.LongOutage.Target != "" && options.LongOutage.Phase == AtSubmit {
		spec.RetryForSeconds = new(2 * options.LongOutage.Duration.Seconds()) // No earlier job has used the stores.
	}
	data.CheckedKeysPerSecond = options.CheckedKeysPerSecond
	if len(events.Stores) > 0 && events.Stores[0].ListedKeysPerSecond > 0 {
		listingSeconds := float64(data.countKeys()) / events.Stores[0].ListedKeysPerSecond
		data.SegmentsPerStep = float64(data.CountSegments()) * conditions.Step.Seconds() / listingSeconds
		data.CheckedKeysPerSecond = events.Stores[0].ListedKeysPerSecond
	}
	spec.MinGbps = float64(options.Floor)
	if options.Floor == 0 {
		spec.MaxCostNanodollars = new(int64(events.CapUSD * float64(units.Dollar)))
	}
	id, err := s.SubmitJob(spec)
	if err != nil {
		return nil, fmt.Errorf("submit the job: %w", err)
	}

	start := s.Now
	replay := events.NewReplay()
	timeline := &timeline{s: s, options: options, jobID: id, data: data, start: start, lastSample: start}
	cloud := newScenarioCloud(s, events, timeline.logEvent)
	times := &timeRecorder{s: s, cloud: cloud, data: data, size: size}
	var projections projectionRecorder
	outage := destinationOutage{region: endpoints[len(endpoints)-1], maxDuration: options.Outage}
	var firstMarker *hopcopyv1.Job
	markerSeconds := make([]float64, len(events.Destinations))
	if options.FailoverInterval > 0 {
		scheduleFailovers(s, options.FailoverInterval)
	}
	horizon := events.Horizon + options.LongOutage.Duration.Seconds()
	for violation == nil && s.Jobs[id].State.IsActive() && s.Now.Sub(start).Seconds() < horizon {
		s.Conditions.setStep(options.selectStep(s.Jobs[id], step))
		replay.ApplyUntil(cloud, s.Now.Sub(start))
		outage.applyStep(s, data, float64(data.SentBytes)/float64(size))
		options.LongOutage.ApplyStep(s, s.Jobs[id])
		s.Step()
		// The terms of a group of coordinators lose no commit once one has verified its records.
		s.HasExactRecords = s.HasExactRecords || s.Machine != nil && s.Machine.HasVerifiedRecords()
		if firstMarker == nil && data.CompletedMask != 0 {
			firstMarker = s.Jobs[id]
		}
		for index := range bitmask.IterateIndexes(data.CompletedMask) {
			markerSeconds[index] = cmp.Or(markerSeconds[index], s.Now.Sub(start).Seconds())
		}
		times.recordStep(s.Jobs[id])
		projections.recordStep(s.Jobs[id])
		timeline.recordStep()
	}
	result := &Result{
		Job: s.Jobs[id], Elapsed: s.Now.Sub(start), Times: times.summarize(), SentBytes: units.Bytes(data.SentBytes),
		VMCount: len(s.Provider.gatewaysByID), DeathCount: cloud.deathCount,
		PlanCount: s.PlanCount, WriteCount: s.WriteCount, Load: s.Load, FirstMarker: firstMarker,
		ProjectionErrors: projections.computeErrors(s.Jobs[id]), OutageCost: options.LongOutage.Cost,
		MarkerSeconds: markerSeconds,
	}
	s.RunUntil(func() bool { return violation != nil || result.Job.State.IsActive() || len(s.Provider.Running) == 0 })
	result.Invoice = s.Provider.ComputeInvoice(id)
	return result, violation
}

func (o *RunOptions) selectStep(job *hopcopyv1.Job, step time.Duration) time.Duration {
	isInTail := job.Diagnosis != nil && job.Diagnosis.RemainingSeconds != nil &&
		job.Diagnosis.GetRemainingSeconds() < fineTailDuration.Seconds()
	if o.CopyStep == 0 || job.State != hopcopyv1.JobState_JOB_STATE_RUNNING || isInTail {
		return step
	}
	return o.CopyStep
}

func scheduleFailovers(s *Simulator, interval time.Duration) {
	const electionTime = 3 * time.Second
	s.Schedule(interval, func() {
		s.KillLeader(electionTime)
		scheduleFailovers(s, interval)
	})
}
