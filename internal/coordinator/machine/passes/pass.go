// Package passes decides when a listing pass may publish its sentinels, complete a destination and end its job.
// It does no I/O. See journal/meaning-of-done.md.
package passes

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/dispatch"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/segments"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// MaxRepeatCount bounds the passes that follow the first without a resume.
const MaxRepeatCount = 5

// maxRecurringRepeatCount bounds them for a cause that a listing may not resolve, such as a FIFO under a key.
const maxRecurringRepeatCount = 2

// Pass is the current listing pass of one job.
type Pass struct {
	record      *wire.JobRecord
	progress    *wire.ProgressRecord
	dispatcher  *dispatch.Dispatcher
	markChanged func()
}

// New returns the pass that record and progress store. It updates them in place, and then calls markChanged.
func New(record *wire.JobRecord, progress *wire.ProgressRecord, d *dispatch.Dispatcher, markChanged func()) *Pass {
	return &Pass{record: record, progress: progress, dispatcher: d, markChanged: markChanged}
}

func (p *Pass) getSpec() *hopcopyv1.JobSpec { return p.record.Job.Spec }

// Restart advances the pass number and discards the counters. Verified objects are found again by comparison.
func (p *Pass) Restart(now time.Time) {
	record := p.record
	record.Job.Pass++
	start := max(now.UnixNano(), record.Pass.GetStartUnixNanos()+1)
	record.Pass = &wire.Pass{Number: record.Job.Pass, StartUnixNanos: start}
	record.IsListingSealed = false
	record.IsListingStale = false
	record.StateLoss = ""
	record.FinishedMask = 0
	record.CompletedMask = 0
	record.InspectFromIndex, record.LostCommitsUnixNanos = 0, 0
	record.Job.Failures = nil
	p.progress.PayloadBytes = 0
	p.progress.WireBytes = 0
	p.progress.TranscodedBytes = 0
	p.progress.Pass = dispatch.NewPassProgress(len(p.getSpec().Destinations))
	p.progress.PreviousPass = nil
	p.markChanged()
}

// RestoreCounts rebuilds the counters of a job from its last status.
func (p *Pass) RestoreCounts(view *hopcopyv1.Job) {
	pass := dispatch.NewPassProgress(len(view.Spec.Destinations))
	pass.Listed = &wire.Volume{Objects: view.ObjectsTotal, Bytes: view.BytesTotal}
	pass.FailedObjects = view.ObjectsFailed
	pass.Archives, view.Archives = view.Archives, nil
	pass.ObjectsWithoutProviderChecksum = view.ObjectsWithoutProviderChecksum
	p.record.CompletedMask = 0
	for index, totals := range pass.Destinations {
		destination := dispatch.GetElement(view.Destinations, index)
		totals.Needed = &wire.Volume{Objects: destination.GetObjectsNeeded(), Bytes: destination.GetBytesNeeded()}
		totals.Reused = &wire.Volume{Objects: destination.GetObjectsReused(), Bytes: destination.GetBytesReused()}
		totals.Needed.Add(&wire.Volume{Objects: -totals.Reused.Objects, Bytes: -totals.Reused.Bytes})
		totals.Verified = &wire.Volume{Objects: destination.GetObjectsVerified(), Bytes: destination.GetBytesVerified()}
		totals.Counts = destination.GetCounts()
		totals.RecountedSegments = destination.GetInterruptedSegments()
		if destination.GetHasInexactCounts() { // No segment has this index, so a recount adds no receipt twice.
			totals.InterruptedCounts = map[uint64]*hopcopyv1.ObjectCounts{math.MaxInt64: {}}
		}
		totals.Written = destination.GetWritten()
		totals.Omissions = cmp.Or(destination.GetOmissions(), totals.Omissions)
		totals.IsMarkerWithheld = destination.GetIsMarkerWithheld()
		if destination.IsCompletedByJob() {
			p.record.CompletedMask |= 1 << index
		}
	}
	p.progress.Pass = pass
	p.progress.PreviousPass = nil
}

