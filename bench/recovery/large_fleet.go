package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hopcopy/hopcopy/bench/testbed"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/test/harness"
)

const (
	// fullVMRate is each VM's egress and ingress before -scale.
	fullVMRate           units.Gbps = 10
	progressPollInterval            = 500 * time.Millisecond
	// tailFraction is the delivered part of the bytes from which the time counts as the tail.
	tailFraction = 0.95
)

var (
	fleetBootTime = flag.Duration("fleet-boot", 0, "large-fleet: boot time of a VM")
	fleetDuration = flag.Duration("fleet-duration", 2*time.Minute, "large-fleet: time of the dataset at the limit")
	sourceVMCount = flag.Int("fleet-vms", 24, "large-fleet: quota of the source region. The others have a third more")
	isDeathSilent = flag.Bool("fleet-silent", false, "large-fleet: freeze the quarter, which then closes no connection")
	fleetCapRatio = flag.Float64("fleet-cap", 1.5, "large-fleet: cap over the cost of the fastest plan")
)

// A fleetPhase ends once every destination has deliveredFraction of the bytes. Its fault then starts the next phase.
type fleetPhase struct {
	name              string
	deliveredFraction float64
	injectFault       func(context.Context, *testbed.Run) error
}

// measureLargeFleet runs a job through three faults, and prints what each phase loses against the source's limit.
func measureLargeFleet(ctx context.Context, bed *testbed.Testbed) error {
	vmRate := units.Gbps(*scale) * fullVMRate
	limit := units.Gbps(*sourceVMCount) * vmRate
	job, err := buildJob(bed, limit.BytesIn(*fleetDuration))
	if err != nil {
		return err
	}
	// The cluster's own scale would also slow each connection, and the emulator would need over 20,000 descriptors.
	job.Scale = 1
	job.Regions = profiletest.ChainEndpoints
	job.ClusterFlags = []string{"--coordinators=3"}
	job.ProfileDirectory = filepath.Join(bed.Directory, "profile")
	if err := profiletest.BuildChain(vmRate, *sourceVMCount, *fleetBootTime).Save(job.ProfileDirectory); err != nil {
		return err
	}
	fastest, err := bed.ComputeOptimum(ctx, job, testbed.FormatCapFlag(1e6))
	if err != nil {
		return err
	}
	phases := []fleetPhase{
		{"start", 0.2, func(ctx context.Context, run *testbed.Run) error { return killQuarter(ctx, run, bed.Seed) }},
		{"a quarter killed", 0.5, cutRelayRegion},
		{"relay region cut", 0.75, killLeader},
		{"leader killed", tailFraction, nil},
	}
	var lastSeconds, lastLimitSeconds float64
	printPhase := func(name string, seconds float64, delivered units.Bytes) {
		limitSeconds := float64(delivered) / limit.BytesPerSecond()
		fmt.Printf("%-17s until %6.1f s, lost %5.1f s\n", name, seconds, seconds-lastSeconds-limitSeconds+lastLimitSeconds)
		lastSeconds, lastLimitSeconds = seconds, limitSeconds
	}
	job = job.WithCopyFlags(testbed.FormatCapFlag(*fleetCapRatio * fastest.CostUSD))
	run, err := bed.RunJob(ctx, job, func(run *testbed.Run) error {
		for _, phase := range phases {
			delivered, err := waitForDelivery(ctx, run, units.Bytes(phase.deliveredFraction*float64(job.Source.Size)))
			if err != nil {
				return err
			}
			printPhase(phase.name, time.Since(run.SubmitTime).Seconds(), delivered)
			if phase.injectFault != nil {
				if err := phase.injectFault(ctx, run); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	printPhase("tail and finish", run.Status.ElapsedSeconds, job.Source.Size)
	fmt.Printf("%.1f%% of the source's limit of %v: %v\n", 100*float64(run.ComputeThroughput()/limit), limit, run)
	return nil
}

// waitForDelivery returns what the slowest destination has, once that is at least size.
func waitForDelivery(ctx context.Context, run *testbed.Run, size units.Bytes) (units.Bytes, error) {
	for {
		if err := errors.Join(concurrent.Sleep(ctx, progressPollInterval), run.RefreshStatus(ctx)); err != nil {
			return 0, err
		}
		delivered := units.Bytes(run.Status.BytesTotal)
		for _, destination := range run.Status.Destinations {
			delivered = min(delivered, units.Bytes(destination.BytesDelivered))
		}
		if delivered >= size {
			return delivered, nil
		}
		if run.Status.HasStopped() {
			return 0, fmt.Errorf("the job is %s after %v: %s", run.Status.State, delivered, run.Status.Reason)
		}
	}
}

// killQuarter kills a random quarter of the gateways.
func killQuarter(ctx context.Context, run *testbed.Run, seed uint64) error {
	gateways, err := run.CLI.FindNodes(ctx, func(node harness.Node) bool { return node.Role == "gateway" })
	if err != nil {
		return err
	}
	slices.SortFunc(gateways, func(a, b harness.Node) int { return strings.Compare(a.Region, b.Region) })
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(gateways), func(i, j int) {
		gateways[i], gateways[j] = gateways[j], gateways[i]
	})
	victims := gateways[:len(gateways)/4]
	counts := map[string]int{}
	for _, victim := range victims {
		counts[victim.Region]++
	}
	fmt.Printf("killing %d of %d gateways: %v\n", len(victims), len(gateways), counts)
	if !*isDeathSilent {
		return testbed.KillNodes(victims...)
	}
	for _, victim := range victims {
		err = errors.Join(err, syscall.Kill(victim.PID, syscall.SIGSTOP))
	}
	return err
}

// cutRelayRegion cuts the cheapest relay region off from all others and from the coordinators, until the job's end.
func cutRelayRegion(ctx context.Context, run *testbed.Run) error {
	region := profiletest.ChainRelays[0]
	return errors.Join(run.CLI.ChangeLink(ctx, region, "*", "--cut"), run.CLI.ChangeLink(ctx, "*", region, "--cut"))
}

func killLeader(ctx context.Context, run *testbed.Run) error {
	_, err := run.KillFullestNode(ctx, func(node harness.Node) bool { return node.Leader })
	return err
}
