package compare

import (
	"context"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A SentinelFailure is the reason why a sentinel must not be published at the destinations of Mask.
type SentinelFailure struct {
	EntryIndex int
	Mask       uint32
	Cause      string
}

// CheckSiblings finds, before the first write of a segment of sentinels, those that cannot be read or that a
// destination would reject. It returns their failures, and those of the other sentinels of their directories.
func (r *Reconciler) CheckSiblings(ctx context.Context, segment manifest.Segment) ([]SentinelFailure, error) {
	var failures []SentinelFailure
	var checked []manifest.Entry
	var masks []uint32
	siblingIndexes := segment.GroupSiblings()
	var entryIndexes []int
	for i := range segment.Entries {
		entry := &segment.Entries[i]
		if mask := entry.GetNeedMask(); mask != 0 && siblingIndexes[manifest.GetParentPrefix(entry.Key)] != nil {
			checked, masks = append(checked, entry.Clone()), append(masks, mask)
			entryIndexes = append(entryIndexes, i)
		}
	}
	addFailures := func(checkedIndex int, mask uint32, cause string) {
		key := checked[checkedIndex].Key
		for _, entryIndex := range siblingIndexes[manifest.GetParentPrefix(key)] {
			failure := SentinelFailure{entryIndex, mask, cause}
			if entryIndex != entryIndexes[checkedIndex] {
				failure.Cause = fmt.Sprintf("withheld, because the sentinel %q has failed: %s", key, cause)
			}
			failures = append(failures, failure)
		}
	}
	var unhashed []*manifest.Entry
	for i := range checked {
		unhashed = append(unhashed, &checked[i])
	}
	replies, err := r.inspectDestinations(ctx, checked, masks, &wire.InspectObjectsRequest{CheckOnly: true})
	if err == nil {
		err = r.hasher.hashEntries(ctx, unhashed)
	}
	if err != nil {
		return nil, err
	}
	for i := range checked {
		if mask := masks[i] & checked[i].GetMask(decision.Fail); mask != 0 {
			addFailures(i, mask, checked[i].DescribeFailures(mask))
		}
		for destinationIndex, reply := range replies {
			if cause := reply[i].GetFailure(); cause != "" {
				addFailures(i, 1<<destinationIndex, cause)
			}
		}
	}
	return failures, nil
}