// SealListing applies the result of the list task, after which the job has spent settled.
func (p *Pass) SealListing(result *wire.TaskResult, settled units.Money) {
	record := p.record
	checkpoint := p.progress.Pass.Checkpoint
	record.Job.SelectionReport = result.SelectionReport
	record.Job.ContentSample = result.ContentSample
	record.Job.HasUncomparedCopies = slices.ContainsFunc(p.dispatcher.Queue.Backlog.ListMaxDemands(0),
		func(demand *wire.Demand) bool { return demand.ComparedBytes > 0 })
	record.IsListingSealed = true
	record.UnlistedCost = 0
	record.CompressionRatioBound = 1
	if bound := result.CompressionRatioBound; bound > 0 && bound < 1 {
		record.CompressionRatioBound = bound
	}
	// The receipts of this pass must supersede all others, even those of a job whose clock was ahead.
	record.Pass = &wire.Pass{
		Number: record.Pass.Number, StartUnixNanos: max(record.Pass.StartUnixNanos, checkpoint.NewestRunStart+1),
	}
	record.Pass.PrivateMasks = checkpoint.PrivateMasks
	if !record.IsAdmitted {
		record.InspectFromIndex = math.MaxUint64
		record.FirstListingCost = int64(settled)
	}
	p.markChanged()
}

// MarkStale makes a stopped or resubmitted job compare its stores again before it is done. The rest of the pass
// is copied first, because it keeps the credit for staged parts.
func (p *Pass) MarkStale() {
	record := p.record
	hasListed := record.IsListingSealed || p.progress.Pass.GetCheckpoint().GetSegmentCount() > 0 || p.dispatcher.HasTasks()
	if hasListed && !p.NeedsRepeat() && !p.getSpec().DryRun {
		record.IsListingStale = true
		record.RepeatedPassCount = 0
		p.markChanged()
	}
}

// MarkStaleAgain is MarkStale for a cause that may recur in every pass, and so repeats only a few of them.
func (p *Pass) MarkStaleAgain() {
	if repeatedPassCount := p.record.RepeatedPassCount; repeatedPassCount < maxRecurringRepeatCount {
		p.MarkStale()
		p.record.RepeatedPassCount = repeatedPassCount
	}
}

// NeedsRepeat reports whether this pass cannot end the job.
func (p *Pass) NeedsRepeat() bool { return p.record.StateLoss != "" || p.record.IsListingStale }

// AwaitsRestores reports whether the pass has deferred archived objects to a later one. It then completes no destination.
func (p *Pass) AwaitsRestores() bool {
	objectCount, _ := hopcopyv1.SumOfflineVolumes(p.progress.Pass.GetArchives())
	return p.record.Job.RestorePlan != nil && objectCount > 0
}

func (p *Pass) canPublishLast() bool { return p.progress.Pass.FailedObjects == 0 && !p.NeedsRepeat() }

// findUnaffectedMask returns, in a pass with failed objects, the served destinations that lack none of them and need
// only their last sentinels.
func (p *Pass) findUnaffectedMask() uint32 {
	pass := p.progress.Pass
	if pass.FailedObjects == 0 || pass.FailedMask == 0 || p.NeedsRepeat() {
		return 0
	}
	busyMask := p.dispatcher.Queue.Backlog.ComputeOrdinaryMask() | p.record.Separation.GetUnlistedMask()
	return p.getOpenMask() & p.FindPendingMask() &^ (pass.FailedMask | busyMask)
}

// selectSentinelLimit returns which sentinels may be published.
// isChecked means that all destinations confirm their copy.
func (p *Pass) selectSentinelLimit(isChecked bool) segments.SentinelLimit {
	switch {
	case p.NeedsRepeat():
		return segments.NoSentinels
	case p.canPublishLast() && isChecked:
		return segments.AllSentinels
	}
	return segments.SubtreeSentinels
}

