package report

import (
	"context"
	"encoding/hex"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// describeReceipt returns the result of a key with status, for which stored is the proof.
func describeReceipt(jobID string, location *hopcopyv1.Location, stored *receipt.Receipt, status Status) Result {
	result := Result{
		Key: NewKey(stored.Key), Kind: kindNames[stored.Kind], Size: stored.Size,
		Region: location.GetRegion(), Destination: location.GetUrl(), Partner: location.GetPartner(), Status: status,
	}
	if stored.DestinationVersion == "" && status != "" && !status.IsRemoval() {
		result.Status = StatusUnproven
		result.Cause = "verify found the copy altered"
		return result
	}
	result.isDeliveredByJob = stored.JobID == jobID
	result.version = stored.DestinationVersion
	result.Checksum = formatChecksum(stored.Checksum)
	if stored.UnixSeconds != 0 {
		result.Time = time.Unix(stored.UnixSeconds, 0).UTC().Format(time.RFC3339)
	}
	return result
}

// formatChecksum returns "" for the zero value.
func formatChecksum(digest checksum.Digest) string {
	if digest == (checksum.Digest{}) {
		return ""
	}
	return hex.EncodeToString(digest[:])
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
				decided := decision.Decision{Action: decision.Keep, Delivery: stored.GetDelivery(delivery.JobID)}
				if stored.State != receipt.StateDelivered {
					decided = stored.ApplyRetirement(decision.Decision{
						Action: decision.Retire, Reason: decision.RemovedAtSource,
						IsExcluded: stored.State == receipt.StateRemovedAtSource && stored.Flags&receipt.FlagExcluded != 0,
					})
				}
				err = emit([]Result{describeReceipt(delivery.JobID, location, &stored, decided.GetStatus())})
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}
