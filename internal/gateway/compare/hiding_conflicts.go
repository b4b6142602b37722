package compare

// A store.KeyHider must not get both an object "D" and a key below "D/". See journal/bug-474-hidden-keys.md.

import (
	"context"
	"fmt"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	hidingObjectCause = "the destination's server would no longer list the keys below the name of this object; rename it"
	hiddenKeyCause    = "the destination's server would not list this key, because a directory above it is also an " +
		"object there; delete that object, with all of its versions and delete markers"
)

// findHidingMask returns the destinations of mask that get a key below the name of entry.
func (c *Config) findHidingMask(ctx context.Context, matched *keyRange, entry *manifest.Entry, mask uint32,
) (foundMask uint32, _ error) {
	prefix := entry.Key + "/"
	end, _ := manifest.SearchEntries(matched.entries, prefix)
	for ; end < len(matched.entries) && strings.HasPrefix(matched.entries[end].Key, prefix); end++ {
		foundMask |= mask & matched.entries[end].SelectMask(decision.Selecting)
	}
	if end < len(matched.entries) || foundMask == mask {
		return foundMask, nil
	}
	if hasKeys, err := c.PrefixProber.HasKeysBelow(ctx, prefix); !hasKeys {
		return foundMask, err
	}
	for index := range bitmask.IterateIndexes(mask &^ foundMask) {
		if isSelected, err := c.hasSelectedKey(ctx, prefix, c.destinationMatchers[index]); err != nil {
			return 0, err
		} else if isSelected {
			foundMask |= 1 << index
		}
	}
	return foundMask, nil
}

// failHidingConflicts handles the new objects that would hide keys of a destination, or that an object there would hide.
func (c *Config) failHidingConflicts(ctx context.Context, reconciler *Reconciler, matched *keyRange) error {
	if matched.hidingMask == 0 {
		return nil
	}
	reduced, masks := make([]manifest.Entry, len(matched.entries)), make([]uint32, len(matched.entries))
	omitted := make([]decision.Decision, len(c.Destinations))
	for i := range matched.entries {
		if entry := &matched.entries[i]; entry.Kind != store.KindDirectory {
			reduced[i].Key, reduced[i].Decisions, masks[i] = entry.Key, omitted, selectCreations(entry)&matched.hidingMask
		}
	}
	replies, err := reconciler.inspectDestinations(ctx, reduced, masks, &wire.InspectObjectsRequest{FindsConflicts: true})
	for destinationIndex, reply := range replies {
		for entryIndex, conflict := range reply {
			if entry := &matched.entries[entryIndex]; conflict.IsHidden {
				entry.FailDestinations(1<<destinationIndex, decision.Rejected, hiddenKeyCause)
			} else {
				// An empty object fails too: omitDirectoryMarkers has omitted those with keys below them at the source.
				entry.FailDestinations(1<<destinationIndex, decision.Rejected, hidingObjectCause)
			}
		}
	}
	return err
}

// rejectParent takes an object that has keys below its name at the source, and the destinations that cannot hold both.
func rejectParent(entry *manifest.Entry, mask uint32) {
	if entry.Size == 0 {
		entry.SetDecisions(mask, decision.Decision{Action: decision.Omit})
	} else if mask != 0 {
		entry.FailDestinations(mask, decision.Rejected, hidingObjectCause)
	}
}

// findConflicts answers a request with FindsConflicts. It lists the keys that the entries span, and looks up the name
// of each of their directories, because a listing has no delete markers.
func (r *InventoryServer) findConflicts(ctx context.Context, entries []manifest.Entry,
) (*wire.InspectObjectsResponse, error) {
	response := &wire.InspectObjectsResponse{}
	hider, isHider := r.destination.(store.KeyHider)
	if !isHider || len(entries) == 0 {
		return response, nil
	}
	keys := store.KeyRange{StartAfter: entries[0].Key}
	prefixes, prefixIndexes := []string{""}, map[string]int{}
	for i := range entries {
		keys.LastKey = max(keys.LastKey, selection.FindDirectoryEnd(entries[i].Key+"/"))
		for prefix := range manifest.IterateParents(entries[i].Key) {
			if _, isKnown := prefixIndexes[prefix]; !isKnown {
				prefixIndexes[prefix], prefixes = len(prefixes), append(prefixes, prefix)
			}
		}
	}
	isHidden := make([]bool, len(prefixes))
	err := r.hasher.visitObjects(ctx, len(prefixes), func(ctx context.Context, index int) (err error) {
		if isHidden[index], err = hider.IsHiddenPrefix(ctx, prefixes[index]); err != nil {
			return fmt.Errorf("look for an object that hides %q: %w", prefixes[index], err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	isParent := make([]bool, len(entries))
	for object, err := range r.destination.List(ctx, keys) {
		if err != nil {
			return nil, fmt.Errorf("list the keys after %q: %w", keys.StartAfter, err)
		} else if object.Kind == store.KindDirectory {
			continue
		}
		for prefix := range manifest.IterateParents(object.Key) {
			if index, isFound := manifest.SearchEntries(entries, strings.TrimSuffix(prefix, "/")); isFound {
				isParent[index] = true
			}
		}
	}
	for i := range entries {
		isBelowObject := isHidden[0]
		for prefix := range manifest.IterateParents(entries[i].Key) {
			isBelowObject = isBelowObject || isHidden[prefixIndexes[prefix]]
		}
		if isBelowObject || isParent[i] {
			response.Objects = append(response.Objects, &wire.InspectedObject{Index: uint32(i), IsHidden: isBelowObject})
		}
	}
	return response, ctx.Err()
}
