package source

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// An inPlaceHashing hashes the entries of a segment that have a decision.Hashing action, while the transfer sends the
// others.
type inPlaceHashing struct {
	// entries are copies of the tracker's entries at entryIndexes.
	entries      []manifest.Entry
	entryIndexes []int
}

func newInPlaceHashing(entries []manifest.Entry) (h inPlaceHashing) {
	for index := range entries {
		if entry := &entries[index]; entry.SelectMask(decision.Hashing) != 0 {
			h.entryIndexes = append(h.entryIndexes, index)
			h.entries = append(h.entries, entry.Clone())
		}
	}
	return h
}

func (h *inPlaceHashing) isEmpty() bool { return len(h.entries) == 0 }

// applyResults records the equal copies and the failures in t, on which no operation may be open. A copy that differs
// needs another listing. With hasSentinels so does a failure, because only a listing withdraws the sentinels above it.
func (h *inPlaceHashing) applyResults(t *tracker, hasSentinels bool) {
	for i, entryIndex := range h.entryIndexes {
		hashed, entry := &h.entries[i], &t.entries[entryIndex]
		hashMask := entry.SelectMask(decision.Hashing)
		if hashed.Checksum != (checksum.Digest{}) {
			if err := t.pinDigest(&entry.Checksum, hashed.Checksum); err != nil {
				hashed.FailDestinations(hashMask, decision.SourceFailure, err.Error())
			}
		}
		entry.HasReceiptChecksum = hashed.HasReceiptChecksum
		entry.ModTime = hashed.ModTime // A bucket object's attributes may have replaced it.
		for index := range bitmask.IterateIndexes(hashMask) {
			result := hashed.Decisions[index]
			isEqual, isFailed := decision.Recording.Contains(result.Action), result.Reason == decision.SourceFailure
			if isEqual && entry.Decisions[index].Action == decision.Check {
				entry.Decisions[index] = decision.Decision{Action: decision.Keep}
			} else if isEqual || isFailed {
				entry.Decisions[index] = result
			}
			if !isEqual && (!isFailed || hasSentinels) {
				t.differingKey = cmp.Or(t.differingKey, entry.Key)
			}
		}
	}
}

// countUnchanged returns, by destination index, the checked objects that need no receipt.
func (h *inPlaceHashing) countUnchanged(t *tracker) (unchanged []*wire.Volume) {
	for _, entryIndex := range h.entryIndexes {
		entry := &t.entries[entryIndex]
		for index := range bitmask.IterateIndexes(t.getPlannedMask(entryIndex, decision.Check) & entry.GetMask(decision.Keep)) {
			for len(unchanged) <= index {
				unchanged = append(unchanged, &wire.Volume{})
			}
			unchanged[index].Add(&wire.Volume{Objects: 1, Bytes: int64(entry.Size)})
		}
	}
	return unchanged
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
	t.hashing.applyResults(t.tracker, len(t.source.config.Assignment.GetSpec().GetSelection().GetPublishLast()) > 0)
	return nil, nil
}
