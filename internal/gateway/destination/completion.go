package destination

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var errOtherChecksum = fmt.Errorf("%w: they have another checksum", store.ErrIncomplete)

// completeUpload sets the version and checksum of reply. It discards parts that do not combine to the checksum of the
// request, if that is set.
func (d *Destination) completeUpload(ctx context.Context, pass *wire.Pass, request *wire.CompleteUploadRequest,
	reply *wire.DestinationReply,
) error {
	reference := request.GetUpload()
	upload := chunk.DecodeUpload(reference)
	if err := d.checkPublication(ctx, pass, upload.Source.Key); err != nil {
		return err
	}
	published := publication{&upload.Source, &upload.KeepsExisting, &upload.ReplaceableVersion, &upload.IsEdited}
	if err := d.applyCondition(ctx, pass, reference.GetCondition(), published); err != nil {
		return err
	}
	expected := reference.GetChecksum()
	return d.writers.useWriter(ctx, func(writer store.Writer) error {
		if err := d.checkSentinelAfterLoss(upload.Source.Key); err != nil {
			return err
		}
		var intentGuard store.PublishGuard
		if needsIntent(writer, upload.Source, request.GetMayReplace(), true) {
			intentGuard = d.buildUploadGuard(upload.Source, reference.GetAttributesHash(), pass.GetStartUnixNanos())
		}
		upload.Guard = func(ctx context.Context, digest checksum.Digest) error {
			if len(expected) > 0 && !slices.Equal(expected, digest[:]) {
				return fmt.Errorf("%q: %w: %x, expected %x", upload.Source.Key, errOtherChecksum, digest[:], expected)
			}
			return intentGuard.Wait(ctx, digest)
		}
		version, digest, err := writer.CompleteUpload(ctx, upload)
		reply.Versions, reply.Checksum = [][]byte{[]byte(version)}, digest[:]
		if errors.Is(err, errOtherChecksum) {
			err = cmp.Or(writer.AbortUpload(ctx, upload), err)
		}
		return err
	})
}
