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
}

// applyChunkConditions is applyCondition for the objects of a chunk. conditions is nil, or indexed like objects.
func (d *Destination) applyChunkConditions(ctx context.Context, objects []store.WholeObject,
	conditions []*wire.PublishCondition,
) error {
	for i := range objects {
		objects[i].KeepsExisting = d.policy.IsConditional()
	}
	return pipeline.VisitIndexes(ctx, len(conditions), lookupsPerChunk, func(ctx context.Context, i int) error {
		object := &objects[i]
		return d.applyCondition(ctx, conditions[i],
			publication{&object.Source, &object.KeepsExisting, &object.ReplaceableVersion})
	})
}

// applyCondition makes p replace nothing but the version that condition, which may be nil, names.
func (d *Destination) applyCondition(ctx context.Context, condition *wire.PublishCondition, p publication) error {
	if *p.keepsExisting = d.policy.IsConditional(); !*p.keepsExisting {
		return nil
	}
	*p.replaceableVersion = store.Version(condition.GetReplaceableVersions()[uint32(d.config.Index)])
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
