package destination

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// originalCheckConcurrency is the number of originals of one chunk that are checked at a time.
const originalCheckConcurrency = 16

// A publication refers to the fields of a store.WholeObject, store.Upload or reuse.Request that protect an original.
type publication struct {
	source        *store.Object
	keepsExisting *bool
	guard         *store.PublishGuard
}

// protectChunkOriginals is protectOriginal for the objects of a chunk. guards is nil, or indexed like objects.
func (d *Destination) protectChunkOriginals(
	ctx context.Context, objects []store.WholeObject, guards []*wire.OriginalGuard,
) error {
	return pipeline.VisitIndexes(ctx, len(guards), originalCheckConcurrency, func(ctx context.Context, i int) error {
		object := &objects[i]
		return d.protectOriginal(ctx, guards[i], publication{&object.Source, &object.KeepsExisting, &object.Guard})
	})
}

// protectOriginal makes p conditional on the absence of its key, or on the version that guard permits it to replace.
// It also keeps p from adding a permission to what exists. guard is nil for an ordinary delivery.
func (d *Destination) protectOriginal(ctx context.Context, guard *wire.OriginalGuard, p publication) error {
	if compare.GetOriginalFlags(guard, d.config.Index) == 0 || d.policy.Reverts {
		return nil
	}
	target, err := d.config.GetStore()
	if err != nil {
		return err
	}
	if _, hasModes := target.(store.MetadataRestricter); hasModes {
		if err := restrictModes(ctx, target, p.source); err != nil {
			return err
		}
	}
	key := p.source.Key
	replacedVersion := store.Version(guard.GetReplacedVersions()[uint32(d.config.Index)])
	isReplaceable, err := hasVersion(ctx, target, key, replacedVersion)
	if !isReplaceable {
		*p.keepsExisting = true
		return err
	}
	awaitIntent := *p.guard
	*p.guard = func(ctx context.Context, digest checksum.Digest) error {
		if err := awaitIntent.Wait(ctx, digest); err != nil {
			return err
		}
		if isReplaceable, err := hasVersion(ctx, target, key, replacedVersion); err != nil || isReplaceable {
			return err
		}
		// The next attempt is conditional on the absence of the key, and so fails only this object.
		return outcome.WithClass(outcome.Rejected, fmt.Errorf("original %q changed while its replacement was staged", key))
	}
	return nil
}

// hasVersion reports whether key has the expected version. No object has the empty one.
func hasVersion(ctx context.Context, target store.Store, key string, expected store.Version) (bool, error) {
	if expected == "" {
		return false, nil
	}
	current, err := statExisting(ctx, target, key)
	return current.Version == expected, err
}

// statExisting returns a zero Object for a key that is absent, or that the publication fails by name.
func statExisting(ctx context.Context, target store.Store, key string) (store.Object, error) {
	object, err := target.Stat(ctx, key)
	if err != nil && (outcome.ClassifyError(err) == outcome.ObjectFailed || errors.Is(err, fs.ErrPermission)) {
		return store.Object{}, nil
	}
	return object, err
}

// restrictModes removes from source the group and other permissions that its existing object or directories lack.
func restrictModes(ctx context.Context, target store.Store, source *store.Object) error {
	existing, err := statExisting(ctx, target, source.Key)
	if existing.Key != "" && existing.Kind == source.Kind && source.Mode == 0 {
		source.Mode = existing.Mode
	} else if existing.Key != "" {
		source.Mode &^= store.GroupAndOtherBits &^ existing.Mode
	}
	for key := source.Key; err == nil && existing.Key == "" && source.ParentModes != ""; {
		if key = key[:strings.LastIndexByte(strings.TrimSuffix(key, "/"), '/')+1]; key == "" {
			return nil
		}
		existing, err = statExisting(ctx, target, key)
	}
	existingModes := []byte(existing.ParentModes)
	if existing.Kind == store.KindDirectory {
		existingModes = append(existingModes, byte(existing.Mode&store.GroupAndOtherBits))
	}
	source.ParentModes = source.ParentModes.Restrict(store.DirectoryModes(existingModes))
	return err
}
