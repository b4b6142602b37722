package source

import (
	"context"
	"fmt"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A recorder adds the changes of one task to the sender's record. Two write orders leave no change unrecorded, wherever
// the gateway stops:
//
//   - An intent, which lists all planned changes as unconfirmed, precedes the first change.
//   - The outcomes precede the receipts, so no later task or job skips a delivery that the record lacks.
//
// No operation may be open during its calls. See journal/senders-record.md.
type recorder struct {
	work     store.Metadata
	job      *history.Job
	tracker  *tracker
	receipts *receiptBuilder
	retired  retirements

	intentNames []string
}

var (
	changeBuffers  = pipeline.NewSharedBufferPool[history.Entry]()
	outcomeBuffers = pipeline.NewSharedBufferPool[history.Outcome]()
)

// A changeList describes the changes of entries: those for which getOutcome returns an outcome. A range changes nothing.
type changeList struct {
	entries    []manifest.Entry
	getOutcome func(entryIndex, destinationIndex int) (history.Outcome, bool)
	// describeContent may be nil.
	describeContent func(entryIndex int, changed *history.Entry)
}

// writeFiles is history.WriteEntries for the changes.
func (l changeList) writeFiles(ctx context.Context, work store.Metadata, job *history.Job, writeTime time.Time,
) (names []string, _ error) {
	var changes []history.Entry
	var outcomes []history.Outcome
	for i := range l.entries {
		entry := &l.entries[i]
		start := len(outcomes)
		for index := 0; index < len(entry.Decisions) && entry.Role != manifest.RoleRange; index++ {
			if outcome, isChanged := l.getOutcome(i, index); isChanged {
				if changes == nil {
					changes, outcomes = changeBuffers.TakeBuffer(len(l.entries)-i), outcomeBuffers.TakeBuffer(len(l.entries)-i)
				}
				outcome.DestinationIndex = index
				outcomes = append(outcomes, outcome)
			}
		}
		if len(outcomes) == start {
			continue
		}
		changes = append(changes, history.Entry{Object: entry.Object, Outcomes: outcomes[start:]})
		if l.describeContent != nil {
			l.describeContent(i, &changes[len(changes)-1])
		}
	}
	if changes == nil {
		return nil, nil
	}
	files := history.EncodeFiles(job, writeTime, changes)
	changeBuffers.ReleaseBuffer(changes)
	outcomeBuffers.ReleaseBuffer(outcomes)
	return files.WriteFiles(ctx, work)
}

func (r *recorder) writeIntent(ctx context.Context) (err error) {
	entries := r.tracker.entries
	changes := changeList{entries: entries, getOutcome: func(entryIndex, index int) (history.Outcome, bool) {
		action := entries[entryIndex].Decisions[index].Action
		if action == decision.Delete {
			return history.Outcome{Change: history.UnconfirmedDeletion}, true
		}
		return history.Outcome{Change: history.UnconfirmedCopy}, decision.Publishing.Contains(action)
	}}
	r.intentNames, err = changes.writeFiles(ctx, r.work, r.job, time.Now())
	return err
}

func (r *recorder) writeOutcomes(ctx context.Context) error {
	r.receipts.verificationTime = time.Now()
	changes := changeList{r.tracker.entries, r.getOutcome, r.describeContent}
	_, err := changes.writeFiles(ctx, r.work, r.job, r.receipts.verificationTime)
	return err
}

// deleteIntent must follow writeOutcomes.
func (r *recorder) deleteIntent(ctx context.Context) error {
	for _, name := range r.intentNames {
		if err := r.work.DeleteMetadata(ctx, name); err != nil {
			return fmt.Errorf("delete an intent of the sender's record: %w", err)
		}
	}
	return nil
}

func (r *recorder) replaceIntent(ctx context.Context) error {
	if err := r.writeOutcomes(ctx); err != nil {
		return err
	}
	return r.deleteIntent(ctx)
}

func (r *recorder) getOutcome(entryIndex, index int) (history.Outcome, bool) {
	entry := &r.tracker.entries[entryIndex]
	decided := &entry.Decisions[index]
	switch {
	case decision.Retiring.Contains(decided.Action):
		change, isChanged := r.retired[index].deletions[entry.Key]
		return history.Outcome{Change: change}, isChanged
	case !decision.Recording.Contains(decided.Action):
		return history.Outcome{Change: history.UnconfirmedCopy}, r.tracker.attemptMasks[entryIndex].Load()&(1<<index) != 0
	}
	outcome := history.Outcome{Change: history.Copied, Version: decided.Version}
	if flags := r.receipts.selectFlags(entryIndex, index); flags&receipt.FlagAdopted != 0 {
		outcome.Change = history.Adopted
	} else if flags&receipt.FlagReused != 0 {
		outcome.Change = history.Reused
	}
	return outcome, true
}

// describeContent omits a checksum that only a destination's receipt states.
func (r *recorder) describeContent(entryIndex int, changed *history.Entry) {
	entry := &r.tracker.entries[entryIndex]
	isComputed := !entry.HasReceiptChecksum
	for index, decided := range entry.Decisions {
		isSent := decided.Reason == decision.Published && r.tracker.planned[entryIndex][index].Action == decision.Send
		isComputed = isComputed || isSent
	}
	if isComputed {
		changed.Checksum = entry.Checksum
	}
	if attributes := r.tracker.attributes[entryIndex].Load(); attributes != nil {
		changed.Attributes = *attributes
	}
}

// recordEarlierDeletions records the deletions of earlier passes among the entries of a listing. Their task may have
// stopped before it wrote its outcomes, and no other task repeats them.
func recordEarlierDeletions(
	ctx context.Context,
	work store.Metadata,
	job *history.Job,
	entries []manifest.Entry,
) error {
	changes := changeList{entries: entries, getOutcome: func(entryIndex, index int) (history.Outcome, bool) {
		return history.Outcome{Change: history.Deleted}, entries[entryIndex].Decisions[index].Reason == decision.DeletedCopy
	}}
	_, err := changes.writeFiles(ctx, work, job, time.Now())
	return err
}
