// Command mainjob times one source copied to two destinations over shaped links, on freshly seeded data,
// and checks every byte. Arguments after the flags are passed to "hopcopy cp". See docs/performance.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"

	"github.com/hopcopy/hopcopy/bench/testbed"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/harness"
)

var (
	profileDirectory = flag.String("profile", "", "profile directory (default: the built-in profile)")
	scale            = flag.Float64("scale", 0.01, "factor for the profile's rates and hourly prices")
	regionList       = flag.String("regions", strings.Join(testbed.DefaultRegions, ","),
		"the source region, then the destination regions; or \"random\" for regions of three providers")
	sizeText = flag.String("size", "6GB", "size of the dataset")
	duration = flag.Duration("duration", 0, "replace -size by the size that the optimum copies in this time")
	content  = flag.String("content", "binary",
		"binary (incompressible), text (FASTQ and VCF), mixed or synthetic (no disk space)")
	sourceDirectory = flag.String("source", "", "copy this directory instead of a generated dataset")
	bucketLatency   = flag.Duration("bucket-latency", 0, "copy between S3 buckets whose requests take this long")
	isRerun         = flag.Bool("rerun", false,
		"copy the files of -rerun-include first, so that the destinations are not empty")
	rerunGlob = flag.String("rerun-include", "tile0000000.*", "the glob of the files that -rerun copies first")
	capFactor = flag.Float64("cap-factor", 1.25, "the cap, as a multiple of the cheapest plan's cost")
	bootTime  = flag.Duration("boot", 0, "replace the VM boot time of every region of -profile")
	floor     = flag.Float64("floor", 0,
		"replace the cap by a floor of this fraction of the rate that the cap allows")
)

func main() {
	testbed.RunCommand(map[string]testbed.Scenario{
		"single":      bindJob(runSingleJob),
		"relay-kills": bindJob(compareRelayKills),
		"slow-relay":  bindJob(runSlowRelay),
		"slow-source": bindJob(runSlowSource),
		"slow-region": bindJob(runSlowRegion),
		"strategies":  bindJob(compareStrategies),
		"compression": bindJob(compareCompression),
		"small-file":  timeSmallFile,
		"versions":    bindJob(compareVersions),
		"overhead":    bindJob(measureOverhead),
	}, "single")
}

// bindJob returns a scenario that calls run with the job that the flags describe.
func bindJob(run func(context.Context, *testbed.Testbed, testbed.Job) error) testbed.Scenario {
	return func(ctx context.Context, bed *testbed.Testbed) error {
		job, err := buildJob(ctx, bed)
		if err != nil {
			return err
		}
		if *sourceDirectory == "" && *bucketLatency == 0 {
			if job.Source, err = bed.GenerateSource(job.Source.Size, dataset.Content(*content)); err != nil {
				return err
			}
		}
		fmt.Println(job.Source.Size, strings.Join(job.Regions, ","), strings.Join(job.CopyFlags, " "))
		return run(ctx, bed, job)
	}
}

// buildJob returns a job whose first copy flag is its constraint, and whose source is not generated yet.
func buildJob(ctx context.Context, bed *testbed.Testbed) (job testbed.Job, err error) {
	job = testbed.Job{ProfileDirectory: *profileDirectory, Scale: *scale}
	if *bootTime > 0 {
		job.ProfileDirectory = filepath.Join(bed.Directory, "profile")
		if err := saveProfile(job.ProfileDirectory, ""); err != nil {
			return job, err
		}
	}
	if *isRerun {
		job.EarlierCopyGlob = *rerunGlob
	}
	if job.Regions, err = selectRegions(bed.Seed); err != nil {
		return job, err
	}
	if *sourceDirectory == "" {
		job.Source.Size, err = units.ParseBytes(*sizeText)
	} else {
		job.Source, err = testbed.MeasureSource(*sourceDirectory)
	}
	if err == nil && *bucketLatency > 0 {
		job.Source, err = bed.ServeSource(ctx, job.Source.Size, *bucketLatency)
	}
	if err != nil {
		return job, err
	}
	constraint, optimum, err := computeConstraint(ctx, bed, job)
	if err == nil && *duration > 0 && *sourceDirectory == "" && *bucketLatency == 0 {
		job.Source.Size = units.Gbps(optimum.ThroughputGbps).BytesIn(*duration)
		constraint, _, err = computeConstraint(ctx, bed, job)
	}
	return job.WithCopyFlags(constraint).WithCopyFlags(flag.Args()...), err
}

func computeConstraint(
	ctx context.Context, bed *testbed.Testbed, job testbed.Job,
) (constraint string, optimum harness.Plan, err error) {
	cheapestCost, err := bed.ComputeCheapestCost(ctx, job)
	if err != nil {
		return "", optimum, err
	}
	constraint = testbed.FormatCapFlag(cheapestCost * *capFactor)
	if optimum, err = bed.ComputeOptimum(ctx, job, constraint); err == nil && *floor > 0 {
		constraint = fmt.Sprintf("--min-gbps=%.4g", optimum.ThroughputGbps**floor)
		optimum, err = bed.ComputeOptimum(ctx, job, constraint)
	}
	return constraint, optimum, err
}

func selectRegions(seed uint64) ([]string, error) {
	if *regionList != "random" {
		return strings.Split(*regionList, ","), nil
	}
	network, err := profile.LoadOrBuiltin(*profileDirectory)
	if err != nil {
		return nil, err
	}
	network = network.KeepGeneralRegions()
	const regionCount = 3
	var names []string
	usedProviders := map[string]bool{}
	for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(network.Regions)) {
		if region := network.Regions[index]; !usedProviders[region.Provider] && len(names) < regionCount {
			names = append(names, region.Name)
			usedProviders[region.Provider] = true
		}
	}
	return names, nil
}

func runSingleJob(ctx context.Context, bed *testbed.Testbed, job testbed.Job) error {
	optimum, err := bed.ComputeOptimum(ctx, job, job.CopyFlags[0])
	if err != nil {
		return err
	}
	run, err := bed.RunJob(ctx, job, nil)
	if err != nil {
		return err
	}
	fmt.Println(run)
	fmt.Printf("submit to done %.2f s: %v, %.3f x the time of the optimum without reserve\n",
		run.Status.ElapsedSeconds, run.ComputeThroughput(), run.Status.ElapsedSeconds/optimum.DurationSeconds)
	return nil
}
