package destination

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// needsIntent reports whether the publication of source must follow an intent: it may replace a key with a receipt, or
// nothing else would show a later job that this one wrote the object.
func needsIntent(writer store.Writer, source store.Object, mayReplace, isUpload bool) bool {
	keeper, isKeeper := writer.(store.ProvenanceKeeper)
	return mayReplace || isKeeper && !keeper.KeepsProvenance(source, isUpload)
}

// guardObjects starts to write the intents that objects need, and makes their publication wait for that write, which
// overlaps with their staging.
func (d *Destination) guardObjects(writer store.Writer, objects []store.WholeObject, mayReplace bool, passStart int64) {
	var intents []receipt.Receipt
	var waitUntilDurable func(context.Context) error
	guard := func(ctx context.Context, _ checksum.Digest) error { return waitUntilDurable(ctx) }
	for i := range objects {
		if needsIntent(writer, objects[i].Source, mayReplace, false) {
			attributesHash := objects[i].Attributes.HashForCopy(objects[i].Source)
			intents = append(intents, d.buildIntent(objects[i].Source, objects[i].Checksum, attributesHash))
			objects[i].Guard = guard
		}
	}
	if len(intents) > 0 {
		waitUntilDurable = d.appendIntents(passStart, intents...)
	}
}

// buildUploadGuard returns a guard that writes the intent of source once the store has computed the checksum.
func (d *Destination) buildUploadGuard(source store.Object, attributesHash uint64, passStart int64) store.PublishGuard {
	return func(ctx context.Context, digest checksum.Digest) error {
		return d.appendIntents(passStart, d.buildIntent(source, digest, attributesHash))(ctx)
	}
}

func (d *Destination) appendIntents(
	passStart int64,
	intents ...receipt.Receipt,
) (waitUntilDurable func(context.Context) error) {
	receipt.SetJobFields(intents, d.config.JobID, d.config.Assignment.GetSpec())
	return d.intents.AppendIntents(passStart, intents...)
}

func (d *Destination) buildIntent(source store.Object, digest checksum.Digest, attributesHash uint64) receipt.Receipt {
	if d.policy.HasDirectoryModes {
		attributesHash = 0
	}
	return receipt.Receipt{
		Key:            source.Key,
		Size:           source.Size,
		Kind:           source.Kind,
		Checksum:       digest,
		SourceVersion:  source.Version,
		AttributesHash: attributesHash,
	}
}
