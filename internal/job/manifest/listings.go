package manifest

import (
	"context"
	"fmt"
	"path"

	"github.com/hopcopy/hopcopy/internal/store"
)

// Each listing after a job's first records its start and its end in empty files. A pass without them counts as
// completely listed: it is the first, or that of an earlier release.
const (
	listingStarted = "started"
	listingEnded   = "ended"
)

func formatListingDirectory(jobID string) string { return FormatJobDirectory(jobID) + "/listings" }

func formatListingName(pass uint32, event string) string { return fmt.Sprintf("v1-%d-%s", pass, event) }

// RecordListingStart precedes the first file of pass.
func RecordListingStart(ctx context.Context, work store.Metadata, jobID string, pass uint32) error {
	return recordListingEvent(ctx, work, jobID, pass, listingStarted)
}

// RecordListingEnd follows the last segment of pass.
func RecordListingEnd(ctx context.Context, work store.Metadata, jobID string, pass uint32) error {
	return recordListingEvent(ctx, work, jobID, pass, listingEnded)
}

func recordListingEvent(ctx context.Context, work store.Metadata, jobID string, pass uint32, event string) error {
	if pass <= 1 {
		return nil
	}
	if err := work.WriteMetadata(ctx, formatListingDirectory(jobID)+"/"+formatListingName(pass, event), nil); err != nil {
		return fmt.Errorf("record in the work store that the listing of pass %d has %s: %w", pass, event, err)
	}
	return nil
}

// ListRecentPasses returns, from maxPass downward, the passes whose listing was interrupted, and then the newest
// other one that has a file.
func ListRecentPasses(ctx context.Context, work store.Metadata, jobID string, maxPass uint32) ([]uint32, error) {
	names := map[string]bool{}
	if maxPass > 1 {
		for name, err := range work.ListMetadata(ctx, formatListingDirectory(jobID)) {
			if err != nil {
				return nil, fmt.Errorf("list the listings of job %s in the work store: %w", jobID, err)
			}
			names[path.Base(name)] = true
		}
	}
	var passes []uint32
	for {
		pass, err := FindNewestPass(ctx, work, jobID, maxPass)
		if err != nil || pass == 0 {
			return passes, err
		}
		passes = append(passes, pass)
		if !names[formatListingName(pass, listingStarted)] || names[formatListingName(pass, listingEnded)] {
			return passes, nil
		}
		maxPass = pass - 1
	}
}
