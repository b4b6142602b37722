package compare

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// PrepareUpdates returns the mode and time updates of entries, which the destination has adopted.
// An update changes the version, so a repeated call hashes the copy again and takes its current version.
// If the content differs, the update keeps the adopted version, and the store rejects it.
func (r *InventoryServer) PrepareUpdates(ctx context.Context, entries []manifest.Entry,
) ([]store.ModeTimeUpdate, error) {
	updates := make([]store.ModeTimeUpdate, len(entries))
	return updates, r.hasher.visitObjects(ctx, len(entries), func(ctx context.Context, i int) error {
		entry := &entries[i]
		updates[i] = store.ModeTimeUpdate{Source: entry.Object, Version: entry.Decisions[0].Version}
		current, err := r.destination.Stat(ctx, entry.Key)
		if err == nil && entry.IsFromCopy {
			RestrictModes(&updates[i].Source, current)
		}
		if err != nil || current.Version == updates[i].Version || current.Kind != entry.Kind {
			return ignoreObjectFailure(err)
		}
		digest, err := r.hasher.hashObject(ctx, current)
		if err == nil && digest == entry.Checksum {
			updates[i].Version = current.Version
		}
		return ignoreObjectFailure(err)
	})
}

// RestrictModes removes from source the group and other permissions that existing, the object under its key or a
// directory above that, lacks. A job from a copy so exposes no original.
func RestrictModes(source *store.Object, existing store.Object) {
	switch {
	case existing.Key != source.Key || existing.Mode == 0:
	case existing.Kind == source.Kind && source.Mode == 0:
		source.Mode = existing.Mode
	default:
		source.Mode &^= store.GroupAndOtherBits &^ existing.Mode
	}
	existingModes := []byte(existing.ParentModes)
	if existing.Kind == store.KindDirectory {
		existingModes = append(existingModes, byte(existing.Mode&store.GroupAndOtherBits))
	}
	source.ParentModes = source.ParentModes.Restrict(store.DirectoryModes(existingModes))
}
