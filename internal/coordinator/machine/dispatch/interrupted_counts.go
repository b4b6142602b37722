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
		earlier := cmp.Or(totals.InterruptedCounts[task.Index], &hopcopyv1.ObjectCounts{})
		reported := GetElement(result.GetCounts(), index)
		merged := earlier
		if reported.CountVerified() > 0 {
			merged = proto.CloneOf(reported)
		}
		merged.Deleted = max(earlier.Deleted, reported.GetDeleted())
		if totals.InterruptedCounts == nil {
			totals.InterruptedCounts = map[uint64]*hopcopyv1.ObjectCounts{}
		}
		totals.InterruptedCounts[task.Index] = merged
	}
}

// applyRecount replaces the reports of interrupted tasks by the receipts that a cleanup has found, if it could read them.
func applyRecount(pass *wire.PassProgress, task *wire.FinishTask, result *wire.TaskResult) {
	if len(task.GetInterruptedSegmentIndexes()) > 0 && len(result.Counts) == 1 {
		totals := pass.Destinations[task.DestinationIndex]
		totals.Counts = totals.Counts.ApplyResults(result.Counts[0])
		totals.InterruptedCounts = nil
	}
}
