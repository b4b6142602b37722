//go:build linux

package audit

import (
	"context"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/units"
	"github.com/hopcopy/hopcopy/test/driver"
)

// transfer is a source, its destinations and their client on a local cluster.
type transfer struct {
	*client
	source *source
	root   string
	// destinations is indexed by region.
	destinations map[string]*destination
}

type destination struct {
	location string
	storeScanner
	scanCount atomic.Int64
}

// newTransfer generates a source and starts recording. The record is checked when the test ends.
func (c *cluster) newTransfer(name string, size units.Bytes, flags ...string) *transfer {
	r, root := newRecorder(c.t, c.getRecordPath(name)), filepath.Join(c.root, name)
	x := &transfer{
		client:       &client{recorder: r, ctx: c.ctx, cli: c.cli, maxCostUSD: 0.1, copyArguments: flags},
		source:       &source{recorder: r, scanner: scanner{root: filepath.Join(root, sourceRegion)}, random: newRandom(c.t.Name() + name)},
		root:         root,
		destinations: c.createBuckets(name),
	}
	if x.source.isForBuckets = len(x.destinations) > 0; !x.source.isForBuckets {
		for _, region := range destinationRegions {
			x.destinations[region] = &destination{location: x.getPath(region), storeScanner: &scanner{root: x.getPath(region)}}
		}
	}
	x.source.generateFiles(size)
	x.copyArguments = append(x.copyArguments, sourceRegion+"="+x.source.root)
	// Cleanups run in reverse order: polling stops first, so that a scan follows every reply.
	c.t.Cleanup(func() { checkRecord(c.t, c.getRecordPath(name), 0) })
	for _, region := range slices.Sorted(maps.Keys(x.destinations)) {
		d := x.destinations[region]
		x.copyArguments = append(x.copyArguments, region+"="+d.location)
		runUntilCleanup(c.t, func(ctx context.Context) { r.recordScans(ctx, region, d) })
	}
	runUntilCleanup(c.t, x.pollJob)
	return x
}

// runUntilCleanup starts run in a goroutine, and cancels and awaits it in the test's cleanup.
func runUntilCleanup(t *testing.T, run func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { run(ctx) })
	t.Cleanup(func() {
		cancel()
		group.Wait()
	})
}

func (x *transfer) getPath(region string) string { return filepath.Join(x.root, region) }

// completeJob finishes the job, expects it to be done, and checks that verify, b3sum and the bill agree with it.
func (x *transfer) completeJob() driver.Job {
	job := x.finishJob()
	require.Equal(x.t, "done", job.State, job.Reason)
	assert.Len(x.t, x.source.files, int(job.ObjectsTotal))
	assert.Zero(x.t, x.runCommand("cluster", "invoice", "--job", job.ID, "--json").ExitCode)
	assert.Zero(x.t, x.runCommand("job", "report", job.ID, "--format", "jsonl").ExitCode)
	checksums := x.cli.RunCommand(x.ctx, "job", "report", job.ID, "--format", "b3sum")
	assert.Zero(x.t, checksums.ExitCode, checksums.Stderr)
	assert.EqualValues(x.t, job.ObjectsTotal, strings.Count(checksums.Stdout, "\n"))
	for _, destination := range job.Destinations {
		assert.Equal(x.t, job.ObjectsTotal, destination.ObjectsVerified)
		assert.Equal(x.t, job.BytesTotal, destination.BytesVerified)
		path := x.destinations[destination.Region].location
		result := x.cli.RunCommand(x.ctx, "verify", path)
		assert.Zero(x.t, result.ExitCode, "verify %s: %+v", path, result)
		if !filepath.IsAbs(path) {
			continue // b3sum cannot read a bucket.
		}
		b3sum := exec.CommandContext(x.ctx, "b3sum", "--check", "--quiet", "--num-threads", "1")
		b3sum.Dir, b3sum.Stdin = path, strings.NewReader(checksums.Stdout)
		output, err := b3sum.CombinedOutput()
		assert.NoError(x.t, err, "b3sum in %s: %s", path, output)
	}
	x.checkCleanup()
	x.checkBill(job)
	// The scanners must see the completion marker before the next job deletes it.
	for region, d := range x.destinations {
		expectedCount := d.scanCount.Load() + 2
		x.waitUntil("a whole scan of "+region, func() bool { return d.scanCount.Load() >= expectedCount })
	}
	return job
}

// checkCleanup checks that an ended job left no staged data and no owner record.
func (x *transfer) checkCleanup() {
	for region, d := range x.destinations {
		assert.Empty(x.t, d.listStagedKeys(), "staged objects in %s", region)
		_, err := d.readObject(".hopcopy/owner.json")
		assert.Error(x.t, err, "owner record in %s", region)
	}
}

// verifyIncompleteCopies checks that verify finds no damaged object, and fails only for the absent completion marker.
func (x *transfer) verifyIncompleteCopies() {
	for _, d := range x.destinations {
		result, err := driver.DecodeResult[struct {
			Complete bool
			Problems []any
		}](x.cli.RunCommand(x.ctx, "verify", d.location, "--json"), 1)
		require.NoError(x.t, err, d.location)
		assert.False(x.t, result.Complete, d.location)
		assert.Empty(x.t, result.Problems, d.location)
	}
}

// checkBill checks that the items of the job's bill add up to its spend.
func (x *transfer) checkBill(job driver.Job) {
	report, err := driver.Query[struct {
		Bill struct {
			Links, VMs   []struct{ USD float64 }
			RequestsUSD  float64 `json:"requests_usd"`
			ForfeitedUSD float64 `json:"forfeited_usd"`
		}
	}](x.ctx, x.cli, "job", "report", job.ID, "--format", "bill")
	require.NoError(x.t, err)
	totalUSD := report.Bill.RequestsUSD + report.Bill.ForfeitedUSD
	for _, item := range append(report.Bill.Links, report.Bill.VMs...) {
		totalUSD += item.USD
	}
	assert.InDelta(x.t, job.SpentUSD, totalUSD, roundingUSD)
	assert.GreaterOrEqual(x.t, report.Bill.ForfeitedUSD, 0.0)
}
