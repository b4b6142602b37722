package compare

// The directory modes of an inventory page let the source find a directory whose mode alone differs. It then updates
// one object below that directory, which sets the modes of the whole path. See journal/directory-modes.md.

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// iterateDirectories yields the depth and the key prefix of each directory of object.ParentModes.
func iterateDirectories(object *store.Object) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for depth, end := 0, 0; depth < len(object.ParentModes) && yield(depth, object.Key[:end]); depth++ {
			end += strings.IndexByte(object.Key[end:], '/') + 1
		}
	}
}

func hashKey(salt uint64, key string) uint64 {
	var hash xxhash.Digest
	hash.ResetWithSeed(salt)
	_, _ = hash.WriteString(key)
	return hash.Sum64()
}

// addDirectoryModes adds the directories of object to page. previousKey is the page's previous object, or "".
func addDirectoryModes(page *wire.ListInventoryResponse, salt uint64, object *store.Object, previousKey string) {
	modes := object.ParentModes
	for depth, prefix := range iterateDirectories(object) {
		if page.DirectoryModes == nil {
			page.DirectoryModes = map[uint64]uint32{hashKey(salt, prefix): uint32(modes[0])}
		} else if depth > 0 && modes[depth] != modes[depth-1] && !strings.HasPrefix(previousKey, prefix) {
			page.DirectoryModes[hashKey(salt, prefix)] = uint32(modes[depth])
		}
	}
}

// needsModeInspection reports whether object, which is unchanged and whose mode the job may set, is the first such
// object below a directory that has another mode at the destination.
func (r *inventoryReader) needsModeInspection(object *store.Object) bool {
	previousKey := r.lastUpdatableKey
	r.lastUpdatableKey = object.Key
	parent := getDirectory(object.Key)
	isFirstBelow := func(prefix string) bool { return previousKey == "" || !strings.HasPrefix(previousKey, prefix) }
	return len(r.page.DirectoryModes) > 0 && isFirstBelow(parent) && r.matchesAnyDirectory(object,
		func(prefix string, published, source uint32) bool { return published != source && isFirstBelow(prefix) })
}

// isFirstExposed reports whether object, which the page lists, is the first to be passed below a directory that has a
// permission that its source lacks.
func (r *inventoryReader) isFirstExposed(object *store.Object) bool {
	isFirst := r.matchesAnyDirectory(object, func(prefix string, published, source uint32) bool {
		return published&^source != 0 && (r.lastExposedKey == "" || !strings.HasPrefix(r.lastExposedKey, prefix))
	})
	if isFirst {
		r.lastExposedKey = object.Key
	}
	return isFirst
}

// addConsumedDirectories adds the directories above key, whose object the recipient has taken, to the page.
// One that is missing grants no permission. next is the next listed object, or empty.
func (b *pageBuilder) addConsumedDirectories(ctx context.Context, key string, next *store.Object) error {
	prefix := manifest.GetParentPrefix(key)
	if !b.policy.HasDirectoryModes || b.previousKey != "" && strings.HasPrefix(b.previousKey, prefix) {
		return nil
	}
	modes := make([]byte, strings.Count(prefix, "/")+1)
	modes[0] = byte(store.GroupAndOtherBits) // No key names the root, so its mode may stay unknown.
	if len(next.ParentModes) > 0 {
		modes[0] = next.ParentModes[0]
	}
	for ; prefix != ""; prefix = manifest.GetParentPrefix(prefix) {
		directory, err := b.destination.Stat(ctx, prefix)
		if err == nil {
			modes[copy(modes, directory.ParentModes)] = byte(directory.Mode & store.GroupAndOtherBits)
			break
		} else if !isObjectFailure(err) && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	addDirectoryModes(b.page, b.request.Salt, &store.Object{Key: key, ParentModes: store.DirectoryModes(modes)},
		b.previousKey)
	b.previousKey = strings.TrimSuffix(key, "/")
	return nil
}

// matchesAnyDirectory applies isMatch to the two modes of each directory above object.
func (r *inventoryReader) matchesAnyDirectory(object *store.Object,
	isMatch func(prefix string, published, source uint32) bool,
) bool {
	var mode uint32
	for depth, prefix := range iterateDirectories(object) {
		if listed, isListed := r.page.DirectoryModes[hashKey(r.Salt, prefix)]; isListed {
			mode = listed
		}
		if isMatch(prefix, mode, uint32(object.ParentModes[depth])) {
			return true
		}
	}
	return false
}

// needsDirectoryUpdate reports whether a store.ModeTimeUpdate would change the directories of a published object.
func (r *InventoryServer) needsDirectoryUpdate(
	ctx context.Context, published, source store.DirectoryModes,
) (bool, error) {
	switch {
	case published == "" || source == "":
		return false, nil
	case published[1:] != source[1:], store.RestrictRootMode(published[0], source[0]) != published[0]:
		return true, nil
	case published[0]&^source[0] == 0:
		return false, nil
	}
	name := store.FormatRootMarker(published[0])
	if exists, isCached := r.rootMarkers.Load(name); isCached {
		return exists.(bool), nil
	}
	_, err := r.destination.ReadMetadata(ctx, name)
	if err != nil && !errors.Is(err, store.ErrNotFound) {
		return false, err
	}
	r.rootMarkers.Store(name, err == nil)
	return err == nil, nil
}

// findRestrictedMask returns the exposed destinations of an entry at which no write, update or inspection of that entry
// has dealt with the modes of its directories.
func (r *keyRange) findRestrictedMask(entryIndex int) (mask uint32) {
	for index := range bitmask.IterateIndexes(r.exposedMasks[entryIndex]) {
		decided := r.entries[entryIndex].Decisions[index]
		facts := decision.Facts{IsFromCopy: r.entries[entryIndex].IsFromCopy}
		if r.writtenMasks[entryIndex]&(1<<index) != 0 {
			facts.Provenance = decision.ProvenanceWritten
		}
		hasRightModes := decided.Action == decision.Keep && !decided.KeepsMode && r.inspectMasks[entryIndex]&(1<<index) != 0
		if !hasRightModes && decided.Action != decision.SetMode && !decision.Publishing.Contains(decided.Action) &&
			decision.MayRestrict(facts, decided) {
			mask |= 1 << index
		}
	}
	return mask
}
