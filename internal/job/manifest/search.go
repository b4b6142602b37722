package manifest

import (
	"context"
	"iter"
	"sort"
	"strings"

	"github.com/hopcopy/hopcopy/internal/job/decision"
)

// FindKeyBelow returns a key of a pass that starts with prefix, or "" if there is none.
// It reads a logarithmic number of segments, and those below prefix that hold only keys without work.
func (r Reader) FindKeyBelow(ctx context.Context, pass uint32, prefix string) (string, error) {
	files, err := listSegmentFiles(ctx, r.Work, FormatPassDirectory(r.JobID, pass))
	// listFrom ends at the first error, which it stores in err.
	listFrom := func(start int) iter.Seq[Segment] {
		return func(yield func(Segment) bool) {
			for index := start; index < len(files) && err == nil; index++ {
				var segment Segment
				if segment, err = r.readSegment(ctx, pass, files[index].index, files[index].digest); err != nil ||
					!yield(segment) {
					return
				}
			}
		}
	}
	start := sort.Search(len(files), func(index int) bool {
		for segment := range listFrom(index) {
			if lastKey, isOrdered := getOrderedLastKey(segment); isOrdered {
				return lastKey >= prefix
			}
		}
		return true
	})
	// The sentinels and reused objects below prefix precede the second ordinary segment that ends beyond prefix.
	beyondCount := 0
	for segment := range listFrom(start) {
		for i := range segment.Entries {
			if entry := &segment.Entries[i]; strings.HasPrefix(entry.Key, prefix) &&
				(entry.Role != RoleAbsent || entry.SelectMask(decision.Retiring) != 0) {
				return entry.Key, nil
			}
		}
		if lastKey, isOrdered := getOrderedLastKey(segment); isOrdered && !strings.HasPrefix(lastKey, prefix) {
			beyondCount++
		}
		if beyondCount == 2 {
			break
		}
	}
	return "", err
}

// getOrderedLastKey returns the last key of an ordinary segment. The keys of any other segment interleave with those
// of the segments before it.
func getOrderedLastKey(segment Segment) (lastKey string, isOrdered bool) {
	return segment.Entries[len(segment.Entries)-1].Key, segment.Stage == Stage{}
}
