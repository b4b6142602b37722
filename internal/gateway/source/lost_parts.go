package source

// A completion does not send lost parts itself. It reports them, so that the coordinator can price them and
// assign them to all source gateways. See journal/lost-parts.md.

import (
	"context"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// reportLostParts returns nil unless the task is a completion for which a destination lacks parts.
func (t *Transfer) reportLostParts(staged compare.StagedParts) *wire.TaskResult {
	entry := &t.tracker.entries[0]
	if entry.Role != manifest.RoleCompletion {
		return nil
	}
	ranges := manifest.SplitLostParts(t.source.layout, t.task, entry,
		func(offset units.Bytes) uint32 { return entry.GetNeedMask() &^ staged.GetMask(0, offset) })
	if len(ranges) == 0 {
		return nil
	}
	result := outcome.BuildResult(fmt.Errorf("%q: %w", entry.Key, store.ErrIncomplete))
	result.LostRanges = ranges
	return result
}

// readTaskEntries returns the task's segment. That of a lost range is derived from its completion segment.
func (t *Transfer) readTaskEntries(ctx context.Context) (manifest.Segment, error) {
	index := t.task.GetIndex()
	lost := t.task.GetLostRange()
	if lost != nil {
		index = lost.GetCompletionIndex()
	}
	segment, err := manifest.ReadSegment(ctx, t.stores.work, t.source.config.JobID, t.token.GetPass().GetNumber(), index,
		t.task.GetDigest())
	if err != nil || lost == nil {
		return segment, err
	}
	entry := segment.Entries[0].BuildRange(units.Bytes(lost.GetOffset()), units.Bytes(lost.GetLength()),
		lost.GetDestinationMask())
	return manifest.Segment{Entries: []manifest.Entry{entry}}, nil
}
