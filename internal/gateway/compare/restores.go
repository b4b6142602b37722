package compare

import (
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// The listing of a job that restores defers archived objects, as one that skips them does. See journal/restores.md.

// Restores is how a listing requests restores.
type Restores struct {
	restorer store.Restorer
	terms    store.RestoreTerms
	// listedMask omits the destinations that only count as empty, for which no restore is worth its fee.
	listedMask uint32
	limiter    *rate.Limiter
	// slots bounds the fees that all ranges of a listing reserve at once.
	slots *semaphore.Weighted
}

// NewRestores returns nil without a plan, or for a source without archives.
func NewRestores(source store.Store, tier hopcopyv1.RestoreTier, plan *hopcopyv1.RestorePlan, unlistedMask uint32,
) *Restores {
	restorer, canRestore := source.(store.Restorer)
	if !canRestore || plan == nil {
		return nil
	}
	return &Restores{
		restorer: restorer, listedMask: ^unlistedMask, limiter: rate.NewLimiter(store.MaxRestoreRate, 1),
		slots: semaphore.NewWeighted(objectConcurrency),
		terms: store.RestoreTerms{
			IsBulk: tier == hopcopyv1.RestoreTier_RESTORE_TIER_BULK, Days: int(plan.Days),
			HoldTime: units.ConvertSeconds(plan.HoldSeconds),
		},
	}
}

// isQuotingRestores reports whether the listing describes archived objects as sent. No task runs its segments.
func (c *Config) isQuotingRestores() bool { return c.selection.RestoresArchives() && c.Restores == nil }

// findArchivedMask returns the destinations that defer entry because it is archived.
func findArchivedMask(entry *manifest.Entry) uint32 {
	return entry.FindMask(
		func(d *decision.Decision) bool { return d.Action == decision.Defer && d.Reason == decision.Archived },
	)
}

// restoreEntries precedes the segmenter. It leaves the requests for sentinels to restoreSentinels.
func (c *Config) restoreEntries(ctx context.Context, entries []manifest.Entry) error {
	return c.restoreSelected(ctx, entries,
		func(entry *manifest.Entry) bool { return c.Restores == nil || !c.isSentinel(entry.Key) })
}

// restoreSentinels follows the segmenter, which also defers an unchanged archived sentinel if its directory changes.
// The job waits for each such deferral, so each needs a request.
func (c *Config) restoreSentinels(ctx context.Context, segment manifest.Segment) error {
	if c.Restores == nil {
		return nil
	}
	return c.restoreSelected(ctx, segment.Entries, func(entry *manifest.Entry) bool {
		return entry.Role != manifest.RoleRange && entry.Role != manifest.RoleAbsent && c.isSentinel(entry.Key)
	})
}

// restoreSelected requests or quotes the restores of the selected entries, and extends their restored copies.
func (c *Config) restoreSelected(ctx context.Context, entries []manifest.Entry, isSelected func(*manifest.Entry) bool,
) error {
	if !c.selection.RestoresArchives() {
		return nil
	}
	var requested []*manifest.Entry
	for i := range entries {
		entry := &entries[i]
		switch mask := findArchivedMask(entry); {
		case mask == 0 && !entry.UsesRestoredCopy(), !isSelected(entry):
		case mask != 0 && entry.Archive <= store.ArchiveUnknown:
			entry.FailDestinations(mask, decision.SourceFailure, "the object is archived, and its store names no tier")
		case c.Restores == nil:
			for index := range bitmask.IterateIndexes(mask) {
				entry.Decisions[index].Action, entry.Decisions[index].Reason = decision.Send, decision.NoReason
			}
		case mask&c.Restores.listedMask != 0 && !entry.IsRestoring, entry.UsesRestoredCopy():
			requested = append(requested, entry)
		}
	}
	return pipeline.VisitIndexes(ctx, len(requested), objectConcurrency, func(ctx context.Context, i int) error {
		entry := requested[i]
		switch err := c.Restores.restoreObject(ctx, entry.Object); {
		case isObjectFailure(err): // A copy that is not extended may still last long enough.
			entry.FailDestinations(findArchivedMask(entry), decision.SourceFailure, "restore: "+describeFailure(err))
		case err != nil:
			return fmt.Errorf("restore source object %q: %w", entry.Key, err)
		}
		return nil
	})
}

func (r *Restores) restoreObject(ctx context.Context, object store.Object) error {
	if err := r.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.slots.Release(1)
	if object.Class == store.ClassOffline {
		if err := r.limiter.Wait(ctx); err != nil {
			return err
		}
	}
	return r.restorer.RestoreObject(ctx, object, r.terms)
}
