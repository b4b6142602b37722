package rentedcluster

import (
	"context"
	"errors"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/job/history"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/store"
)

// BucketDeletion says what a cleanup does with the sender's record in the work buckets that it deletes.
type BucketDeletion struct {
	// Export, if set, is the store at ExportURL, and receives a copy of the record.
	Export    store.Metadata
	ExportURL string
	// DiscardsHistory permits the deletion of a record without a copy.
	DiscardsHistory bool
}

// ListHistoryURLs is ListWorkStoreURLs, but fails if the Settings lack a work store that another machine has used.
func (c *Cluster) ListHistoryURLs(ctx context.Context) ([]string, error) {
	c.adoptWorkBuckets(ctx)
	regions, err := c.listUnknownRegions(ctx)
	if len(regions) > 0 {
		err = fmt.Errorf("the history includes the jobs from %s, but %s has no work store for that region; copy "+
			"work_stores from the machine that ran them, or name the stores to read with --work-store", regions[0], c.configPath)
	}
	return c.ListWorkStoreURLs(), err
}

// preserveHistory must succeed before a work bucket is deleted. No job may be running.
func (c *Cluster) preserveHistory(ctx context.Context, deletion *BucketDeletion) error {
	if deletion.Export != nil {
		for _, url := range c.listOwnBucketURLs() {
			if jobspec.CheckDestinationURL(deletion.ExportURL, url) != nil {
				return fmt.Errorf("--export-history is %q, expected a location outside the work bucket %s", deletion.ExportURL, url)
			}
		}
	} else if deletion.DiscardsHistory {
		return nil
	}
	for _, url := range c.listOwnBucketURLs() {
		err := useStore(ctx, url, func(work store.Store) error {
			if deletion.Export != nil {
				fileCount, err := history.Export(ctx, work, deletion.Export)
				fmt.Fprintf(c.Log, "Exported %d history files of %s.\n", fileCount, url)
				return err
			}
			hasHistory, err := history.HasFiles(ctx, work)
			if hasHistory {
				return errors.New("it holds the record of who received which keys; add --export-history LOCATION to keep " +
					"a copy, or --discard-history")
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("%s: %w", url, err)
		}
	}
	return nil
}
