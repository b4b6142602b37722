package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maxRoundCount bounds how often a transfer pays to send content that a destination rejects or loses.
const maxRoundCount = 4

// A Transfer is one task of a segment. It works in rounds. The first sends what the segment needs,
// and each later one inspects the destinations, decides again, and sends what they rejected or lost.
type Transfer struct {
	source      *Source
	token       *wire.FencingToken
	task        *wire.SegmentTask
	reservation *reservation
	// deliveredBytes is indexed by destination.
	deliveredBytes []atomic.Int64

	// Run sets the other fields.
	stores   *stores
	stage    manifest.Stage
	siblings [][]siblingGroup
	tracker  *tracker
	hashing  inPlaceHashing
	receipts *receiptBuilder
	recorder *recorder
	sender   *chunkSender
	// mayHaveStarted is the result of checkEarlierStart.
	mayHaveStarted bool
	// stopDispatch ends the transfer with an error once its open operations are done.
	stopDispatch context.CancelCauseFunc
}

// AcceptSegment queues a task behind those accepted earlier. The caller must call Run on the result.
func (s *Source) AcceptSegment(pass *wire.Pass, task *wire.SegmentTask) *Transfer {
	return &Transfer{
		source: s, token: s.issueToken(pass), task: task,
		reservation:    s.newReservation(task),
		deliveredBytes: make([]atomic.Int64, len(s.destinations)),
	}
}

// GetTask returns the task that t runs.
func (t *Transfer) GetTask() *wire.SegmentTask { return t.task }

// AddDeliveredBytes adds the payload that each destination has acknowledged to totals, which it grows as needed.
func (t *Transfer) AddDeliveredBytes(totals []int64) []int64 {
	totals = slices.Grow(totals, len(t.deliveredBytes))[:len(t.deliveredBytes)]
	for index := range totals {
		totals[index] += min(t.deliveredBytes[index].Load(), t.task.GetPayloadBytes())
	}
	return totals
}

// Run transfers the segment. After dispatchCtx, a child of ctx, ends, it starts no chunk, and it
// succeeds only if the chunks in flight finish the segment. With an error, the result may still have counts.
func (t *Transfer) Run(ctx, dispatchCtx context.Context) (result *wire.TaskResult, err error) {
	defer t.reservation.releaseBacklogSlot()
	defer t.reservation.releaseTickets()
	ctx = attachToken(ctx, t.token)
	dispatchCtx = attachToken(dispatchCtx, t.token)
	if t.stores, err = t.source.getStores(); err != nil {
		return nil, err
	}
	defer t.reservation.reduceEntrySlots(0)
	segment, err := t.readSegment(dispatchCtx)
	if err != nil {
		return nil, err
	}
	if t.task.GetDependencyCount() > 0 {
		dispatchCtx = ctx // A completion starts no chunk, and a pausing job must learn of its lost parts.
	}
	dispatchCtx, t.stopDispatch = context.WithCancelCause(dispatchCtx)
	defer t.stopDispatch(nil)
	if err := confirmAbsences(dispatchCtx, t.stores.source, segment.Entries); err != nil {
		return nil, err
	}
	t.mayHaveStarted, err = t.checkEarlierStart(dispatchCtx, segment.Entries)
	if err := cmp.Or(context.Cause(dispatchCtx), err); err != nil {
		return nil, err
	}
	t.initializeParts(segment, ctx.Done())
	if err := t.recorder.writeIntent(ctx); err != nil {
		return nil, err
	}
	// A drain waits for the deletions that have begun, so that they get their receipts.
	retired, err := retireReceipts(ctx, t.source.destinations, t.task.GetIndex(), segment)
	if t.recorder.retired = retired; err != nil {
		_ = t.recorder.replaceIntent(ctx) // After an error, the intent stays.
		return nil, err
	}
	result, err = t.sendAndHashEntries(ctx, dispatchCtx)
	if withdrawalErr := t.withdrawSiblings(ctx, true); withdrawalErr != nil {
		return t.recordUnfinished(ctx, nil, withdrawalErr, retired)
	} else if result != nil || err != nil {
		return t.recordUnfinished(ctx, result, err, retired)
	}
	if err = updateAdoptedCopies(ctx, t.source.destinations, t.task.GetIndex(), t.tracker); err == nil {
		result, err = t.recordResult(ctx)
	}
	if err == nil {
		err = t.confirmSiblings(ctx)
	}
	if err != nil {
		return t.recordUnfinished(ctx, nil, err, retired)
	}
	retired.addOutcomes(result)
	return result, nil
}

// recordUnfinished returns the result and the error of a task that ends with one of them. A task that is drained or
// returned writes its receipts first. After any other error, a store may not answer.
func (t *Transfer) recordUnfinished(ctx context.Context, result *wire.TaskResult, err error, retired retirements,
) (*wire.TaskResult, error) {
	isOrderly := errors.Is(err, context.Canceled) || result.GetOutcome() == wire.TaskOutcome_TASK_OUTCOME_RETURNED
	result = cmp.Or(result, &wire.TaskResult{})
	for _, destination := range retired {
		result.Counts = append(result.Counts, &hopcopyv1.ObjectCounts{Deleted: destination.counts.GetDeleted()})
	}
	if ctx.Err() != nil || t.tracker.entries == nil {
		return result, err
	}
	if recordErr := t.recorder.replaceIntent(ctx); isOrderly && recordErr != nil {
		err = recordErr
	} else if isOrderly {
		err = cmp.Or(t.writePartialReceipts(ctx, result.Counts), t.confirmSiblings(ctx), err)
	}
	return result, err
}

