package dispatch

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// countInterruptedTask records the receipts of a segment task that ended unfinished. result is nil for a lost task.
// A task replaces the segment's receipt file, if it writes one, and repeats the segment's deletions.
func countInterruptedTask(pass *wire.PassProgress, task *wire.SegmentTask, result *wire.TaskResult) {
	for index, totals := range pass.Destinations {
		if task == nil || getTaskMask(task)&(1<<index) == 0 {
			continue
		}
		reported := GetElement(result.GetCounts(), index)
		isReturned := result.GetOutcome() == wire.TaskOutcome_TASK_OUTCOME_RETURNED
		if isReturned && reported.CountVerified() == 0 && reported.GetDeleted() == 0 {
			continue // A returned task reports all its receipts, and most have none.
		}
		earlier := cmp.Or(totals.InterruptedCounts[task.Index], &hopcopyv1.ObjectCounts{})
		merged := earlier
		if reported.CountVerified() > 0 {
			merged = proto.CloneOf(reported)
		}
		merged.Deleted = max(earlier.Deleted, reported.GetDeleted())
		merged.DeletedExcluded = max(earlier.DeletedExcluded, reported.GetDeletedExcluded())
		if totals.InterruptedCounts == nil {
			totals.InterruptedCounts = map[uint64]*hopcopyv1.ObjectCounts{}
		}
		totals.InterruptedCounts[task.Index] = merged
	}
}

// applyRecount replaces the reports of interrupted tasks by the receipts that a cleanup has found, if it could read them.
func applyRecount(pass *wire.PassProgress, task *wire.FinishTask, result *wire.TaskResult) {
	if len(task.GetInterruptedSegmentIndexes()) > 0 && task.RecountedPass == 0 && len(result.Counts) == 1 {
		totals := pass.Destinations[task.DestinationIndex]
		totals.Counts = totals.Counts.ApplyResults(result.Counts[0])
		totals.InterruptedCounts = nil
		totals.RecountedSegments = append(totals.RecountedSegments, task.InterruptedSegmentIndexes...)
	}
}

// findRestoredPass returns the number of the reported pass if a destination's counts stem from a limit record, and
// otherwise 0. Only such a pass has counts without those of its listing.
func findRestoredPass(record *wire.JobRecord, progress *wire.ProgressRecord, destinationIndex int) uint32 {
	totals := GetElement(progress.PreviousPass.GetDestinations(), destinationIndex)
	if record.IsListingSealed || totals.GetCounts() == nil || totals.GetListedCounts() != nil {
		return 0
	}
	return progress.PreviousPass.Number
}

// raiseRestoredCounts raises each count of a limit record to the number of receipts that a cleanup has found for its
// pass. Both are lower bounds, and the receipts are exact for a job's first pass.
func raiseRestoredCounts(restored *wire.PassProgress, task *wire.FinishTask, result *wire.TaskResult) {
	if restored == nil || task.GetRecountedPass() == 0 || len(result.Counts) != 1 {
		return
	}
	totals := restored.Destinations[task.DestinationIndex]
	recorded, found := totals.Counts, result.Counts[0]
	raised := recorded.ApplyResults(&hopcopyv1.ObjectCounts{
		Copied:   max(found.GetCopied()-recorded.GetCopied(), 0),
		Reused:   max(found.GetReused()-recorded.GetReused(), 0),
		Adopted:  max(found.GetAdopted()-recorded.GetAdopted(), 0),
		Deleted:  max(found.GetDeleted()-recorded.GetDeleted(), 0),
		Replaced: max(found.GetReplaced()-recorded.GetReplaced(), 0),

		DeletedExcluded: max(found.GetDeletedExcluded()-recorded.GetDeletedExcluded(), 0),

		BytesCopied: max(found.GetBytesCopied()-recorded.GetBytesCopied(), 0),
		BytesReused: max(found.GetBytesReused()-recorded.GetBytesReused(), 0),
		// The limit record's sum includes the unchanged objects, which have no receipt of this pass.
		BytesInPlace: max(found.GetBytesInPlace()-recorded.GetBytesInPlace(), 0),
	})
	if raised.Pending >= 0 && raised.RemovedAtSource >= 0 && raised.Excluded >= 0 {
		totals.Counts = raised
	}
}
