package report

import (
	"context"
	"encoding/hex"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// describeReceipt returns the result that stored proves. earlierStatus applies if another job delivered the object.
func describeReceipt(jobID string, location *hopcopyv1.Location, stored *receipt.Receipt, earlierStatus Status) Result {
	result := Result{
		Key: NewKey(stored.Key), Kind: kindNames[stored.Kind], Size: stored.Size,
		Region: location.GetRegion(), Destination: location.GetUrl(), Status: StatusCopied,
	}
	switch {
	case stored.DestinationVersion == "" && earlierStatus != StatusRemovedAtSource:
		result.Status = StatusUnproven
		result.Cause = "verify found the copy altered"
		return result
	case stored.State == receipt.StateDeleted:
		result.Status = StatusDeleted
	case stored.JobID != jobID:
		result.Status = earlierStatus
	case stored.Flags&receipt.FlagReused != 0:
		result.Status = StatusReused
	// A receipt without a source ID has no flags, so only the manifest tells an adoption from a copy.
	case stored.Flags&receipt.FlagAdopted != 0, stored.SourceID == "" && earlierStatus == StatusAdopted:
		result.Status = StatusAdopted
	}
	result.version = stored.DestinationVersion
	result.Checksum = hex.EncodeToString(stored.Checksum[:])
	if stored.UnixSeconds != 0 {
		result.Time = time.Unix(stored.UnixSeconds, 0).UTC().Format(time.RFC3339)
	}
	return result
}

// StreamDelivery streams what a job delivered, deleted or first found removed, from its delivery record alone.
func StreamDelivery(
	target store.Metadata, location *hopcopyv1.Location, delivery *receipt.Delivery,
) pipeline.Stream[[]Result] {
	return func(ctx context.Context, emit func([]Result) error) error {
		table, err := receipt.OpenDelivery(ctx, target, delivery)
		if err != nil {
			return err
		}
		for stored, err := range table.Iterate(ctx, "", "") {
			isUnrelated := stored.State == receipt.StateExcluded || stored.IsBeingWithdrawn() ||
				stored.State == receipt.StateDelivered && stored.JobID != delivery.JobID
			if err == nil && !isUnrelated {
				err = emit([]Result{describeReceipt(delivery.JobID, location, &stored, StatusRemovedAtSource)})
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}
