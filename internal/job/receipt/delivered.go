package receipt

import (
	"context"
	"iter"
)

// IterateDelivered yields, in key order, the receipts in force that have StateDelivered. If jobID is not empty, it
// reads only that job's runs. findCandidate is selection.Matcher.FindCandidate: long key ranges that it excludes, or
// that are retired, are not read.
func (t *Table) IterateDelivered(
	ctx context.Context, jobID string, findCandidate func(key string) (string, bool),
) iter.Seq2[Receipt, error] {
	retired := t.ListRetiredRanges(true)
	if jobID != "" {
		t = t.selectJob(jobID)
	}
	findNextKey := func(key string) (string, bool) { return findCandidate(retired.FindNextOutside(key)) }
	return func(yield func(Receipt, error) bool) {
		for firstKey, hasMore := findNextKey(""); hasMore; {
			firstKey, hasMore = t.yieldUntilGap(ctx, firstKey, findNextKey, yield)
		}
	}
}

// yieldUntilGap yields the delivered receipts from firstKey on, and returns the key at which to continue, if any.
func (t *Table) yieldUntilGap(
	ctx context.Context, firstKey string, findNextKey func(string) (string, bool), yield func(Receipt, error) bool,
) (nextKey string, hasMore bool) {
	// A new iteration reads a few files of each run, so it pays off only after about as many skipped receipts.
	const minSeekCount = 32 << 10
	skippedCount := 0
	nextKey = firstKey
	for stored, err := range t.Iterate(ctx, firstKey[:max(len(firstKey)-1, 0)], "") {
		if err != nil {
			yield(Receipt{}, err)
			break
		}
		if stored.Key >= nextKey {
			skippedCount = 0
			if nextKey, hasMore = findNextKey(stored.Key); !hasMore {
				break
			}
		}
		if stored.Key < nextKey {
			if skippedCount++; skippedCount == minSeekCount && nextKey != firstKey {
				return nextKey, true
			}
		} else if stored.State == StateDelivered && !yield(stored, nil) {
			break
		}
	}
	return "", false
}
