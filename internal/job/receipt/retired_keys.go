package receipt

import (
	"context"
	"slices"
	"sort"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// minRetiredCount is the number of consecutive receipts from which they are recorded as a range.
	minRetiredCount = 512
	// A search for ranges gives up after a file of delivered receipts, and deliveredPerRetired for each retired one.
	deliveredPerRetired = 16
)

// A retiredRange has no receipt in force with StateDelivered, or of an unfinished deletion.
type retiredRange struct {
	KeyRange
	// hasCopies means that some may have StateRemovedAtSource, and so a copy that a job with --delete deletes or reports.
	hasCopies bool
}

// retiredKeys holds the retired ranges of a table.
type retiredKeys struct {
	table *Table
	// ranges are disjoint, and ascend.
	ranges []retiredRange
	// candidates may contain further ranges.
	candidates []KeyRange
}

// ListRetiredRanges returns long key ranges in which earlier jobs have retired every receipt.
// Unless includesCopies is set, it omits those in which copies were kept.
func (t *Table) ListRetiredRanges(includesCopies bool) (ranges KeyRanges) {
	for _, r := range t.retired.ranges {
		if includesCopies || !r.hasCopies {
			ranges = append(ranges, r.KeyRange)
		}
	}
	return ranges
}

// FindRetiredRanges adds the ranges that the runs outside the stored index have retired.
// It may run concurrently with WriteDelivery.
func (t *Table) FindRetiredRanges(ctx context.Context) error {
	for _, candidate := range t.retired.candidates {
		if err := t.retired.searchRange(ctx, candidate); err != nil {
			return err
		}
	}
	return nil
}

// addRun turns into candidates the keys for which a run outside the index may have changed the state.
func (k *retiredKeys) addRun(ctx context.Context, added *run) error {
	if added.keys.isKnown() && (added.isRetirement() || added.parseJobID() == mergedLabel) {
		k.candidates = append(k.candidates, added.keys)
	}
	var kept []retiredRange
	for _, r := range k.ranges {
		key, err := k.findFirstKey(ctx, added, r.KeyRange)
		if err != nil {
			return err
		}
		if key == "" {
			kept = append(kept, r)
			continue
		}
		changed := r.KeyRange
		if before := key[:len(key)-1]; before >= r.First {
			kept = append(kept, retiredRange{KeyRange{r.First, before}, r.hasCopies})
			changed.First = before
		}
		if added.keys.isKnown() && added.keys.Last < r.Last {
			kept = append(kept, retiredRange{KeyRange{added.keys.Last + "\x00", r.Last}, r.hasCopies})
			changed.Last = added.keys.Last
		}
		k.candidates = append(k.candidates, changed)
	}
	k.ranges = kept
	return nil
}

// findFirstKey returns the lowest key of r in keys, or "".
func (k *retiredKeys) findFirstKey(ctx context.Context, r *run, keys KeyRange) (string, error) {
	if !r.keys.mayOverlap(keys) {
		return "", nil
	}
	files, err := k.table.skipFiles(ctx, r.files, keys.First)
	if err != nil || len(files) == 0 {
		return "", err
	}
	receipts, err := k.table.loadFile(ctx, files[0])
	receipts = skipReceipts(receipts, keys.First)
	if len(receipts) == 0 || receipts[0].Key > keys.Last {
		return "", err
	}
	return strings.Clone(receipts[0].Key), nil
}

// findIndex returns the index of the first range that does not end before key.
func (k *retiredKeys) findIndex(key string) int {
	return sort.Search(len(k.ranges), func(i int) bool { return k.ranges[i].Last >= key })
}

// searchRange adds the ranges in candidate. It reads only the gaps between the known ones.
func (k *retiredKeys) searchRange(ctx context.Context, candidate KeyRange) error {
	for first := candidate.First; first <= candidate.Last; {
		end := candidate.Last + "\x00"
		next := end
		if index := k.findIndex(first); index < len(k.ranges) {
			end = min(end, k.ranges[index].First)
			next = k.ranges[index].Last + "\x00"
		}
		if first < end {
			if err := k.searchGap(ctx, first, end); err != nil {
				return err
			}
		}
		first = next
	}
	return nil
}

// searchGap adds the ranges in [first, end), which overlaps no known range.
func (k *retiredKeys) searchGap(ctx context.Context, first, end string) error {
	var open retiredRange
	openCount := 0
	allowedCount := recordfile.MaxRecords
	for stored, err := range k.table.Iterate(ctx, first[:len(first)-1], end) {
		switch {
		case err != nil:
			return err
		case stored.Key < first || stored.Key >= end:
		case stored.State != StateDelivered && (stored.State.IsTombstone() || stored.Flags&FlagDeleting == 0):
			if openCount == 0 {
				open = retiredRange{KeyRange: KeyRange{First: stored.Key}}
			}
			open.Last = stored.Key
			open.hasCopies = open.hasCopies || stored.State == StateRemovedAtSource
			openCount++
			allowedCount += deliveredPerRetired
		default:
			if err := k.insertRange(ctx, open, openCount); err != nil || allowedCount == 0 {
				return err
			}
			openCount = 0
			allowedCount--
		}
	}
	return k.insertRange(ctx, open, openCount)
}

// insertRange ignores a short range. It extends the preceding range instead if no receipt lies between the two.
func (k *retiredKeys) insertRange(ctx context.Context, added retiredRange, receiptCount int) error {
	if receiptCount < minRetiredCount {
		return nil
	}
	added.KeyRange = KeyRange{strings.Clone(added.First), strings.Clone(added.Last)}
	index := k.findIndex(added.First)
	if index > 0 && k.ranges[index-1].hasCopies == added.hasCopies {
		nextKey, err := k.findNextKey(ctx, k.ranges[index-1].Last)
		if err != nil {
			return err
		}
		if nextKey == added.First {
			k.ranges[index-1].Last = added.Last
			return nil
		}
	}
	k.ranges = slices.Insert(k.ranges, index, added)
	return nil
}

func (k *retiredKeys) findNextKey(ctx context.Context, startAfter string) (string, error) {
	for located, err := range k.table.mergeRange(store.KeyRange{StartAfter: startAfter}, 1).Iterate(ctx) {
		if err != nil {
			return "", err
		}
		return located.Key, nil
	}
	return "", nil
}
