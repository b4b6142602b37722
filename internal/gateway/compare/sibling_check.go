package compare

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// CheckSiblings calls fail for each needed sentinel with siblings that a destination would reject, or that cannot be
// read. It does not read one that is sent in ranges.
func (r *Reconciler) CheckSiblings(
	ctx context.Context, entries []manifest.Entry, fail func(entryIndex int, mask uint32, cause string),
) error {
	checked, masks := make([]manifest.Entry, len(entries)), make([]uint32, len(entries))
	var unhashed []*manifest.Entry
	for i := range entries {
		if checked[i] = entries[i].Clone(); checked[i].HasSiblings {
			masks[i] = checked[i].GetNeedMask()
		}
		if masks[i] != 0 && checked[i].Role == manifest.RoleWhole {
			unhashed = append(unhashed, &checked[i])
		}
	}
	replies, err := r.inspectDestinations(ctx, checked, masks, &wire.InspectObjectsRequest{CheckOnly: true})
	if err == nil {
		err = r.hasher.hashEntries(ctx, unhashed)
	}
	for i := 0; i < len(checked) && err == nil; i++ {
		if mask := masks[i] & checked[i].GetMask(decision.Fail); mask != 0 {
			fail(i, mask, checked[i].DescribeFailures(r.spec, mask))
		}
		for destinationIndex, reply := range replies {
			if cause := reply[i].GetFailure(); cause != "" {
				fail(i, 1<<destinationIndex, cause)
			}
		}
	}
	return err
}
