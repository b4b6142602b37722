package compare

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A listing runs on one gateway, so it hashes only a little of what is in place, and leaves the rest to the tasks of
// its segments. See journal/fleet-hashing.md.

// mayLeaveHashing reports whether the segment's task may hash entry, because the listing has reached its HashLimit.
func (m *rangeMatcher) mayLeaveHashing(entry *manifest.Entry) bool {
	if m.HashLimit == nil || m.ComparesAllCopies {
		return false
	}
	if m.hashed.Objects < m.HashLimit.Objects && m.hashed.Bytes+int64(entry.Size) <= m.HashLimit.Bytes {
		m.hashed.Add(&wire.Volume{Objects: 1, Bytes: int64(entry.Size)})
		return false
	}
	return entry.Kind == store.KindFile && entry.Class != store.ClassOffline && !m.isSentinel(entry.Key)
}

// scheduleHashing returns the destinations that the listing inspects itself, and whether it checks the entry's
// ListedDigests. unrecordedMask holds the destinations whose copy must be hashed.
func (m *rangeMatcher) scheduleHashing(
	entry *manifest.Entry,
	unrecordedMask uint32,
) (inspectMask uint32, isChecked bool) {
	inspectMask = entry.GetMask(decision.Inspect)
	hasDigests := len(entry.ListedDigests) > 0
	isLeft := (unrecordedMask&inspectMask != 0 || hasDigests) && m.mayLeaveHashing(entry)
	// A dry run has no segment tasks, and must find what --existing skips or fails.
	if isLeft && (!m.IsDryRun || !m.options.Existing.KeepsExisting()) {
		inspectMask &^= unrecordedMask
	}
	keptMask := entry.GetMask(decision.Keep)
	switch {
	case !hasDigests:
	case isLeft && !m.IsDryRun && inspectMask|entry.GetNeedMask() == 0 && entry.IsListed():
		for index := range bitmask.IterateIndexes(keptMask) {
			entry.Decisions[index].Action = decision.Check
		}
	case m.isTooRecent(&entry.Object):
		return inspectMask, true
	default: // The content that the listing checks must also be that of the receipts.
		entry.SetDecisions(keptMask, decision.Decision{Action: decision.Inspect})
		return inspectMask | keptMask, true
	}
	return inspectMask, false
}

// HashInPlace hashes the source objects of entries and, at the same time, their copies at the destinations with a
// decision.Hashing action. It decides on those again, and fails the entries that lack one of their ListedDigests.
func (r *Reconciler) HashInPlace(ctx context.Context, entries []manifest.Entry) error {
	requested := make([]manifest.Entry, len(entries))
	masks := make([]uint32, len(entries))
	var unhashed []*manifest.Entry
	for i := range entries {
		requested[i], masks[i] = entries[i].Clone(), entries[i].SelectMask(decision.Hashing)
		if entries[i].Checksum == (checksum.Digest{}) || len(entries[i].ListedDigests) > 0 {
			unhashed = append(unhashed, &entries[i])
		}
	}
	var replies StagedParts
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		replies, err = r.inspectDestinations(groupCtx, requested, masks, &wire.InspectObjectsRequest{})
		return err
	})
	group.Go(func() error { return r.hasher.hashEntries(groupCtx, unhashed) })
	if err := group.Wait(); err != nil {
		return err
	}
	for i := range entries {
		masks[i] &= entries[i].SelectMask(decision.Hashing)
	}
	return r.applyReplies(ctx, entries, masks, replies, duringHashing)
}
