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
	return reconciler.hasher.visitObjects(ctx, len(candidates), func(ctx context.Context, i int) error {
		entry := candidates[i]
		isParent, err := c.hasKeysBelow(ctx, matched, entry)
		if isParent && entry.Size == 0 {
			entry.SetDecisions(selectMask(entry), decision.Decision{Action: decision.Omit})
		} else if isParent {
			entry.FailDestinations(selectMask(entry), decision.Rejected,
				"the destination's server would no longer list the keys below the name of this object; rename it")
		}
		return err
	})
}

// selectCreations returns the destinations that get entry, and have no object under its key.
func selectCreations(entry *manifest.Entry) uint32 {
	return entry.FindMask(func(d *decision.Decision) bool { return d.Action == decision.Send && d.Version == "" })
}

// hasKeysBelow asks the source, unless matched reaches the keys below entry and has all that matter. For an object with
// content, only the selected ones do.
func (c *Config) hasKeysBelow(ctx context.Context, matched *keyRange, entry *manifest.Entry) (bool, error) {
	prefix := entry.Key + "/"
	index, _ := manifest.SearchEntries(matched.entries, prefix)
	if index < len(matched.entries) && (entry.Size > 0 || len(c.ruleSets) == 0 && c.FileList == nil) {
		return strings.HasPrefix(matched.entries[index].Key, prefix), nil
	}
	return c.PrefixProber.HasKeysBelow(ctx, prefix)
}
