//go:build linux

package faults

import (
	"context"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

const (
	// pauseDuration is how long the invoice of a paused job is watched.
	pauseDuration = time.Second
	// exitTimeout is how long a process may take to exit after its VM's billing has ended.
	exitTimeout = 5 * time.Second
)

// runSchedule copies the dataset under the schedule's faults, and returns the observer's record.
func (b *testbed) runSchedule(injectors map[string]injector) *record {
	b.startNodes()
	if b.schedule.HasOwnPreviousVersions {
		b.deliverPreviousVersions()
	}
	if b.schedule.IsUpdate {
		b.deliverEarlierWeek()
	}
	b.observeJob(injectors)
	b.scanDestinations()
	b.sampleInvoice(context.Background())
	if b.getLastReply().Job.State == stateDone {
		b.record.RemainingNodes = b.waitForExit(b.CLI.ListGatewayIDs)
		for index, s := range b.scanners {
			b.record.Destinations[index].StagedFiles = slices.Sorted(
				maps.Keys(readStamps(filepath.Join(s.root, metadataDirectory, "staging"))))
		}
		b.rerunCopy()
		b.runCommand("cluster", "down")
		b.record.RemainingNodes = append(b.record.RemainingNodes, b.waitForExit(b.listRunningNodeIDs)...)
		b.scanDestinations()
		b.sampleInvoice(context.Background())
	}
	return &b.record
}

// observeJob acts as the operator, who follows each pause or refusal with the cap that the job states.
func (b *testbed) observeJob(injectors map[string]injector) {
	ctx, cancel := context.WithCancel(b.Ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	background.Go(func() { b.observeCluster(ctx, b.coordinatorIDs) })
	b.submitJob(b.chooseCap())
	background.Go(func() { b.injectFaults(ctx, injectors) })
	for isFinished := false; !isFinished; {
		commandTime := b.getTime()
		if !waitUntil(ctx, func() bool {
			last := b.getLastReply()
			return last.Start > commandTime && !last.Job.isActive()
		}) {
			b.T.Errorf("hang: the job did not end within %v; the last reply is %+v",
				b.schedule.computeTimeout(), b.getLastReply())
			return
		}
		isFinished = b.handleInactiveJob(cancel)
	}
}

// handleInactiveJob waits for the faults in progress. If the job has ended, it calls stopFaults and returns true.
func (b *testbed) handleInactiveJob(stopFaults func()) bool {
	b.faultMutex.Lock()
	defer b.faultMutex.Unlock()
	job := b.waitForReply().Job
	switch job.State {
	case stateListing, stateRunning: // A fault has resumed the job, or has erased the record of its end.
		return false
	case statePaused:
		b.observePause(job)
		limit := max(job.Required, b.record.getCap(job.ID, b.getTime()))
		b.updateRecord(func(r *record) { r.Caps = append(r.Caps, capChange{b.getTime(), job.ID, limit}) })
		b.runCommand("job", "resume", job.ID, "--detach", "--max-cost", formatCap(limit))
		return false
	case stateRefused:
		b.observePause(job)
		b.submitJob(job.Required)
		return false
	case stateDone:
		b.logEvent("done after spending %d nanodollars", job.Spent)
		b.sampleInvoice(b.Ctx)
		b.waitForReply()
	default:
		if job.State == stateFailed && b.checkFailuresAfterLostReceipts(job) {
			b.replacesForeignObjects = true
			b.submitJob(b.chooseCap())
			return false
		}
		b.T.Errorf("the job ended as %+v", job)
	}
	stopFaults()
	return true
}

// waitForReply returns a reply to a request that began after the call.
func (b *testbed) waitForReply() reply {
	start := b.getTime()
	waitUntil(b.Ctx, func() bool { return b.getLastReply().Start > start })
	return b.getLastReply()
}

func (b *testbed) observePause(job jobStatus) {
	b.logEvent("%s: %s; %d nanodollars are spent and %d are required", job.State, job.Reason, job.Spent, job.Required)
	observed := pause{interval: interval{Start: b.getTime()}, Job: job}
	b.sampleInvoice(b.Ctx)
	observed.Gateways = b.waitForExit(b.CLI.ListGatewayIDs)
	sleepContext(b.Ctx, pauseDuration)
	b.sampleInvoice(b.Ctx)
	observed.End = b.getTime()
	b.updateRecord(func(r *record) { r.Pauses = append(r.Pauses, observed) })
}

// waitForExit returns the nodes that listIDs still returns after exitTimeout.
func (b *testbed) waitForExit(listIDs func() []string) []string {
	ctx, cancel := context.WithTimeout(context.Background(), exitTimeout)
	defer cancel()
	waitUntil(ctx, func() bool { return len(listIDs()) == 0 })
	return listIDs()
}

func formatCap(limit nanodollars) string { return harness.FormatNumber(limit.convertToUSD()) }

func (b *testbed) chooseCap() nanodollars {
	s := b.schedule
	arguments := harness.FormatPlanArguments(append([]string{sourceRegion}, s.DestinationRegions...),
		int64(s.Dataset.TotalBytes), int64(s.Dataset.ObjectCount))
	arguments = append(arguments, "--strategy", s.Strategy, "--max-cost", formatCap(1))
	refusal, err := harness.DecodeResult[harness.Plan](b.RunCommand(arguments...), harness.ExitRefused)
	require.NoError(b.T, err)
	return nanodollars(math.Ceil(refusal.MinCostUSD * s.CapFactor * 1e9))
}

func (b *testbed) runCopy(flags ...string) (harness.Job, error) {
	arguments := []string{"cp", "--strategy", b.schedule.Strategy, sourceRegion + "=" + b.getSourcePath()}
	for index, region := range b.schedule.DestinationRegions {
		arguments = append(arguments, region+"="+b.scanners[index].root)
	}
	if b.schedule.IsUpdate {
		arguments = append(arguments, "--delete", "--publish-last", sentinelName)
	}
	if b.replacesForeignObjects {
		arguments = append(arguments, "--existing", "replace")
	}
	return harness.FetchDocument[harness.Job](b.Ctx, b.CLI, append(arguments, flags...)...)
}

func (b *testbed) submitJob(limit nanodollars) {
	submitTime := b.getTime()
	job, err := b.runCopy("--detach", "--max-cost", formatCap(limit))
	require.NotEmpty(b.T, job.ID, err)
	b.logEvent("submitted %s with a cap of %d nanodollars", job.ID, limit)
	b.updateRecord(func(r *record) {
		b.jobID = job.ID
		r.Caps = append(r.Caps, capChange{submitTime, job.ID, limit})
	})
}

func (b *testbed) rerunCopy() {
	b.record.Rerun = &rerun{Start: b.getTime()}
	job, err := b.runCopy("--max-cost", "1")
	if err != nil {
		b.T.Errorf("the second job did not finish: %v", err)
	}
	for _, destination := range job.Destinations {
		b.record.Rerun.ObjectsNeeded += destination.ObjectsNeeded
	}
}
