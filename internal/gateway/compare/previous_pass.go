package compare

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/extsort"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/migration"
	"github.com/hopcopy/hopcopy/internal/store"
)

// listPreviouslyNeeded streams, in key order, the objects after the checkpoint that the previous pass had to copy
// or delete.
// A pass whose listing was interrupted has copied nothing, so it also has those of the pass before it.
func (c *Config) listPreviouslyNeeded(ctx context.Context, emit func(manifest.Entry) error) error {
	if c.Pass <= 1 {
		return nil
	}
	passes, err := manifest.ListRecentPasses(ctx, c.Work, c.JobID, c.Pass-1)
	if err != nil {
		return err
	}
	var streams []pipeline.Stream[manifest.Entry]
	for _, pass := range passes {
		streams = append(streams, func(ctx context.Context, emit func(manifest.Entry) error) error {
			return c.listNeededObjects(ctx, pass, emit)
		})
		if len(c.selection.GetPublishLast()) > 0 {
			streams = append(streams, func(ctx context.Context, emit func(manifest.Entry) error) error {
				return c.listNeededSentinels(ctx, pass, emit)
			})
		}
	}
	if len(streams) == 0 {
		return nil
	}
	merged := streams[0]
	for _, stream := range streams[1:] {
		merged = mergeByKey(merged, stream)
	}
	return merged(ctx, emit)
}

// mergeByKey merges two streams in key order. It omits the entries of fallback whose key preferred has.
func mergeByKey(preferred, fallback pipeline.Stream[manifest.Entry]) pipeline.Stream[manifest.Entry] {
	return func(ctx context.Context, emit func(manifest.Entry) error) error {
		nextFallback, stop := iter.Pull2(fallback.Iterate(ctx))
		defer stop()
		pending, err, _ := nextFallback()
		// emitFallback emits the entries that precede key, or all if that is "".
		emitFallback := func(key string) error {
			for err == nil && pending.Key != "" && (key == "" || pending.Key <= key) {
				if pending.Key != key {
					err = emit(pending)
				}
				if err == nil {
					pending, err, _ = nextFallback()
				}
			}
			return err
		}
		if err := preferred(ctx, func(entry manifest.Entry) error {
			if err := emitFallback(entry.Key); err != nil {
				return err
			}
			return emit(entry)
		}); err != nil {
			return err
		}
		return emitFallback("")
	}
}

// wasNeeded reports whether a pass with this decision had to copy the object.
func wasNeeded(previous decision.Decision) bool {
	return decision.Publishing.Contains(previous.Action) || previous.Reason == decision.TransferFailure ||
		previous.Reason == decision.Vanished
}

// visitPreviousPass calls visit with each segment of pass, reduced to its needed objects. A lost segment ends the pass.
func (c *Config) visitPreviousPass(ctx context.Context, pass uint32, visit func(manifest.Segment) error) error {
	startAfter := string(c.Checkpoint.GetLastKey())
	segments := migration.OpenManifest(c.Work, c.JobID, len(c.Destinations)).StreamUntilGap(pass)
	err := segments(ctx, func(segment manifest.Segment) error {
		segment.Entries = slices.DeleteFunc(segment.Entries, func(entry manifest.Entry) bool {
			return entry.Key <= startAfter || entry.Role == manifest.RoleRange || entry.Kind == store.KindDirectory ||
				!slices.ContainsFunc(entry.Decisions, wasNeeded) &&
					!slices.ContainsFunc(entry.Decisions, decision.Decision.MayDelete)
		})
		return visit(segment)
	})
	if errors.Is(err, manifest.ErrSegmentLost) {
		return nil
	}
	return err
}

// listNeededObjects omits the sentinels.
func (c *Config) listNeededObjects(ctx context.Context, pass uint32, emit func(manifest.Entry) error) error {
	// The keys of a segment of reused entries interleave with those of the segment before it.
	var needed []manifest.Entry
	flush := func() error {
		slices.SortFunc(needed, func(a, b manifest.Entry) int { return strings.Compare(a.Key, b.Key) })
		err := pipeline.StreamSlice(needed)(ctx, emit)
		needed = nil
		return err
	}
	var isAfterReuse bool
	err := c.visitPreviousPass(ctx, pass, func(segment manifest.Segment) (err error) {
		if !segment.IsReuse || isAfterReuse {
			err = flush()
		}
		isAfterReuse = segment.IsReuse
		if !segment.PublishLast {
			needed = append(needed, segment.Entries...)
		}
		return err
	})
	if err != nil {
		return err
	}
	return flush()
}

// listNeededSentinels sorts the sentinels, because the manifest has each one after all keys of its directory.
func (c *Config) listNeededSentinels(ctx context.Context, pass uint32, emit func(manifest.Entry) error) error {
	sorter := extsort.New(extsort.DefaultRunBytes)
	defer sorter.Close()
	err := c.visitPreviousPass(ctx, pass, func(segment manifest.Segment) (err error) {
		for i := 0; segment.PublishLast && i < len(segment.Entries) && err == nil; i++ {
			sortKey := strings.ReplaceAll(segment.Entries[i].Key, "\x00", escapedNUL) + keyTerminator
			err = sorter.AddValue(sortKey + string(manifest.EncodeEntries(segment.Entries[i:i+1])))
		}
		return err
	})
	if err == nil {
		err = sorter.FinishInput()
	}
	if err != nil {
		return fmt.Errorf("sort the sentinels of pass %d: %w", pass, err)
	}
	return sorter.VisitValues(func(value string) error {
		_, encoded, _ := strings.Cut(value, keyTerminator)
		segment, err := manifest.DecodeSegment([]byte(encoded))
		if err != nil {
			return err
		}
		return emit(segment.Entries[0])
	})
}

// keyTerminator sorts before every byte of a key, in which escapedNUL replaces a NUL.
const keyTerminator, escapedNUL = "\x00\x00", "\x00\x01"
