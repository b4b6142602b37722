package main

import (
	"os"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/ideal"
	"github.com/hopcopy/hopcopy/test/simulation"
)

const (
	// floorShare is the floor of --cap floor as a part of the ideal's rate.
	floorShare = 0.9
	// With --large-faults, the leader dies after each failoverShare of the ideal time.
	failoverShare = 0.3
)

// report is the outcome of one run.
type report struct {
	Seed    uint64   `json:"seed"`
	Regions []string `json:"regions"`
	State   string   `json:"state"`
	Reason  string   `json:"reason,omitempty"`
	// Error is a broken promise, or why the run could not start.
	Error          string  `json:"error,omitempty"`
	ElapsedSeconds float64 `json:"elapsed_seconds"`
	QuotedSeconds  float64 `json:"quoted_seconds"`
	IdealSeconds   float64 `json:"ideal_seconds"`
	// Efficiency is zero unless the job is done.
	Efficiency float64 `json:"efficiency"`
	SentGB     float64 `json:"sent_gb"`
	simulation.TimeBreakdown
	// TrailingGB is what the last destination had when the first completion marker was written.
	FirstMarkerSeconds float64 `json:"first_marker_seconds"`
	TrailingGB         float64 `json:"trailing_gb"`
	// MarkerSeconds is indexed by destination.
	MarkerSeconds []float64 `json:"marker_seconds"`
	simulation.ProjectionErrors

	// With a floor, CapUSD is the least cap at which the ideal meets it, and IdealSeconds is its deadline.
	CapUSD     float64 `json:"cap_usd"`
	InvoiceUSD float64 `json:"invoice_usd"`
	EgressUSD  float64 `json:"egress_usd"`
	VMUSD      float64 `json:"vm_usd"`
	IdleVMUSD  float64 `json:"idle_vm_usd"`
	ResendUSD  float64 `json:"resend_usd"`
	ControlUSD float64 `json:"control_usd"`
	// ForfeitUSD is what the ledger counts as spent beyond the invoice.
	ForfeitUSD float64 `json:"forfeit_usd"`
	UnspentUSD float64 `json:"unspent_usd"`
	// OutageUSD is what the job spent on anything but new payload during --down, and its recovery from it.
	OutageUSD float64 `json:"outage_usd,omitempty"`

	VMCount         int             `json:"vm_count"`
	DeathCount      int             `json:"death_count"`
	PlanCount       int64           `json:"plan_count"`
	WritesPerSecond float64         `json:"writes_per_second"`
	Load            simulation.Load `json:"coordinator"`
	// RunSeconds is the real time of the simulation, without the ideal.
	RunSeconds float64 `json:"run_seconds"`
}

func runTrial(network *profile.Profile, seed uint64) *report {
	r := &report{Seed: seed, State: "error"}
	if err := r.simulateJob(network); err != nil {
		r.Error = err.Error()
		r.Efficiency = 0
	}
	return r
}

func loadScenario(network *profile.Profile, seed uint64) (*scenario.Scenario, error) {
	if *scenarioPath != "" {
		return scenario.Load(*scenarioPath)
	}
	return ideal.GenerateScenario(network, ideal.Options{
		Seed: seed, SizeGB: *sizeGB, HasLooseCap: *capKind == looseCap, DestinationCount: *destinationCount,
		SubsetCount: *subsetCount, MaxVMs: *maxVMs, HasOutages: *hasLargeFaults,
	})
}

func buildLongOutage() simulation.Outage {
	if *downTarget == "" {
		return simulation.Outage{}
	}
	return simulation.Outage{
		Target: simulation.OutageTarget(*downTarget), Phase: simulation.OutagePhase(*downPhase), Duration: *downDuration,
	}
}

