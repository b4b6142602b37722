package destination

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var errOtherChecksum = fmt.Errorf("%w: they have another checksum", store.ErrIncomplete)

// completeUploads completes uploads concurrently, and then writes the request's receipts unless one of them has failed.
func (d *Destination) completeUploads(ctx context.Context, target store.Store, pass *wire.Pass,
	request *wire.CompleteUploadsRequest, reply *wire.DestinationReply,
) error {
	receipts, err := decodeReceipts(request.GetReceipts())
	if err != nil {
		return err
	}
	uploads := request.GetUploads()
	results := make([]*receipt.Receipt, len(uploads))
	errs := make([]error, len(uploads))
	for i, reference := range uploads {
		results[i] = &receipt.Receipt{}
		if index := slices.IndexFunc(receipts,
			func(r receipt.Receipt) bool { return r.Key == string(reference.GetKey()) }); index >= 0 {
			results[i] = &receipts[index]
		} else if request.GetReceipts() != nil {
			return outcome.WithClass(outcome.Fatal, fmt.Errorf("upload %q has no receipt in the request", reference.GetKey()))
		}
	}
	var group sync.WaitGroup
	for i, reference := range uploads {
		upload := chunk.DecodeUpload(reference)
		group.Go(func() {
			if errs[i] = d.checkPublication(ctx, pass, upload.Source.Key); errs[i] != nil {
				return
			}
			published := publication{&upload.Source, &upload.KeepsExisting, &upload.ReplaceableVersion}
			if errs[i] = d.applyCondition(ctx, reference.GetCondition(), published); errs[i] == nil {
				errs[i] = d.completeUpload(ctx, pass, upload, reference, request.GetMayReplace(), results[i])
			}
		})
	}
	group.Wait()
	reply.ObjectErrors = map[uint32]*wire.DestinationError{}
	for i, r := range results {
		reply.Versions = append(reply.Versions, []byte(r.DestinationVersion))
		reply.Checksum = append(reply.Checksum, r.Checksum[:]...)
		if errs[i] != nil {
			if isInterrupted(ctx, errs[i]) {
				return errs[i]
			}
			reply.ObjectErrors[uint32(i)] = outcome.EncodeError(errs[i])
		}
	}
	if request.GetReceipts() == nil || len(reply.ObjectErrors) > 0 {
		return nil
	}
	receipt.SetJobFields(receipts, d.config.JobID, d.config.Assignment.GetSpec())
	request.Receipts.Receipts = receipt.Encode(receipts)
	return d.writeReceipts(ctx, target, pass, request.GetReceipts(), receipts)
}

// completeUpload sets the version and checksum of result. It discards parts that do not combine to the checksum of
// reference, if that is set.
func (d *Destination) completeUpload(ctx context.Context, pass *wire.Pass, upload store.Upload,
	reference *wire.UploadReference, mayReplace bool, result *receipt.Receipt,
) error {
	expected := reference.GetChecksum()
	return d.writers.useWriter(ctx, func(writer store.Writer) (err error) {
		if err := d.checkSentinelAfterLoss(upload.Source.Key); err != nil {
			return err
		}
		var intentGuard store.PublishGuard
		if needsIntent(writer, upload.Source, mayReplace, true) {
			intentGuard = d.buildUploadGuard(upload.Source, reference.GetAttributesHash(), pass.GetStartUnixNanos())
		}
		upload.Guard = func(ctx context.Context, digest checksum.Digest) error {
			if len(expected) > 0 && !slices.Equal(expected, digest[:]) {
				return fmt.Errorf("%q: %w: %x, expected %x", upload.Source.Key, errOtherChecksum, digest[:], expected)
			}
			return intentGuard.Wait(ctx, digest)
		}
		result.DestinationVersion, result.Checksum, err = writer.CompleteUpload(ctx, upload)
		if errors.Is(err, errOtherChecksum) {
			err = cmp.Or(writer.AbortUpload(ctx, upload), err)
		}
		return err
	})
}
