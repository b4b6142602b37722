package shard

import (
	"context"
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A segmentSearch finds keys among the files of one pass. Only its ordinary segments are in key order. The keys of any
// other segment interleave with those of the segments before it.
type segmentSearch struct {
	Reader
	files []indexedFiles
	// lastKeys caches the results of readLastKey.
	lastKeys map[int]string
	// err is the first error of a read, after which all results are invalid.
	err error
}

func (r Reader) newSearch(files []indexedFiles) *segmentSearch {
	return &segmentSearch{Reader: r, files: files, lastKeys: map[int]string{}}
}

func (s *segmentSearch) readSegment(ctx context.Context, position int) (segment manifest.Segment) {
	if file := s.files[position]; s.err == nil {
		segment, s.err = manifest.ReadFile(ctx, s.Work, file.name, file.digest, s.Decode)
	}
	if s.lastKeys[position] = ""; s.err == nil && segment.Stage == (manifest.Stage{}) {
		s.lastKeys[position] = strings.Clone(segment.Entries[len(segment.Entries)-1].Key)
	}
	return segment
}

// readLastKey returns "" unless the file at position is an ordinary segment.
func (s *segmentSearch) readLastKey(ctx context.Context, position int) string {
	if _, isCached := s.lastKeys[position]; !isCached {
		s.readSegment(ctx, position)
	}
	return s.lastKeys[position]
}

// findStart returns the position after the last ordinary segment that has no key for which isReached is true.
func (s *segmentSearch) findStart(ctx context.Context, isReached func(key string) bool) int {
	return sort.Search(len(s.files), func(position int) bool {
		for ; position < len(s.files) && s.err == nil; position++ {
			if lastKey := s.readLastKey(ctx, position); lastKey != "" {
				return isReached(lastKey)
			}
		}
		return true
	})
}

// iterateThrough yields the positions from start up to the second ordinary segment whose last key isBeyond accepts.
// No later segment has a reused object before those keys, or a sentinel of a directory before them.
func (s *segmentSearch) iterateThrough(ctx context.Context, start int, isBeyond func(key string) bool) iter.Seq[int] {
	return func(yield func(int) bool) {
		for position, beyondCount := start, 0; position < len(s.files) && beyondCount < 2 && s.err == nil; position++ {
			if !yield(position) {
				return
			}
			if lastKey := s.readLastKey(ctx, position); lastKey != "" && isBeyond(lastKey) {
				beyondCount++
			}
		}
	}
}

// selectFiles returns the files that may hold one of keys. It reads a logarithmic number of segments for each directory
// above the last key, because the sentinels of those directories follow all keys below them.
func (s *segmentSearch) selectFiles(ctx context.Context, keys store.KeyRange) (selected []indexedFiles, _ error) {
	start := 0
	if keys.StartAfter != "" {
		start = s.findStart(ctx, func(key string) bool { return key > keys.StartAfter })
	}
	if keys.LastKey == "" {
		return s.files[start:], s.err
	}
	end := max(start, s.findStart(ctx, keys.EndsBefore))
	positions := slices.Collect(s.iterateThrough(ctx, end, keys.EndsBefore))
	for prefix := keys.LastKey; prefix != ""; {
		prefix = manifest.GetParentPrefix(prefix)
		isBeyond := func(key string) bool { return key > prefix && !strings.HasPrefix(key, prefix) }
		positions = slices.AppendSeq(positions, s.iterateThrough(ctx, s.findStart(ctx, isBeyond), isBeyond))
	}
	slices.Sort(positions)
	selected = slices.Clone(s.files[start:end])
	for _, position := range slices.Compact(positions) {
		selected = append(selected, s.files[position])
	}
	return selected, s.err
}

// FindKeyBelow returns a key of a pass that starts with prefix, or "" if there is none.
// It reads a logarithmic number of segments, and those below prefix that hold only keys without work.
func (r Reader) FindKeyBelow(ctx context.Context, pass uint32, prefix string) (string, error) {
	files, err := r.listSegments(ctx, pass)
	if err != nil {
		return "", err
	}
	s := r.newSearch(files)
	start := s.findStart(ctx, func(key string) bool { return key >= prefix })
	for position := range s.iterateThrough(ctx, start, func(key string) bool { return !strings.HasPrefix(key, prefix) }) {
		for _, entry := range s.readSegment(ctx, position).Entries {
			if strings.HasPrefix(entry.Key, prefix) &&
				(entry.Role != manifest.RoleAbsent || entry.SelectMask(decision.Retiring) != 0) {
				return entry.Key, nil
			}
		}
	}
	return "", s.err
}
