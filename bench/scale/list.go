//go:build linux

package main

import (
	"fmt"
	"time"

	"github.com/hopcopy/hopcopy/bench/testbed"
	"github.com/hopcopy/hopcopy/test/harness"
)

// keysPerRun is the number of objects in a run directory of bench/virtuals3.
const keysPerRun = 90_010

// runList times a dry run from a bucket of bench/virtuals3, whose pages take 150 ms, to an empty one.
func runList(b *benchmark) error {
	cores, err := b.reserveCores()
	if err != nil {
		return err
	}
	runCount := *objectCount / keysPerRun
	if _, err := b.StartBucketServer(b.ctx, fmt.Sprint("-runs=", runCount)); err != nil {
		return err
	}
	b.cli.Environment = append(b.cli.Environment, b.NewCLI(testbed.Job{}, b.Directory).Environment...)
	group := getDefaultGroup()
	return b.compareVMCounts("listing", cores, func() (time.Duration, error) {
		startTime := time.Now()
		job, err := harness.FetchDocument[harness.Job](b.ctx, b.cli, "cp", "--detach", "--dry-run", "--max-cost", "1000000",
			group.formatRegion("source")+"="+testbed.SourceBucketURL, group.formatRegion("west")+"=s3://west/data")
		if err == nil {
			job, err = b.pollUntil(job.ID, harness.Job.HasStopped)
		}
		if expectedCount := int64(runCount * keysPerRun); err == nil && job.ObjectsTotal != expectedCount {
			err = fmt.Errorf("the job listed %d objects, expected %d: %s", job.ObjectsTotal, expectedCount, job.Reason)
		}
		return time.Since(startTime), err
	})
}
