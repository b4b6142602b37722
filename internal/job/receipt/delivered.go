package receipt

import (
	"context"
	"iter"
	"slices"

	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Deliveries is the receipts in force that have StateDelivered, without long key ranges that a selection excludes.
// It is a scan.Space.
type Deliveries struct {
	table *Table
	// findNextKey returns the lowest string from a key on that is neither excluded nor retired, if there is one.
	findNextKey func(key string) (string, bool)
}

// SelectDeliveries reads only the runs of jobID, unless that is empty. findCandidate is selection.Matcher.FindCandidate.
func (t *Table) SelectDeliveries(jobID string, findCandidate func(key string) (string, bool)) Deliveries {
	retired := t.ListRetiredRanges(true)
	if jobID != "" {
		t = t.selectJob(jobID)
	}
	return Deliveries{t, func(key string) (string, bool) { return findCandidate(retired.FindNextOutside(key)) }}
}

// trimRange drops the leading part of keys that has no delivery, and reports whether any part remains.
func (d Deliveries) trimRange(keys store.KeyRange) (_ store.KeyRange, hasCandidate bool) {
	firstKey, hasCandidate := d.findNextKey(keys.StartAfter + "\x00")
	if !hasCandidate || keys.EndsBefore(firstKey) {
		return keys, false
	}
	keys.StartAfter = max(keys.StartAfter, findPrecedingKey(firstKey))
	return keys, true
}

// findPrecedingKey returns a string before key, such that no valid UTF-8 lies between the two.
func findPrecedingKey(key string) string {
	if end := len(key) - 1; end >= 0 && key[end] > 0 {
		return key[:end] + string([]byte{key[end] - 1, 0xff})
	}
	return key[:max(len(key)-1, 0)]
}

// SplitRange implements scan.Space.
func (d Deliveries) SplitRange(ctx context.Context, keys store.KeyRange, count int) ([]scan.Piece, error) {
	keys, hasCandidate := d.trimRange(keys)
	if !hasCandidate {
		return nil, nil
	}
	pieces, err := d.table.SplitRange(ctx, keys, count)
	return slices.DeleteFunc(pieces, func(piece scan.Piece) bool {
		_, hasCandidate := d.trimRange(piece.Keys)
		return !hasCandidate
	}), err
}

// FindLimit implements scan.Space.
func (d Deliveries) FindLimit(ctx context.Context, keys store.KeyRange, keyCount int64) (string, error) {
	keys, hasCandidate := d.trimRange(keys)
	if !hasCandidate {
		return keys.LastKey, nil
	}
	limit, err := d.table.FindLimit(ctx, keys, keyCount)
	if _, hasMore := d.trimRange(store.KeyRange{StartAfter: limit, LastKey: keys.LastKey}); !hasMore {
		limit = keys.LastKey
	}
	return limit, err
}

// Iterate yields the deliveries in keys, in key order.
func (d Deliveries) Iterate(ctx context.Context, keys store.KeyRange) iter.Seq2[Receipt, error] {
	return func(yield func(Receipt, error) bool) {
		for rest, hasMore := d.trimRange(keys); hasMore; {
			if rest.StartAfter, hasMore = d.yieldUntilGap(ctx, rest, yield); hasMore {
				rest, hasMore = d.trimRange(rest)
			}
		}
	}
}

// yieldUntilGap returns the key after which to continue, if any.
func (d Deliveries) yieldUntilGap(ctx context.Context, keys store.KeyRange, yield func(Receipt, error) bool,
) (lastKey string, hasMore bool) {
	// A new iteration reads a few files of each run, so it pays off only after about as many skipped receipts.
	const minSeekCount = 32 << 10
	skippedCount := 0
	nextKey := ""
	for stored, err := range d.table.Iterate(ctx, keys.StartAfter, keys.LastKey) {
		if err != nil {
			yield(Receipt{}, err)
			break
		}
		if stored.Key >= nextKey {
			skippedCount = 0
			if nextKey, hasMore = d.findNextKey(stored.Key); !hasMore {
				break
			}
		}
		if stored.Key < nextKey {
			if skippedCount++; skippedCount == minSeekCount {
				return stored.Key, true
			}
		} else if stored.State == StateDelivered && !yield(stored, nil) {
			break
		}
	}
	return "", false
}
