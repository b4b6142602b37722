package source

// With --existing skip or fail, and in place of an edited original, a destination publishes only under an absent key.
// See journal/existing-objects.md.

import (
	"cmp"
	"context"
	"errors"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
)

var errOtherContent = outcome.WithClass(outcome.ObjectFailed,
	errors.New("other content appeared under this key after the listing, and --existing forbids replacing it"))

var errEditedOriginal = outcome.WithClass(outcome.ObjectFailed,
	errors.New("the source is a copy, and this may be an edited original; only --existing revert replaces it"))

// resolveConflicts adopts each conflicting object that equals its source, such as an earlier write of this job, and
// fails the entry for any other. No operation may be open.
func (t *Transfer) resolveConflicts(ctx context.Context) error {
	tracker := t.tracker
	if len(tracker.conflictMasks) == 0 {
		return nil
	}
	t.completer.forgetReceipts() // The comparison fails an entry at all destinations if its source has changed.
	if err := t.stores.reconciler.AdoptCopies(ctx, tracker.entries, tracker.getConflictMask); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	renewedMasks, err := t.renewReplacedVersions(ctx)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	for entryIndex, conflictMask := range tracker.conflictMasks {
		tracker.equalConflictMasks[entryIndex] |= conflictMask & tracker.entries[entryIndex].VerifiedMask
		for index := range bitmask.IterateIndexes(tracker.getConflictMask(entryIndex) &^ renewedMasks[entryIndex]) {
			cause := errOtherContent
			if compare.GetOriginalFlags(tracker.originals.Guards[entryIndex], index) != 0 {
				cause = errEditedOriginal
			}
			tracker.recordError(entryIndex, 1<<index, t.source.destinations[index].annotateError(cause))
		}
	}
	clear(tracker.conflictMasks)
	return nil
}
