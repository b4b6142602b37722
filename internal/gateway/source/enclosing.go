package source

import (
	"context"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/migration"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/store"
)

// checkEnclosingJobs fails if a job that owns a directory above a destination has listed a key in that destination.
// It follows the listing, and so the claim: a later listing of that job finds the owner record instead.
func (s *Source) checkEnclosingJobs(ctx context.Context, work store.Metadata) error {
	for _, enclosing := range s.config.Assignment.GetEnclosingJobs() {
		listedPass, err := shard.FindNewestPass(ctx, work, enclosing.GetJobId(), enclosing.GetPass())
		if err != nil {
			return err
		}
		passes := migration.OpenManifest(work, enclosing.GetJobId(), manifest.MaxDestinationCount)
		for _, pass := range []uint32{listedPass, enclosing.GetPass() + 1} {
			key, err := passes.FindKeyBelow(ctx, pass, enclosing.GetPrefix())
			if key != "" {
				return fmt.Errorf("%w: job %s delivers %q; choose a subdirectory that it does not use",
					receipt.ErrOwned, enclosing.GetJobId(), key)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
