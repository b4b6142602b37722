package source

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// An inPlaceHashing hashes the entries of a segment that have a hash mask, while the transfer sends the others.
type inPlaceHashing struct {
	// entries are copies of the tracker's entries at entryIndexes. Their NeedMask starts as the hash mask.
	entries      []manifest.Entry
	entryIndexes []int
}

func newInPlaceHashing(entries []manifest.Entry) (h inPlaceHashing) {
	for index := range entries {
		if entry := &entries[index]; entry.GetHashMask() != 0 {
			h.entryIndexes = append(h.entryIndexes, index)
			h.entries = append(h.entries, manifest.Entry{
				Object: entry.Object, NeedMask: entry.GetHashMask(), Checksum: entry.Checksum, ListedDigests: entry.ListedDigests,
			})
		}
	}
	return h
}

func (h *inPlaceHashing) isEmpty() bool { return len(h.entries) == 0 }

// applyResults records the equal copies and the failures in t, on which no operation may be open.
func (h *inPlaceHashing) applyResults(t *tracker) {
	for i, entryIndex := range h.entryIndexes {
		hashed := &h.entries[i]
		entry := &t.entries[entryIndex]
		var err error
		if hashed.Failure != "" {
			err = errors.New(hashed.Failure)
		} else {
			err = t.pinDigest(&entry.Checksum, hashed.Checksum)
		}
		if err != nil {
			t.failures[entryIndex] = t.failures[entryIndex].addCause(entry.GetHashMask(), err)
			continue
		}
		entry.ModTime = hashed.ModTime // A bucket object's attributes may have replaced it.
		// The other destinations of the hash mask keep their receipts.
		entry.ModeTimeMask |= hashed.ModeTimeMask & entry.CompareMask
		entry.OwnCopyMask |= hashed.OwnCopyMask & entry.CompareMask
		for index := range bitmask.IterateIndexes(hashed.VerifiedMask & entry.CompareMask) {
			entry.MarkVerified(index, hashed.VerifiedVersions[index], hashed.Checksum)
		}
	}
}

// fillResult reports the checked objects that need no receipt, and a copy that differs. With hasSentinels, a failed
// object counts as differing, because only another listing withdraws the sentinels above it.
func (h *inPlaceHashing) fillResult(result *wire.TaskResult, t *tracker, hasSentinels bool) {
	for i, entryIndex := range h.entryIndexes {
		entry := &t.entries[entryIndex]
		isDiffering := h.entries[i].NeedMask != 0 || hasSentinels && t.failures[entryIndex].cause != nil
		if isDiffering && result.DifferingKey == nil {
			result.DifferingKey = []byte(entry.Key)
		}
		for index := range bitmask.IterateIndexes(entry.CheckMask &^ (entry.CompareMask | t.failures[entryIndex].mask)) {
			for len(result.Unchanged) <= index {
				result.Unchanged = append(result.Unchanged, &wire.Volume{})
			}
			result.Unchanged[index].Add(&wire.Volume{Objects: 1, Bytes: int64(entry.Size)})
		}
	}
}

// sendAndHashEntries is sendEntries with the in-place hashing beside it.
func (t *Transfer) sendAndHashEntries(ctx, dispatchCtx context.Context) (*wire.TaskResult, error) {
	if t.hashing.isEmpty() {
		return t.sendEntries(ctx, dispatchCtx)
	}
	var hashing errgroup.Group
	hashing.Go(func() error {
		if err := t.stores.reconciler.HashInPlace(dispatchCtx, t.hashing.entries); err != nil {
			t.stopDispatch(err)
			return context.Cause(dispatchCtx)
		}
		return nil
	})
	if result, err := t.sendEntries(ctx, dispatchCtx); result != nil || err != nil {
		t.stopDispatch(err)
		_ = hashing.Wait() // The next task hashes again.
		return result, err
	}
	if err := hashing.Wait(); err != nil {
		return nil, err
	}
	t.reservation.releaseBacklogSlot()
	t.hashing.applyResults(t.tracker)
	return nil, nil
}