// initializeParts creates the parts that depend on the task's segment. aborted ends the open deliveries.
func (t *Transfer) initializeParts(segment manifest.Segment, aborted <-chan struct{}) {
	s := t.source
	t.siblings = groupSiblings(segment.Entries, len(s.destinations))
	t.tracker = newTracker(segment.Entries, t.task, t.stopDispatch)
	t.stage = segment.Stage
	t.hashing = newInPlaceHashing(segment.Entries)
	t.receipts = newReceiptBuilder(&s.config, t.task.GetIndex(), segment.Stage, t.tracker)
	t.recorder = &recorder{work: t.stores.work, job: s.historyJob, tracker: t.tracker, receipts: t.receipts}
	t.sender = &chunkSender{
		source: s, stores: t.stores, token: t.token, task: t.task,
		reservation: t.reservation, tracker: t.tracker,
		stopDispatch: t.stopDispatch, aborted: aborted, deliveredBytes: t.deliveredBytes,
		pacer:       newObjectPacer(t.task.GetObjectsPerSecond(), &s.packLatency),
		isUnchecked: make([]atomic.Bool, len(segment.Entries)),
	}
}

// sendEntries runs rounds until no entry is pending. It returns a result only if the task ends unfinished.
func (t *Transfer) sendEntries(ctx, dispatchCtx context.Context) (*wire.TaskResult, error) {
	if err := t.failLockedEntries(dispatchCtx); err != nil {
		return nil, cmp.Or(context.Cause(dispatchCtx), err)
	}
	if result, err := t.copyFromOrigins(ctx, dispatchCtx); result != nil || err != nil {
		return result, err
	}
	for round := 0; t.tracker.hasPendingEntries(); round++ {
		if cause := context.Cause(dispatchCtx); cause != nil {
			return nil, cause
		}
		if round == maxRoundCount {
			return nil, fmt.Errorf("segment %d failed %d times: %w", t.task.GetIndex(), round, t.tracker.retryCause)
		}
		staged, err := t.inspectDestinations(dispatchCtx, round > 0)
		if err != nil {
			return nil, cmp.Or(context.Cause(dispatchCtx), err)
		}
		if round > 0 {
			if result := t.reportLostParts(staged); result != nil {
				return result, nil
			}
		} else if err := t.checkSiblings(dispatchCtx); err != nil {
			return nil, cmp.Or(context.Cause(dispatchCtx), err)
		} else if t.reservation.waitForDispatch(dispatchCtx) {
			return &wire.TaskResult{Outcome: wire.TaskOutcome_TASK_OUTCOME_RETURNED}, nil
		}
		if err := t.sender.startRound(ctx, dispatchCtx, staged); err != nil {
			t.stopDispatch(err)
		}
		t.finishDispatch()
		t.sender.waitForOperations()
	}
	t.finishDispatch()
	return nil, nil
}

// finishDispatch admits the next task. A task that hashes keeps its backlog slot until that is done.
func (t *Transfer) finishDispatch() {
	t.reservation.releaseTickets()
	if t.hashing.isEmpty() {
		t.reservation.releaseBacklogSlot()
	}
}

// readSegment returns the segment, whose entry slots the caller releases.
func (t *Transfer) readSegment(ctx context.Context) (segment manifest.Segment, err error) {
	if err := t.reservation.acquireEntrySlots(ctx); err != nil {
		return segment, err
	}
	startTime := time.Now()
	segment, err = t.readTaskEntries(ctx)
	t.source.backlog.setSupplyLatency(t.source.config.LeaderRoundTripTime, time.Since(startTime))
	remaining := segment.Entries[:0]
	for i := range segment.Entries {
		if segment.Entries[i].RestrictWork(cmp.Or(t.task.GetDestinationMask(), math.MaxUint32)) {
			remaining = append(remaining, segment.Entries[i])
		}
	}
	// Most entries of a rerun have no work. The clone lets their memory and slots be released.
	if len(remaining) < len(segment.Entries) {
		segment.Entries = slices.Clone(remaining)
	}
	t.reservation.reduceEntrySlots(int64(len(segment.Entries)))
	return segment, err
}

// inspectDestinations adopts the objects that the destinations may already hold, and returns their staged parts.
func (t *Transfer) inspectDestinations(ctx context.Context, isRetry bool) (staged compare.StagedParts, err error) {
	startTime := time.Now()
	switch {
	case t.mayHaveStarted && !isRetry:
		t.reservation.yieldTurnDuring(func() { staged, err = t.reconcileEntries(ctx) })
	// Staged parts outlive a pass, and a listing does not look for them.
	case isRetry || t.stage.PublishLast && slices.ContainsFunc(t.tracker.entries, mayBeKept) ||
		t.token.GetPass().GetNumber() > 1 && slices.ContainsFunc(t.tracker.entries, t.needsParts):
		staged, err = t.reconcileEntries(ctx)
	}
	if !isRetry {
		t.source.backlog.setInspectLatency(time.Since(startTime))
	}
	return staged, err
}

// mayBeKept reports whether the withdrawal of sentinel may have left an equal original in place. The intent of a write
// would make that count as this job's.
func mayBeKept(sentinel manifest.Entry) bool { return sentinel.IsFromCopy && sentinel.MayReplace() }

func (t *Transfer) needsParts(entry manifest.Entry) bool {
	return entry.GetNeedMask() != 0 && t.source.layout.IsMultipart(entry.Size)
}

// reconcileEntries decides again on the pending entries. No operation may be open.
func (t *Transfer) reconcileEntries(ctx context.Context) (compare.StagedParts, error) {
	defer t.tracker.failLateDeferrals()
	return t.stores.reconciler.Reconcile(ctx, t.tracker.entries)
}
