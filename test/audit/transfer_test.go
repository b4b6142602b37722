//go:build linux

package audit

import (
	"context"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

// transfer is a source, its destinations and their client on a local cluster.
type transfer struct {
	*client
	source *source
	root   string
	// destinations is indexed by region.
	destinations map[string]*destination
}

// store is a path or a bucket URL, with its scanner.
type store struct {
	location string
	storeScanner
}

func newDirectoryStore(root string) store { return store{root, &directoryScanner{root: root}} }

type destination struct {
	store
	// recordedObjects is the result of the last successful scan, and scanCount is the number of those scans.
	recordedObjects map[string]object
	scanCount       atomic.Int64
}

// newTransfer generates a source and starts recording. The record is checked when the test ends.
func (c *cluster) newTransfer(name string, size units.Bytes, flags ...string) *transfer {
	r := newRecorder(c.T, c.getRecordPath(name))
	root := filepath.Join(c.Root, name)
	x := &transfer{
		client:       &client{recorder: r, ctx: c.Ctx, cli: c.CLI, maxCostUSD: 0.1, copyArguments: flags},
		source:       newSource(r, filepath.Join(root, sourceRegion), newRandom(c.T.Name()+name)),
		root:         root,
		destinations: map[string]*destination{},
	}
	for _, region := range destinationRegions {
		x.destinations[region] = &destination{store: newDirectoryStore(x.getPath(region))}
	}
	for region, server := range c.bucketServers {
		x.source.isForBuckets = true
		if bucket := c.createBucket(server, name); region == sourceRegion {
			x.source.syncToBucket(c.Ctx, server, bucket)
		} else {
			x.destinations[region] = &destination{store: bucket}
		}
	}
	x.source.generateFiles(size)
	x.copyArguments = append(x.copyArguments, sourceRegion+"="+x.source.location)
	// Cleanups run in reverse order: polling stops first, so that a scan follows every reply.
	c.T.Cleanup(func() { checkRecord(c.T, c.getRecordPath(name), readRecord(c.T, c.getRecordPath(name)), 0) })
	for _, region := range slices.Sorted(maps.Keys(x.destinations)) {
		d := x.destinations[region]
		x.copyArguments = append(x.copyArguments, region+"="+d.location)
		runUntilCleanup(c.T, func(ctx context.Context) { r.recordScans(ctx, region, d) })
	}
	runUntilCleanup(c.T, x.pollJob)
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

// completeJob finishes the job, expects it to be done, and checks that the copies, verify, b3sum and the bill agree
// with it.
func (x *transfer) completeJob() harness.Job {
	job := x.finishJob()
	require.Equal(x.t, "done", job.State, job.Reason)
	assert.Len(x.t, x.source.digests, int(job.ObjectsTotal))
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { assert.Zero(x.t, x.runCommand("cluster", "invoice", "--job", job.ID, "--json").ExitCode) })
	group.Go(func() { assert.Zero(x.t, x.runCommand("job", "report", job.ID, "--format", "jsonl").ExitCode) })
	group.Go(func() { x.checkChecksumList(job) })
	for _, destination := range job.Destinations {
		assert.Equal(x.t, job.ObjectsTotal, destination.ObjectsVerified)
		assert.Equal(x.t, job.BytesTotal, destination.BytesVerified)
		group.Go(func() { x.checkCompleteCopy(job, x.destinations[destination.Region]) })
	}
	x.source.checkUnchanged()
	x.checkCleanup()
	x.checkBill(job)
	x.waitForScans() // The scanners must see the completion marker before the next job deletes it.
	return job
}

// waitForScans waits for a whole scan of each destination that begins after the call.
func (x *transfer) waitForScans() {
	for region, d := range x.destinations {
		expectedCount := d.scanCount.Load() + 2
		x.waitUntil("a whole scan of "+region, func() bool { return d.scanCount.Load() >= expectedCount })
	}
}
