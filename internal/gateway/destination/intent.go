package destination

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// guardObjects starts to write the intents of objects, and makes their publication wait for that write, which
// overlaps with their staging. originals is nil, or indexed like objects.
func (d *Destination) guardObjects(objects []store.WholeObject, originals []*wire.OriginalGuard, passStart int64) {
	intents := make([]receipt.Receipt, len(objects))
	for i := range objects {
		intents[i] = buildIntent(objects[i].Source, objects[i].Checksum)
	}
	for i, original := range originals {
		intents[i].Flags = compare.GetOriginalFlags(original, d.config.Index)
	}
	receipt.SetJobFields(intents, d.config.JobID, d.config.Assignment.GetSpec())
	waitUntilDurable := d.intents.AppendIntents(passStart, intents...)
	guard := func(ctx context.Context, _ checksum.Digest) error { return waitUntilDurable(ctx) }
	for i := range objects {
		objects[i].Guard = guard
	}
}

// buildUploadGuard returns a guard that writes the intent of source once the store has computed the checksum.
func (d *Destination) buildUploadGuard(source store.Object, original *wire.OriginalGuard, passStart int64,
) store.PublishGuard {
	return func(ctx context.Context, digest checksum.Digest) error {
		intents := []receipt.Receipt{buildIntent(source, digest)}
		intents[0].Flags = compare.GetOriginalFlags(original, d.config.Index)
		receipt.SetJobFields(intents, d.config.JobID, d.config.Assignment.GetSpec())
		return d.intents.AppendIntents(passStart, intents...)(ctx)
	}
}

func buildIntent(source store.Object, digest checksum.Digest) receipt.Receipt {
	return receipt.Receipt{
		Key:           source.Key,
		Size:          source.Size,
		Kind:          source.Kind,
		Checksum:      digest,
		SourceVersion: source.Version,
	}
}