// IsQueueFinished reports whether the served destinations have no segment left that this pass may publish.
func (p *Pass) IsQueueFinished() bool {
	return p.dispatcher.Queue.IsFinished(p.selectSentinelLimit(true)) && p.findUnaffectedMask() == 0
}

// FindPendingMask returns the destinations that may still need a segment.
func (p *Pass) FindPendingMask() uint32 {
	if !p.record.IsListingSealed {
		return p.getSpec().ComputeFullMask()
	}
	return p.dispatcher.Queue.Backlog.ComputePendingMask() & p.getSpec().ComputeFullMask()
}

// getOpenMask returns the destinations that are neither separated nor finished.
func (p *Pass) getOpenMask() uint32 {
	return p.getSpec().ComputeFullMask() &^ (p.record.Separation.GetSeparatedMask() | p.record.FinishedMask)
}

// HasOnlyUnlistedWork reports whether the pass has unlisted destinations, and has finished all others.
func (p *Pass) HasOnlyUnlistedWork() bool {
	unlistedMask := p.record.Separation.GetUnlistedMask()
	return unlistedMask != 0 && unlistedMask|p.record.FinishedMask == p.getSpec().ComputeFullMask()
}

func countReceipts(totals *wire.DestinationTotals) int64 {
	return totals.Unchanged.Objects + totals.Verified.Objects + totals.Omissions.GetObjectsOmitted()
}

func (p *Pass) hasAllReceipts(index int) bool {
	return countReceipts(p.progress.Pass.Destinations[index]) == p.progress.Pass.Listed.Objects
}

func (p *Pass) canComplete(index int) bool { return p.hasAllReceipts(index) && !p.AwaitsRestores() }

// AwaitsMarkers reports whether a destination that is not separated lacks only its completion marker.
func (p *Pass) AwaitsMarkers() bool {
	for index := range bitmask.IterateIndexes(p.getOpenMask()) {
		if p.canPublishLast() && p.canComplete(index) {
			return true
		}
	}
	return false
}

// CheckReceipts records a state loss if a pass that could end the job lacks a receipt for a listed object.
func (p *Pass) CheckReceipts() {
	if !p.canPublishLast() {
		return
	}
	pass := p.progress.Pass
	for index, totals := range pass.Destinations {
		if !p.hasAllReceipts(index) {
			p.record.StateLoss = fmt.Sprintf("%q has receipts for %d of %d objects",
				p.getSpec().Destinations[index].Url, countReceipts(totals), pass.Listed.Objects)
			return
		}
	}
}

// DeferWithheldSentinels requires IsQueueFinished, after which only the sentinels that a failure withholds are pending.
func (p *Pass) DeferWithheldSentinels() {
	for _, totals := range p.progress.Pass.Destinations {
		if pendingCount := totals.Counts.GetPending(); pendingCount > 0 {
			totals.Counts = totals.Counts.ApplyResults(&hopcopyv1.ObjectCounts{Deferred: pendingCount})
		}
	}
	p.markChanged()
}

// DescribeFailures returns why a pass with failed objects fails its job. isChecked is that of CheckFailedPass.
// The report of one destination can be done only if the number of failed objects is the only cause.
func (p *Pass) DescribeFailures(isChecked bool) string {
	pass := p.progress.Pass
	var causes []string
	if failedCount := pass.FailedObjects - pass.RefusedSentinels; failedCount > 0 {
		causes = append(causes, fmt.Sprintf("%d of %d objects failed", failedCount, pass.Listed.Objects))
	}
	if pass.RefusedSentinels > 0 {
		causes = append(causes, fmt.Sprintf("%d of the sentinels could not be removed", pass.RefusedSentinels))
	}
	if !isChecked {
		causes = append(causes, "the final check of a destination found no gateway in time")
	}
	reason := strings.Join(causes, ", and ")
	if failures := p.record.Job.Failures; len(failures) > 0 {
		reason += fmt.Sprintf("; the first is %q: %s", failures[0].Key, failures[0].Cause)
	}
	return reason
}
