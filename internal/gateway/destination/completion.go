package destination

import (
	"context"
	"fmt"
	"slices"
	"sync"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/checksum"
	"github.com/hopcopy/hopcopy/internal/chunk"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

func (d *Destination) completeUpload(ctx context.Context, reference *hopcopyv1.UploadReference, passStart int64,
) (version store.Version, digest checksum.Digest, err error) {
	upload := d.guardUpload(chunk.DecodeUpload(reference), passStart)
	err = d.writers.useWriter(ctx, func(writer store.Writer) (err error) {
		version, digest, err = writer.CompleteUpload(ctx, upload)
		return err
	})
	return version, digest, err
}

// completeUploads completes uploads concurrently, and records each outcome in reply and in the upload's receipt.
func (d *Destination) completeUploads(ctx context.Context, uploads []*hopcopyv1.UploadReference, passStart int64,
	receipts []receipt.Receipt, reply *hopcopyv1.DestinationReply,
) error {
	pending, errs := make([]*receipt.Receipt, len(uploads)), make([]error, len(uploads))
	for i, reference := range uploads {
		index := slices.IndexFunc(receipts, func(r receipt.Receipt) bool { return r.Key == string(reference.GetKey()) })
		if index < 0 {
			return outcome.WithClass(outcome.Fatal, fmt.Errorf("upload %q has no receipt in the request", reference.GetKey()))
		}
		pending[i] = &receipts[index]
	}
	var group sync.WaitGroup
	for i, r := range pending {
		group.Go(func() {
			expected := r.Checksum
			r.DestinationVersion, r.Checksum, errs[i] = d.completeUpload(ctx, uploads[i], passStart)
			if errs[i] == nil && expected != (checksum.Digest{}) && expected != r.Checksum {
				errs[i] = fmt.Errorf("%w: %q was completed with checksum %x, expected %x", store.ErrCorrupt, r.Key, r.Checksum[:], expected[:])
			}
		})
	}
	group.Wait()
	reply.ObjectErrors = map[uint32]*hopcopyv1.DestinationError{}
	for i, r := range pending {
		reply.Versions, reply.Checksum = append(reply.Versions, []byte(r.DestinationVersion)), append(reply.Checksum, r.Checksum[:]...)
		if errs[i] != nil {
			if isInterrupted(ctx, errs[i]) {
				return errs[i]
			}
			reply.ObjectErrors[uint32(i)] = outcome.EncodeError(errs[i])
		}
	}
	return nil
}
