package shard

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/extsort"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// PreviousPasses reads what the passes before one pass had to do. All shards of that pass can share it.
type PreviousPasses struct {
	reader Reader
	pass   uint32

	mutex concurrent.IOMutex
	// files holds the files of each of ListRecentPasses. It is nil until they are listed.
	files [][]indexedFiles
}

// NewPreviousPasses returns the passes before pass.
func NewPreviousPasses(reader Reader, pass uint32) *PreviousPasses {
	return &PreviousPasses{reader: reader, pass: pass}
}

// IsBefore reports whether p, which may be nil, holds the passes before pass.
func (p *PreviousPasses) IsBefore(pass uint32) bool { return p != nil && p.pass == pass }

func (p *PreviousPasses) listPassFiles(ctx context.Context) ([][]indexedFiles, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.files != nil || p.pass <= 1 {
		return p.files, nil
	}
	passes, err := ListRecentPasses(ctx, p.reader.Work, p.reader.JobID, p.pass-1)
	files := make([][]indexedFiles, len(passes))
	for i := 0; i < len(passes) && err == nil; i++ {
		// An interrupted listing leaves gaps. The files after one describe the source as well as those before it.
		if files[i], err = p.reader.listSegments(ctx, passes[i]); errors.Is(err, manifest.ErrSegmentLost) {
			err = nil
		}
	}
	if err == nil {
		p.files = files
	}
	return p.files, err
}

// StreamNeeded streams, in key order, the objects among keys that the previous pass had to copy. It omits the
// sentinels unless hasSentinels is set. A pass whose listing was interrupted has copied nothing, so it also has those of
// the pass before it. A nil p has no pass. The stream omits only the keys of a lost file, and passes its error to
// reportLoss, whose calls may be concurrent.
func (p *PreviousPasses) StreamNeeded(keys store.KeyRange, hasSentinels bool, reportLoss func(error),
) pipeline.Stream[manifest.Entry] {
	if p == nil {
		return pipeline.StreamSlice[manifest.Entry](nil)
	}
	return func(ctx context.Context, emit func(manifest.Entry) error) error {
		return p.emitNeeded(ctx, keys, hasSentinels, reportLoss, emit)
	}
}

func (p *PreviousPasses) emitNeeded(ctx context.Context, keys store.KeyRange, hasSentinels bool,
	reportLoss func(error), emit func(manifest.Entry) error,
) error {
	passFiles, err := p.listPassFiles(ctx)
	if err != nil {
		return err
	}
	var cursors []*neededCursor
	for _, files := range passFiles {
		selected, err := p.reader.newSearch(files).selectFiles(ctx, keys)
		if errors.Is(err, manifest.ErrSegmentLost) {
			selected = files
		} else if err != nil {
			return err
		}
		segments := p.streamNeeded(selected, keys, reportLoss)
		streams := []pipeline.Stream[manifest.Entry]{streamNeededObjects(segments)}
		if hasSentinels {
			streams = append(streams, streamNeededSentinels(segments))
		}
		for _, entries := range streams {
			next, stop := iter.Pull2(entries.Iterate(ctx))
			defer stop()
			cursors = append(cursors, &neededCursor{next: next})
		}
	}
	return mergeCursors(cursors, emit)
}

func mergeCursors(cursors []*neededCursor, emit func(manifest.Entry) error) (err error) {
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

// WasNeeded reports whether a pass with this decision had to copy the object.
func WasNeeded(previous decision.Decision) bool {
	return decision.Publishing.Contains(previous.Action) || previous.Reason == decision.TransferFailure ||
		previous.Reason == decision.Vanished
}

// streamNeeded streams the segments of files, reduced to their needed objects among keys.
func (p *PreviousPasses) streamNeeded(files []indexedFiles, keys store.KeyRange, reportLoss func(error),
) pipeline.Stream[manifest.Segment] {
	skipLostFile := func(err error) error {
		if !errors.Is(err, manifest.ErrSegmentLost) {
			return err
		}
		reportLoss(err)
		return nil
	}
	return func(ctx context.Context, emit func(manifest.Segment) error) error {
		return p.reader.streamFiles(files, skipLostFile)(ctx, func(segment manifest.Segment) error {
			segment.Entries = slices.DeleteFunc(segment.Entries, func(entry manifest.Entry) bool {
				return !keys.Contains(entry.Key) || entry.Role == manifest.RoleRange || entry.Kind == store.KindDirectory ||
					!slices.ContainsFunc(entry.Decisions, WasNeeded)
			})
			return emit(segment)
		})
	}
}

// streamNeededObjects omits the sentinels.
func streamNeededObjects(segments pipeline.Stream[manifest.Segment]) pipeline.Stream[manifest.Entry] {
	return func(ctx context.Context, emit func(manifest.Entry) error) error {
		// The keys of a segment of reused entries interleave with those of the segment before it.
		var needed []manifest.Entry
		flush := func() error {
			slices.SortFunc(needed, func(a, b manifest.Entry) int { return strings.Compare(a.Key, b.Key) })
			err := pipeline.StreamSlice(needed)(ctx, emit)
			needed = nil
			return err
		}
		var isAfterReuse bool
		err := segments(ctx, func(segment manifest.Segment) (err error) {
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
}

// streamNeededSentinels sorts the sentinels, because the manifest has each one after all keys of its directory.
func streamNeededSentinels(segments pipeline.Stream[manifest.Segment]) pipeline.Stream[manifest.Entry] {
	return func(ctx context.Context, emit func(manifest.Entry) error) error {
		sorter := extsort.New(extsort.DefaultRunBytes)
		defer sorter.Close()
		err := segments(ctx, func(segment manifest.Segment) (err error) {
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
			return fmt.Errorf("sort the sentinels of an earlier pass: %w", err)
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
}

// keyTerminator sorts before every byte of a key, in which escapedNUL replaces a NUL.
const keyTerminator, escapedNUL = "\x00\x00", "\x00\x01"
