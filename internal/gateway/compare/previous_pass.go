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
	var cursors []*neededCursor
	for _, pass := range passes {
		for _, list := range []func(context.Context, uint32, func(manifest.Entry) error) error{
			c.listNeededObjects, c.listNeededSentinels,
		} {
			next, stop := iter.Pull2(pipeline.Stream[manifest.Entry](
				func(ctx context.Context, emit func(manifest.Entry) error) error { return list(ctx, pass, emit) }).Iterate(ctx))
			defer stop()
			cursors = append(cursors, &neededCursor{next: next})
		}
	}
	for lastKey := ""; ; {
		var lowest *manifest.Entry // Of equal keys, that of the newest pass.
		for _, cursor := range cursors {
			if cursor.entry.Key == lastKey {
				if cursor.entry, err, _ = cursor.next(); err != nil {
					return err
				}
			}
			if cursor.entry.Key != "" && (lowest == nil || cursor.entry.Key < lowest.Key) {
				lowest = &cursor.entry
			}
		}
		if lowest == nil {
			return nil
		} else if err := emit(*lowest); err != nil {
			return err
		}
		lastKey = lowest.Key
	}
}

// A neededCursor has an entry without a key before the first one and after the last.
type neededCursor struct {
	entry manifest.Entry
	next  func() (manifest.Entry, error, bool)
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
	if !c.hasSentinelGlobs() {
		return nil
	}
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
