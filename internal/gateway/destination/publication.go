package destination

import (
	"context"
	"errors"
	"io/fs"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// lookupsPerChunk is the number of existing objects of one chunk that are looked up at a time.
const lookupsPerChunk = 16

// A publication refers to the fields of a store.WholeObject, store.Upload or reuse.Request that make it conditional.
type publication struct {
	source             *store.Object
	keepsExisting      *bool
	replaceableVersion *store.Version
	isEdited           *store.EditCheck
}

// applyChunkConditions is applyCondition for the objects of a chunk. conditions is nil, or indexed like objects.
func (d *Destination) applyChunkConditions(ctx context.Context, pass *wire.Pass, objects []store.WholeObject,
	conditions []*wire.PublishCondition,
) error {
	for i := range objects {
		objects[i].KeepsExisting = d.policy.IsConditional()
	}
	return pipeline.VisitIndexes(ctx, len(conditions), lookupsPerChunk, func(ctx context.Context, i int) error {
		object := &objects[i]
		return d.applyCondition(ctx, pass, conditions[i],
			publication{&object.Source, &object.KeepsExisting, &object.ReplaceableVersion, &object.IsEdited})
	})
}

// applyCondition makes p replace nothing but the version that condition, which may be nil, names.
func (d *Destination) applyCondition(
	ctx context.Context, pass *wire.Pass, condition *wire.PublishCondition, p publication,
) error {
	if *p.keepsExisting = d.policy.IsConditional(); !*p.keepsExisting {
		return nil
	}
	*p.replaceableVersion = store.Version(condition.GetReplaceableVersions()[uint32(d.config.Index)])
	if version := *p.replaceableVersion; version != "" {
		*p.isEdited = func(ctx context.Context, existing store.Object) (bool, error) {
			return d.isEditedDuringPass(ctx, pass, version, existing)
		}
	}
	if !condition.GetIsFromCopy() || !d.policy.HasDirectoryModes {
		return nil
	}
	target, err := d.config.GetStore()
	for key := p.source.Key; err == nil && key != ""; key = manifest.GetParentPrefix(key) {
		var existing store.Object
		if existing, err = target.Stat(ctx, key); err == nil {
			compare.RestrictModes(p.source, existing)
			break
		} else if outcome.ClassifyError(err) == outcome.ObjectFailed || errors.Is(err, fs.ErrPermission) {
			err = nil // The key is absent, or its publication fails by name.
		}
	}
	return err
}

// isEditedDuringPass reports whether the attributes of existing have changed since the listing compared its version.
// It makes no request for an object that is older than the pass.
func (d *Destination) isEditedDuringPass(
	ctx context.Context, pass *wire.Pass, version store.Version, existing store.Object,
) (bool, error) {
	if !compare.IsModifiedSince(existing, pass.GetStartUnixNanos()) {
		return false, nil
	}
	target, err := d.config.GetStore()
	if err != nil {
		return false, err
	}
	stored, err := d.getInventoryServer(target).LookupReceipts(ctx, []string{existing.Key})
	if err != nil || stored[0].DestinationVersion != version || stored[0].State.IsTombstone() {
		return false, err
	}
	return stored[0].HasEditedAttributes(ctx, target, existing)
}
