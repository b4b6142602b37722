package compare

import (
	"context"
	"strings"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// omitDirectoryMarkers omits each empty object "D" that has keys below "D/" at the directories that lack it. Such an
// object is another tool's marker of a directory, and its copy would fail those keys. A bucket gets it as it is.
func (c *Config) omitDirectoryMarkers(ctx context.Context, reconciler *Reconciler, matched *keyRange) error {
	if c.PrefixProber == nil || reconciler.directoryMask == 0 {
		return nil
	}
	var candidateIndexes []int
	for i := range matched.entries {
		entry := &matched.entries[i]
		if entry.Size == 0 && entry.Kind == store.KindFile && selectCreations(entry)&reconciler.directoryMask != 0 {
			candidateIndexes = append(candidateIndexes, i)
		}
	}
	return reconciler.hasher.visitObjects(ctx, len(candidateIndexes), func(ctx context.Context, i int) error {
		entry := &matched.entries[candidateIndexes[i]]
		isMarker, err := c.hasKeysBelow(ctx, matched, entry.Key+"/")
		if isMarker {
			entry.SetDecisions(selectCreations(entry)&reconciler.directoryMask, decision.Decision{Action: decision.Omit})
		}
		return err
	})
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
