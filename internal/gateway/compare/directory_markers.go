package compare

import (
	"context"
	"strings"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// omitDirectoryMarkers omits each empty object "D" that has keys below "D/" at the directories that lack it. Such an
// object is another tool's marker of a directory, and its copy would fail those keys. A bucket gets it as it is, unless
// it would hide those keys. There, an object with content fails.
func (c *Config) omitDirectoryMarkers(ctx context.Context, reconciler *Reconciler, matched *keyRange) error {
	if c.PrefixProber == nil || reconciler.directoryMask|matched.hidingMask == 0 {
		return nil
	}
	selectMask := func(entry *manifest.Entry) uint32 {
		if entry.Size == 0 {
			return selectCreations(entry) & (reconciler.directoryMask | matched.hidingMask)
		} else if matched.hidingMask == 0 {
			return 0
		}
		return selectCreations(entry) & matched.hidingMask
	}
	var candidates []*manifest.Entry
	for i := range matched.entries {
		if entry := &matched.entries[i]; entry.Kind == store.KindFile && selectMask(entry) != 0 {
			candidates = append(candidates, entry)
		}
	}
	// The decisions change after all lookups, which read those of other entries.
	parentMasks := make([]uint32, len(candidates))
	err := reconciler.hasher.visitObjects(ctx, len(candidates), func(ctx context.Context, i int) (err error) {
		entry := candidates[i]
		if entry.Size > 0 {
			parentMasks[i], err = c.findHidingMask(ctx, matched, entry, selectMask(entry))
			return err
		}
		isMarker, err := c.hasKeysBelow(ctx, matched, entry.Key+"/")
		if isMarker {
			parentMasks[i] = selectMask(entry)
		}
		return err
	})
	for i, entry := range candidates {
		rejectParent(entry, parentMasks[i])
	}
	return err
}

// selectCreations returns the destinations that get entry, and have no object under its key.
func selectCreations(entry *manifest.Entry) uint32 {
	return entry.FindMask(func(d *decision.Decision) bool { return d.Action == decision.Send && d.Version == "" })
}

// hasKeysBelow asks the source, unless matched has all keys and reaches prefix.
func (c *Config) hasKeysBelow(ctx context.Context, matched *keyRange, prefix string) (bool, error) {
	index, _ := manifest.SearchEntries(matched.entries, prefix)
	if index < len(matched.entries) && len(c.ruleSets) == 0 && c.FileList == nil {
		return strings.HasPrefix(matched.entries[index].Key, prefix), nil
	}
	return c.PrefixProber.HasKeysBelow(ctx, prefix)
}
