package shard

import (
	"context"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Each listing after a job's first records its end in an empty file. A pass without that record is incomplete.

func formatListingDirectory(jobID string) string {
	return manifest.FormatJobDirectory(jobID) + "/listings"
}

func formatListingName(jobID string, pass uint32) string {
	return fmt.Sprintf("%s/v1-%d-ended", formatListingDirectory(jobID), pass)
}

// RecordListingEnd follows the last segment of pass.
func RecordListingEnd(ctx context.Context, work store.Metadata, jobID string, pass uint32) error {
	if pass <= 1 {
		return nil // No pass precedes it, so no reader depends on its end.
	}
	if err := work.WriteMetadata(ctx, formatListingName(jobID, pass), nil); err != nil {
		return fmt.Errorf("record in the work store that the listing of pass %d has ended: %w", pass, err)
	}
	return nil
}

// ListRecentPasses returns, from maxPass downward, the passes that have a file, up to the first that is complete.
func ListRecentPasses(ctx context.Context, work store.Metadata, jobID string, maxPass uint32) ([]uint32, error) {
	isEnded := map[string]bool{}
	if maxPass > 1 {
		for name, err := range work.ListMetadata(ctx, formatListingDirectory(jobID)) {
			if err != nil {
				return nil, fmt.Errorf("list the listings of job %s in the work store: %w", jobID, err)
			}
			isEnded[name] = true
		}
	}
	var passes []uint32
	for {
		pass, err := FindNewestPass(ctx, work, jobID, maxPass)
		if err != nil || pass == 0 {
			return passes, err
		}
		passes = append(passes, pass)
		if isEnded[formatListingName(jobID, pass)] {
			return passes, nil
		}
		maxPass = pass - 1
	}
}
