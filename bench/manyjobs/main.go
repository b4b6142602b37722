// Command manyjobs submits many equal jobs at once on the built-in profile, in virtual time, and prints their rate.
package main

import (
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/simulation"
)

const (
	sourceRegion = "aws:us-east-1"
	segmentCount = 40
	// A listing and a final check each take fixedRequestCount consecutive store requests.
	fixedRequestCount = 20
)

var (
	jobCount     = flag.Int("jobs", 400, "number of jobs")
	sizeGB       = flag.Float64("size-gb", 10, "size of each job")
	storeLatency = flag.Duration("store-latency", 50*time.Millisecond, "duration of one store request")
	passesVMs    = flag.Bool("pass-vms", true, "let a queued job take over a running VM")
	seed         = flag.Uint64("seed", 1, "seed of the simulation")
	isVerbose    = flag.Bool("events", false, "print the last events")
)

func main() {
	flag.Parse()
	config := machine.Config{Profile: profile.Builtin(), PassesVMs: *passesVMs}
	s := simulation.New(config, simulation.NewRealisticConditions(sourceRegion), *seed, func(err error) { log.Fatal(err) })
	s.Timeout = 24 * time.Hour
	start := s.Now
	var ids []string
	for range *jobCount {
		ids = append(ids, submitJob(s))
	}
	var seconds []float64
	var spent, billed units.Money
	for _, id := range ids {
		job := s.Jobs[id]
		if job.State.IsActive() {
			job = s.WaitForJob(id)
		}
		s.Check(job.State == hopcopyv1.JobState_JOB_STATE_DONE, "job %s is %s: %s", id, job.State.Name(), job.Reason)
		seconds = append(seconds, job.ElapsedSeconds)
		spent += units.Money(job.SpentNanodollars)
	}
	elapsed := s.Now.Sub(start)
	s.RunUntil(func() bool { return len(s.Provider.Running) == 0 })
	for _, id := range ids {
		billed += units.Money(s.Provider.ComputeBill(id))
	}
	if *isVerbose {
		fmt.Print(s.FormatEvents())
	}
	slices.Sort(seconds)
	fmt.Printf("%.0f jobs/h; median %.0f s; %d gateways, %d on the VM of another; spent %v, billed %v\n",
		float64(len(ids))/elapsed.Hours(), seconds[len(seconds)/2], len(s.Provider.UsedIDs), s.Provider.HandoverCount,
		spent, billed)
}

func submitJob(s *simulation.Simulator) string {
	data, spec := s.AddDataset(sourceRegion, "gcp:europe-west1", "azure:koreacentral")
	keyCount := max(int64(*sizeGB*scenario.KeysPerGB)/segmentCount, 1)
	for range segmentCount {
		data.AddObject(units.Bytes(*sizeGB*float64(units.GB))/segmentCount, keyCount, 1)
	}
	fixedSeconds := fixedRequestCount * storeLatency.Seconds()
	data.SegmentsPerStep = segmentCount * s.Conditions.Step.Seconds() / fixedSeconds
	data.CheckedKeysPerSecond = float64(segmentCount*keyCount) / fixedSeconds
	spec.MaxCostNanodollars = new(int64(units.Dollar.Scale(1 + *sizeGB/2)))
	id, err := s.SubmitJob(spec)
	if err != nil {
		log.Fatal(err)
	}
	return id
}
