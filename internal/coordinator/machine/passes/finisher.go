package passes

import (
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/dispatch"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/segments"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Finisher checks, completes and releases the destinations of a pass.
type Finisher struct {
	pass       *Pass
	checkpoint *funding.Checkpoint
	clock      *policy.Clock
	timers     *policy.Timers
	// checkedMask holds the destinations that have passed a check since the last Reset.
	checkedMask uint32
	// recordedMask holds those of them for whose early completion a limit record was required.
	recordedMask uint32
	// failedPassMask holds the destinations that have passed dispatch.CheckFailedPass.
	failedPassMask uint32
}

// NewFinisher returns a finisher that has checked no destination.
func NewFinisher(pass *Pass, checkpoint *funding.Checkpoint, clock *policy.Clock, timers *policy.Timers) *Finisher {
	return &Finisher{pass: pass, checkpoint: checkpoint, clock: clock, timers: timers}
}

// Reset forgets all checks. Each phase of a job starts with it.
func (f *Finisher) Reset() {
	f.checkedMask = 0
	f.recordedMask = 0
	f.failedPassMask = 0
}

// ApplyFinishedTask records that a destination has passed its check, or is finished.
func (f *Finisher) ApplyFinishedTask(task *wire.FinishTask) {
	if task.HasFailures {
		f.failedPassMask |= 1 << task.DestinationIndex
	}
	if task.CheckOnly {
		f.checkedMask |= 1 << task.DestinationIndex
		return
	}
	f.pass.record.FinishedMask |= 1 << task.DestinationIndex
	if task.Complete {
		f.pass.record.CompletedMask |= 1 << task.DestinationIndex
	}
	f.pass.markChanged()
}

// ContinueChecks assigns the next tasks of the checks and early completions that have begun. It must precede any test
// for a job without tasks.
func (f *Finisher) ContinueChecks() {
	if p := f.pass; !p.NeedsRepeat() {
		dispatch.ContinueFinishTasks(p.dispatcher, p.record.Separation.GetDownMask())
	}
}

// FinishEarly checks each destination that needs only the last sentinels, and completes each that needs nothing,
// while others are still being copied to. It reports whether it has called ReopenFinished with an effect.
func (f *Finisher) FinishEarly(remainingTime time.Duration) (hasReopened bool) {
	p := f.pass
	record := p.record
	unlistedMask := record.Separation.GetUnlistedMask()
	busyMask := p.dispatcher.Queue.Backlog.ComputeOrdinaryMask() | unlistedMask
	fullMask := p.getSpec().ComputeFullMask()
	if busyMask == 0 && record.Separation == nil {
		hasReopened = f.ReopenFinished()
	}
	if mask := p.findUnaffectedMask() &^ f.checkedMask; mask != 0 {
		dispatch.AssignFinishTasks(p.dispatcher, ^mask, dispatch.Check)
	}
	isEndNear := record.Separation == nil &&
		max(remainingTime, f.clock.Since(p.dispatcher.LastProgress)) < f.timers.Replacement
	if isEndNear && busyMask != 0 || !p.canPublishLast() || fullMask&^(busyMask|record.FinishedMask) == 0 {
		return hasReopened
	}
	dispatch.AssignFinishTasks(p.dispatcher, busyMask|f.checkedMask|record.FinishedMask, dispatch.Check)
	pendingMask := p.FindPendingMask() | unlistedMask
	var completeMask uint32
	for index := range bitmask.IterateIndexes(f.checkedMask &^ (pendingMask | record.FinishedMask)) {
		if (busyMask != 0 || record.Separation != nil) && p.canComplete(index) {
			completeMask |= 1 << index
		}
	}
	// The tasks wait for a limit record, so that no rollback continues this pass at a fenced destination.
	if completeMask&^f.recordedMask != 0 {
		f.recordedMask |= completeMask
		f.checkpoint.RequireLimitRecord()
	}
	if completeMask != 0 && !f.checkpoint.IsLimitRecordAwaited(math.MaxInt64) && f.checkpoint.Failure == nil {
		dispatch.AssignFinishTasks(p.dispatcher, ^completeMask, dispatch.CompleteEarly)
	}
	return hasReopened
}

// CheckFailedPass has each destination look for lost objects and freed names before a pass with failed objects ends its
// job. One that gets no gateway delays the end only until isCheckOverdue, so mayEnd does not imply isChecked.
func (f *Finisher) CheckFailedPass() (mayEnd, isChecked bool) {
	p := f.pass
	// A completion marker has let the recipient edit the objects.
	doneMask := f.failedPassMask | p.record.FinishedMask | p.record.CompletedMask
	mayHaveFreedName := p.progress.Pass.HasTakenName && p.progress.Pass.HasDeletions
	for index, totals := range p.progress.Pass.Destinations {
		if totals.Unchanged.Objects+totals.Verified.Objects == 0 && !mayHaveFreedName {
			doneMask |= 1 << index
		}
	}
	if doneMask == p.getSpec().ComputeFullMask() {
		return true, true
	}
	dispatch.AssignFinishTasks(p.dispatcher, doneMask, dispatch.CheckFailedPass)
	return !p.dispatcher.HasTasks() && f.isCheckOverdue(), false
}

func (f *Finisher) isCheckOverdue() bool {
	return f.clock.Since(f.pass.dispatcher.LastProgress) > f.timers.QuotaRelease+2*f.timers.Boot
}

// ReopenFinished makes the destinations that were completed early pass the final check again.
// It reports whether there were any.
func (f *Finisher) ReopenFinished() bool {
	record := f.pass.record
	if record.FinishedMask == 0 {
		return false
	}
	f.checkedMask &^= record.FinishedMask
	record.FinishedMask = 0
	f.pass.markChanged()
	return true
}

// SelectSentinels returns which sentinels may be published, and the destinations that get the last ones early.
// A complete destination that does not answer its check delays the last sentinels only for a while.
func (f *Finisher) SelectSentinels() (limit segments.SentinelLimit, earlyMask uint32) {
	p := f.pass
	awaitedMask := p.getOpenMask()
	if f.isCheckOverdue() {
		awaitedMask &^= p.record.CompletedMask
	}
	earlyMask = f.checkedMask & p.findUnaffectedMask()
	if p.canPublishLast() &&
		p.dispatcher.Queue.Backlog.ComputeOrdinaryMask()&^p.record.Separation.GetSeparatedMask() != 0 {
		earlyMask = f.checkedMask
	}
	return p.selectSentinelLimit(awaitedMask&^f.checkedMask == 0), earlyMask
}