func (r *report) simulateJob(network *profile.Profile) error {
	s, err := loadScenario(network, r.Seed)
	if err != nil {
		return err
	}
	if *hasStoreLimits {
		s.AddStoreLimits(units.Gbps(*azureIngress), *listingConcurrency)
	}
	if *hasTrueProfile {
		for index, link := range s.Links {
			s.Links[index].HourlyFactors = slices.Repeat([]float64{1}, len(link.HourlyFactors))
		}
	}
	r.Seed = s.Seed
	r.Regions = s.ListEndpoints()
	r.CapUSD = s.CapUSD
	r.IdealSeconds, err = computeCached(s, "time", func() (float64, error) {
		return ideal.ComputeTime(s, ideal.CapShare)
	})
	if err != nil {
		return err
	}
	options := simulation.RunOptions{HasExactListings: *hasExactListings, TimelineInterval: *timelineInterval}
	options.Outage = *outage
	options.LongOutage = buildLongOutage()
	if *hasFinalCheck {
		options.CheckedKeysPerSecond = scenario.ComputeListingRate(*listingConcurrency)
	}
	options.Step, options.CopyStep = *step, *copyStep
	options.KeysPerGB = *keysPerGB
	if *hasLargeFaults {
		options.FailoverInterval = units.ConvertSeconds(failoverShare * r.IdealSeconds)
	}
	options.Placement = simulation.Placement(*placement)
	if options.Placement != simulation.Absent {
		s.LimitDestinationReads()
	}
	options.SlowStoreRate = units.Gbps(*slowStoreShare * 8 * s.SizeGB / r.IdealSeconds)
	if *printsTimeline {
		options.Timeline = os.Stderr
	}
	if *capKind == floorOnly {
		r.IdealSeconds /= floorShare
		options.Floor = units.ComputeRate(units.Bytes(s.SizeGB*float64(units.GB)), units.ConvertSeconds(r.IdealSeconds))
		r.CapUSD, err = computeCached(s, "cap", func() (float64, error) {
			return ideal.ComputeLeastCap(s, r.IdealSeconds)
		})
		if err != nil {
			return err
		}
	}
	if *stopTime > 0 {
		s.Horizon = min(s.Horizon, stopTime.Seconds())
	}
	start := time.Now()
	result, err := simulation.RunScenario(s, network, options)
	r.RunSeconds = time.Since(start).Seconds()
	if result != nil {
		r.setResult(result)
	}
	return err
}

func (r *report) setResult(result *simulation.Result) {
	job := result.Job
	invoice := result.Invoice
	r.State = job.State.Name()
	r.Reason = job.Reason
	r.ElapsedSeconds = result.Elapsed.Seconds()
	r.QuotedSeconds = job.AdmittedPlan.GetDurationSeconds()
	if job.State == hopcopyv1.JobState_JOB_STATE_DONE {
		r.Efficiency = r.IdealSeconds / r.ElapsedSeconds
	}
	r.SentGB = result.SentBytes.Gigabytes()
	r.TimeBreakdown = result.Times
	if first := result.FirstMarker; first != nil {
		r.FirstMarkerSeconds = first.ElapsedSeconds
		r.TrailingGB = units.Bytes(first.Destinations[len(first.Destinations)-1].BytesDelivered).Gigabytes()
	}
	r.MarkerSeconds = result.MarkerSeconds
	r.ProjectionErrors = result.ProjectionErrors
	r.InvoiceUSD = invoice.Total().USD()
	r.EgressUSD = invoice.Egress.USD()
	r.VMUSD = invoice.VMs.USD()
	r.IdleVMUSD = invoice.IdleVMs.USD()
	r.ResendUSD = invoice.Resends.USD()
	r.ControlUSD = invoice.Control.USD()
	r.ForfeitUSD = (units.Money(job.SpentNanodollars) - invoice.Total()).USD()
	r.UnspentUSD = r.CapUSD - units.Money(job.SpentNanodollars).USD()
	r.OutageUSD = result.OutageCost.USD()
	r.VMCount = result.VMCount
	r.DeathCount = result.DeathCount
	r.PlanCount = result.PlanCount
	r.Load = result.Load
	r.WritesPerSecond = float64(result.WriteCount) / max(r.ElapsedSeconds, 1)
}
