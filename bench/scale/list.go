//go:build linux

package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/hopcopy/hopcopy/test/harness"
)

// keysPerRun is the number of objects in a run directory of bench/virtuals3.
const keysPerRun = 90_010

// runList times a dry run from a bucket of bench/virtuals3, whose pages take 150 ms, to an empty one.
func runList(b *benchmark) error {
	serverPath := filepath.Join(b.Directory, "virtuals3")
	build := exec.CommandContext(b.ctx, "go", "build", "-buildvcs=false", "-o", serverPath, "./bench/virtuals3")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build the bucket server: %w: %s", err, output)
	}
	cores, err := b.reserveCores()
	if err != nil {
		return err
	}
	address, runCount := harness.ChooseAddresses(1)[0], *objectCount/keysPerRun
	server := exec.CommandContext(b.ctx, serverPath, "-listen", address, "-index", address, "-runs", fmt.Sprint(runCount))
	if err := server.Start(); err != nil {
		return err
	}
	defer func() { _ = server.Process.Kill() }()
	b.cli.Environment = append(b.cli.Environment, "AWS_ENDPOINT_URL=http://"+address, "AWS_REGION=us-east-1",
		"AWS_ACCESS_KEY_ID=test", "AWS_SECRET_ACCESS_KEY=test")
	group := getDefaultGroup()
	return b.compareVMCounts("listing", cores, func() (time.Duration, error) {
		startTime := time.Now()
		job, err := harness.FetchDocument[harness.Job](b.ctx, b.cli, "cp", "--detach", "--dry-run", "--max-cost", "1000000",
			group.formatRegion("source")+"=s3://source/data", group.formatRegion("west")+"=s3://west/data")
		if err == nil {
			job, err = b.pollUntil(job.ID, harness.Job.HasStopped)
		}
		if expectedCount := int64(runCount * keysPerRun); err == nil && job.ObjectsTotal != expectedCount {
			err = fmt.Errorf("the job listed %d objects, expected %d: %s", job.ObjectsTotal, expectedCount, job.Reason)
		}
		return time.Since(startTime), err
	})
}
