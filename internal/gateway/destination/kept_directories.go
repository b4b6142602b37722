package destination

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// protectDirectories limits the deletions of segment, which r is about to apply.
func (d *Destination) protectDirectories(
	ctx context.Context, target store.Store, pass *wire.Pass, r *receiptUpdater, segment manifest.Segment,
) (err error) {
	deletesCopies := slices.ContainsFunc(segment.Entries,
		func(entry manifest.Entry) bool { return entry.GetMask(decision.Delete) != 0 })
	if segment.IsWithdrawal {
		r.lockedDirectories, err = d.getLockedDirectories(ctx, target, pass, segment.Depth)
	} else if deletesCopies {
		r.lockedDirectories, err = d.getLockedDirectories(ctx, target, pass, allDepths)
	}
	if err != nil || !deletesCopies || !r.isDirectory {
		return err
	}
	return d.keepDeliveredDirectories(ctx, target, segment.Entries)
}

// keepDeliveredDirectories raises the KeptDepth of entries, so that no deletion removes an emptied directory whose own
// receipt stays in force: one from another source, or one that the job does not select.
func (d *Destination) keepDeliveredDirectories(
	ctx context.Context,
	target store.Store,
	entries []manifest.Entry,
) error {
	isKept := map[string]bool{}
	for i := range entries {
		for prefix := manifest.GetParentPrefix(entries[i].Key); prefix != ""; prefix = manifest.GetParentPrefix(prefix) {
			isKept[prefix] = false
		}
	}
	receipts, err := d.getInventoryServer(target).LookupReceipts(ctx, slices.Sorted(maps.Keys(isKept)))
	for _, stored := range receipts {
		isKept[stored.Key] = stored.Key != "" && !stored.State.IsTombstone() &&
			(!stored.IsCopyFrom(d.policy.SourceID) || !d.policy.CoversKey(stored.Key))
	}
	for i := range entries {
		for prefix := manifest.GetParentPrefix(entries[i].Key); prefix != ""; prefix = manifest.GetParentPrefix(prefix) {
			if isKept[prefix] {
				entries[i].KeptDepth = max(entries[i].KeptDepth, uint16(strings.Count(prefix, "/")))
			}
		}
	}
	return err
}

// listDirectoryTimes returns an update for each empty directory of the source below which entries delete a copy.
func listDirectoryTimes(entries []manifest.Entry) (updates []store.ModeTimeUpdate) {
	for i := range entries {
		entry := &entries[i]
		if entry.GetMask(decision.Withdraw) != 0 || entry.ModTime.IsZero() {
			continue
		}
		prefix := entry.Key
		for strings.Count(prefix, "/") > int(entry.KeptDepth) || prefix == entry.Key {
			prefix = manifest.GetParentPrefix(prefix)
		}
		if len(updates) == 0 || updates[len(updates)-1].Source.Key != prefix {
			directory := store.Object{Key: prefix, Kind: store.KindDirectory, ModTime: entry.ModTime}
			updates = append(updates, store.ModeTimeUpdate{Source: directory, OnlySetsTime: true})
		}
	}
	return updates
}

// restoreDirectoryTimes follows the deletions of each segment, so the order of the segments does not matter.
// It ignores a directory that is missing or has another owner.
func (r receiptUpdater) restoreDirectoryTimes(ctx context.Context, updates []store.ModeTimeUpdate) error {
	updater, isSupported := r.writer.(store.ModeTimeWriter)
	if !isSupported || !r.isDirectory || len(updates) == 0 {
		return nil
	}
	_, err := updater.SetModeAndTime(ctx, updates)
	return err
}
