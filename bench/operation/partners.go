package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/hopcopy/hopcopy/bench/testbed"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/test/harness"
)

var (
	partnerCount = flag.Int("partners", 24, "partners: number of destinations")
	subsetCount  = flag.Int(
		"subsets",
		40,
		"partners: number of key ranges with their own destinations; 0 draws them per key",
	)
	objectCount = flag.Int("objects", 6000, "partners: number of objects")
	capFactor   = flag.Float64("cap-factor", 1.2, "partners: the cap, as a multiple of the lowest accepted one")
	hasFaults   = flag.Bool("faults", true, "partners: kill gateways, and cut and slow links")
)

// measurePartners times a job whose destinations get uneven subsets, against its admitted plan.
func measurePartners(ctx context.Context, bed *testbed.Testbed) (err error) {
	const vmsPerRegion = 3
	random := rand.New(rand.NewPCG(bed.Seed, 0))
	network := profiletest.BuildFlatBuiltin().EditRegions(func(region *profile.Region) {
		region.MaxVMs, region.VMBootTime, region.VMMinimumBilling = vmsPerRegion, *bootTime, 0
		region.StoreRead, region.StoreWrite, region.VMRequestsPerSecond = profile.StoreAccess{}, profile.StoreAccess{}, 0
	})
	job := testbed.Job{Scale: *scale, ProfileDirectory: filepath.Join(bed.Directory, "profile")}
	for _, index := range random.Perm(len(network.Regions))[:1+*partnerCount] {
		job.Regions = append(job.Regions, network.Regions[index].Name)
	}
	size := selectSize(600 * units.MB)
	subsets, err := dataset.GenerateSubsets(filepath.Join(bed.Directory, "source"),
		dataset.Spec{Seed: bed.Seed, TotalBytes: size, ObjectCount: *objectCount},
		*partnerCount, newMaskSource(random))
	if err != nil {
		return err
	}
	syscall.Sync()
	job.CheckCopy = subsets.CheckCopy
	if job.CopyFlags, err = subsets.WriteFilters(bed.Directory); err != nil {
		return err
	}
	job.Source, err = testbed.MeasureSource(subsets.Root)
	if err := errors.Join(err, os.Mkdir(job.ProfileDirectory, 0o755), network.Save(job.ProfileDirectory)); err != nil {
		return err
	}
	minCap, err := bed.FindMinCap(ctx, job)
	if err != nil {
		return err
	}
	job = job.WithCopyFlags(testbed.FormatCapFlag(*capFactor * minCap))
	run, err := bed.RunJob(ctx, job, func(run *testbed.Run) error {
		if !*hasFaults {
			return nil
		}
		return injectPartnerFaults(ctx, run, random)
	})
	if err != nil {
		return err
	}
	for index, destination := range run.Status.Destinations {
		if count, size := subsets.SumFiles(1 << index); destination.ObjectsNeeded != count ||
			destination.ObjectsVerified != count || destination.BytesVerified != int64(size) {
			return fmt.Errorf("destination %d reports %+v, expected %d objects of %v", index+1, destination, count, size)
		}
	}
	plan := run.Status.AdmittedPlan
	var sourceBytes units.Bytes
	for key, size := range testbed.IndexLinkBytes(run.Invoice) {
		if key.Src == job.Regions[0] {
			sourceBytes += size
		}
	}
	fmt.Printf("%.1f s, %.1f%% of the plan (%.1f s, %d routes); %d VMs; the source sent %.2f times the data; "+
		"invoice %.3f times the quote, %.3f times the cap; resent %v; valid timing: %v\n",
		run.Status.ElapsedSeconds, 100*plan.DurationSeconds/run.Status.ElapsedSeconds, plan.DurationSeconds,
		len(plan.Routes), run.Invoice.VMCount, float64(sourceBytes)/float64(size), run.Invoice.TotalUSD/plan.CostUSD,
		run.Invoice.TotalUSD/run.Status.MaxCostUSD, units.Bytes(run.Status.BytesResent), run.Invoice.TimingValid)
	return nil
}

// newMaskSource returns the last argument of dataset.GenerateSubsets.
func newMaskSource(random *rand.Rand) func(fraction float64) uint32 {
	if *subsetCount == 0 {
		const maskCount = 1 << 16
		demands := scenario.DrawDemands(random, maskCount, *partnerCount)
		return func(float64) uint32 { return demands[random.IntN(maskCount)].DestinationMask }
	}
	demands := scenario.DrawDemands(random, *subsetCount, *partnerCount)
	random.Shuffle(len(demands), func(i, j int) { demands[i], demands[j] = demands[j], demands[i] })
	return func(fraction float64) uint32 {
		index := 0
		for ; index < len(demands)-1 && fraction >= demands[index].Share; index++ {
			fraction -= demands[index].Share
		}
		return demands[index].DestinationMask
	}
}

// injectPartnerFaults kills a source gateway and three others, and cuts and slows a link of the plan for 5 s each.
func injectPartnerFaults(ctx context.Context, run *testbed.Run, random *rand.Rand) error {
	isKilled := map[string]bool{}
	killGateway := func(isSource bool) error {
		nodes, err := run.CLI.FindNodes(ctx, func(node harness.Node) bool {
			return node.Role == "gateway" && (node.Region == run.Job.Regions[0]) == isSource && !isKilled[node.ID]
		})
		if err != nil {
			return err
		}
		for _, index := range random.Perm(len(nodes)) {
			isKilled[nodes[index].ID] = true
			if err = testbed.KillNodes(nodes[index]); !errors.Is(err, syscall.ESRCH) {
				break // A gateway may have been released since the listing.
			}
		}
		return err
	}
	impairLink := func(flag string) error {
		routes := run.Status.AdmittedPlan.Routes
		links := slices.MaxFunc(routes, func(a, b harness.Route) int { return int(1e9 * (a.Gbps - b.Gbps)) }).Links
		link := links[random.IntN(len(links))]
		return errors.Join(run.CLI.ChangeLink(ctx, link[0], link[1], flag),
			testbed.SleepUntil(ctx, time.Now().Add(5*time.Second)), run.CLI.ChangeLink(ctx, link[0], link[1], "--heal"))
	}
	faults := []func() error{
		func() error { return killGateway(false) },
		func() error { return impairLink("--cut") },
		func() error { return killGateway(true) },
		func() error { return errors.Join(killGateway(false), killGateway(false)) },
		func() error { return impairLink("--rate-factor=0.05") },
	}
	for index, injectFault := range faults {
		fraction := float64(1+index) / float64(2+len(faults))
		if err := errors.Join(testbed.SleepUntil(ctx, run.GetPlannedTime(fraction)), injectFault()); err != nil {
			return err
		}
	}
	return nil
}
