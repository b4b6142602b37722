package receipt

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
)

// IsWrittenByEndedJob reports whether object is the unmodified write of an ended job from the source with sourceID, and
// follows stored, the receipt of its key or zero. The times distinguish a delayed request from the restoration of an
// earlier delivery, which is an edit. hashContent is as in store.ContentRecognizer.
func IsWrittenByEndedJob(ctx context.Context, destination store.Store, object store.Object, stored *Receipt,
	sourceID SourceID, hashContent func() (checksum.Digest, error),
) (bool, error) {
	reader, isSupported := destination.(store.WriterIDReader)
	if !isSupported || object.ModTime.Unix() < stored.UnixSeconds {
		return false, nil
	}
	jobID, err := reader.ReadWriterID(ctx, object)
	if jobID == "" || err != nil {
		return false, err
	}
	delivery, err := ReadDelivery(ctx, destination, jobID)
	if isUndecodable(err) {
		return false, nil
	} else if delivery == nil || err != nil {
		return false, err
	}
	period := store.Period{Start: delivery.StartTime, End: delivery.EndTime}
	if delivery.SourceID != sourceID || !store.IsInPeriods(object.ModTime, []store.Period{period}, store.RequestLifetime) {
		return false, nil
	}
	return reader.IsWrittenByJob(ctx, object, []string{jobID}, hashContent)
}
