// Command week measures "cp --watch" on the local or the fake cloud, about 20 times faster than a real week passes.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/bench/testbed"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/week"
)

const timedRunCount = 3

var (
	config    week.Config
	workload  week.Workload
	isVerbose bool

	meanMegabytes = flag.Float64("megabytes", 5, "mean size of a run")
	vmGbps        = flag.Float64("vm-gbps", 0.02, "rate of one VM")
	retainedCount = flag.Int("retained", 5000, "runs that the scenario year retains")
	skipsBatch    = flag.Bool("skip-batch", false, "do not compare the bill with that of one job")
)

func main() {
	flag.IntVar(&config.PartnerCount, "partners", 12, "number of partners, each in its own region")
	flag.BoolVar(&config.UsesBuckets, "buckets", false, "use an S3 server instead of directories")
	flag.BoolFunc(
		"fake-cloud",
		"rent the cluster from the fake cloud, which needs root; implies -buckets",
		func(string) error {
			fakecloud.Isolate()
			config.UsesFakeCloud, config.UsesBuckets = true, true
			return nil
		},
	)
	flag.DurationVar(&config.StoreLatency, "latency", 10*time.Millisecond, "delay of each request to a bucket")
	flag.IntVar(&config.MaxVMs, "max-vms", 8, "VM quota of each region")
	flag.DurationVar(&config.BootTime, "boot", 2*time.Second, "boot time of a VM")
	flag.DurationVar(&config.PollInterval, "poll", time.Second, "interval of the watch")
	flag.IntVar(&workload.RunCount, "runs", 100, "runs of the week")
	flag.DurationVar(&workload.Duration, "duration", 4*time.Minute, "time within which they finish")
	flag.IntVar(&workload.KillCount, "kills", 0, "kills of the watch, a gateway and the coordinator, in turn")
	testbed.RunCommand(map[string]testbed.Scenario{"week": bindSite(runWeek), "year": bindSite(runYear)}, "week")
}

func bindSite(run func(context.Context, *week.Site) error) testbed.Scenario {
	return func(ctx context.Context, bed *testbed.Testbed) error {
		config.Binary, config.Directory, config.Seed, config.VMRate = bed.Binary, bed.Directory, bed.Seed, units.Gbps(*vmGbps)
		workload.MeanRunSize = units.Bytes(*meanMegabytes * float64(units.MB))
		isVerbose = bed.IsVerbose
		site, err := week.StartSite(ctx, config)
		if err != nil {
			return err
		}
		if err = errors.Join(run(ctx, site), site.Close()); err != nil || bed.IsVerbose {
			fmt.Print(site.GetWatchLog())
		}
		return err
	}
}

func runWeek(ctx context.Context, site *week.Site) error {
	report, err := site.RunWeek(ctx, workload)
	if err != nil {
		return err
	}
	states, spentUSD := map[string]int{}, 0.0
	for _, job := range report.Jobs {
		states[job.State]++
		spentUSD += job.SpentUSD
	}
	fmt.Printf(
		"each partner has exactly its share of %d runs; jobs %v; kills %v\n",
		len(report.Arrivals),
		states,
		report.KillCounts,
	)
	computeRatio := func(a week.Arrival) float64 { return a.Latency.Seconds() / a.Bound.Seconds() }
	slices.SortFunc(report.Arrivals, func(a, b week.Arrival) int { return cmp.Compare(computeRatio(a), computeRatio(b)) })
	for _, percentile := range []int{50, 90, 99, 100} {
		arrival := report.Arrivals[(len(report.Arrivals)*percentile-1)/100]
		fmt.Printf("percentile %d: %.2f times its bound; %s of %v arrived after %.2f s, bound %.2f s\n", percentile,
			computeRatio(arrival), arrival.Run, arrival.Size, arrival.Latency.Seconds(), arrival.Bound.Seconds())
	}
	printStages(report.Arrivals)
	lateCount := 0
	for _, arrival := range report.Arrivals {
		if arrival.Latency > arrival.Bound {
			lateCount++
		}
		if job := arrival.Job; isVerbose && arrival.Latency > arrival.Bound {
			fmt.Printf(
				"%s: %v after %.2f s, bound %.2f s; %s has %v and took %.2f s, quoted %.2f s on %v\n",
				arrival.Run,
				arrival.Size,
				arrival.Latency.Seconds(),
				arrival.Bound.Seconds(),
				job.ID,
				job.Directories,
				job.ElapsedSeconds,
				job.AdmittedPlan.DurationSeconds,
				job.AdmittedPlan.VMs,
			)
			for _, event := range job.Events {
				fmt.Println("  ", event.Time, event.Message)
			}
		}
	}
	fmt.Printf("%d runs missed their bounds\n", lateCount)
	invoice := report.Invoice
	fmt.Printf("watch: invoice $%.5f, of which egress $%.5f and %d VMs $%.5f; their minimum billing $%.5f; ledger $%.5f\n",
		invoice.TotalUSD, invoice.EgressUSD, invoice.VMCount, invoice.VMUSD, report.MinBillingUSD, spentUSD)
	if config.UsesFakeCloud {
		fmt.Printf("rented coordinators, at their unscaled price: $%.5f\n", report.CoordinatorUSD)
	}
	if *skipsBatch {
		return nil
	}
	batch, err := site.RunBatch(ctx)
	if err == nil {
		fmt.Printf(
			"one batch: invoice $%.5f, of which egress $%.5f; the watch's is %.3f times that plus the minimum billing\n",
			batch.TotalUSD,
			batch.EgressUSD,
			invoice.TotalUSD/(batch.TotalUSD+report.MinBillingUSD),
		)
	}
	return err
}

// printStages divides the latencies of arrivals at the submit and at the first plan of their jobs.
func printStages(arrivals []week.Arrival) {
	secondsByStage := make([][]float64, 3)
	for _, a := range arrivals {
		for index, duration := range []time.Duration{a.SubmitDelay, a.PlanDelay - a.SubmitDelay, a.Latency - a.PlanDelay} {
			secondsByStage[index] = append(secondsByStage[index], duration.Seconds())
		}
	}
	for index, stage := range []string{"sentinel to submit", "submit to plan", "plan to arrival"} {
		seconds := slices.Sorted(slices.Values(secondsByStage[index]))
		fmt.Printf("%s: median %.2f s, 90th percentile %.2f s, worst %.2f s\n",
			stage, seconds[len(seconds)/2], seconds[len(seconds)*9/10], seconds[len(seconds)-1])
	}
}

// runYear times the same runs before and after a year of others.
func runYear(ctx context.Context, site *week.Site) error {
	timeRuns := func(label string) error {
		var pollSeconds, jobSeconds []float64
		for seed := range uint64(timedRunCount) {
			timing, err := site.TimeRun(ctx, seed, workload.MeanRunSize)
			if err != nil {
				return err
			}
			pollSeconds = append(pollSeconds, timing.FirstPoll.Seconds())
			jobSeconds = append(jobSeconds, timing.Job.ElapsedSeconds)
		}
		fmt.Printf("%s: first poll %s\n%[1]s: job %[3]s\n",
			label, testbed.SummarizeSeconds(pollSeconds), testbed.SummarizeSeconds(jobSeconds))
		return nil
	}
	if err := timeRuns("first week"); err != nil {
		return err
	}
	startTime := time.Now()
	jobs, err := site.AddRetainedRuns(ctx, *retainedCount)
	if err != nil {
		return err
	}
	fmt.Printf("%d retained runs took %d jobs and %.0f s\n", *retainedCount, len(jobs)-timedRunCount,
		time.Since(startTime).Seconds())
	return timeRuns("after a year")
}
