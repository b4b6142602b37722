package receipt

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

func formatOrdinalKey(ordinal int) string { return fmt.Sprintf("key-%06d", ordinal) }

// writeKeyRange gives the keys with ordinals in [start, end) a state, in files of fileSize receipts.
func writeKeyRange(t require.TestingT, destination store.Metadata, id FileID, state State, start, end, fileSize int) {
	if state != StateDelivered {
		id.Run = RunRetired
	}
	var receipts []Receipt
	for ordinal := start; ordinal < end; ordinal++ {
		receipts = append(receipts, Receipt{Key: formatOrdinalKey(ordinal), JobID: id.JobID, State: state})
	}
	for file := range slices.Chunk(receipts, fileSize) {
		require.NoError(t, WriteFile(context.Background(), destination, id, file))
		id.SegmentIndex++
	}
}

func updateIndex(t require.TestingT, destination store.Metadata, jobID string) *Table {
	ctx := context.Background()
	table, err := OpenTable(ctx, destination)
	require.NoError(t, err)
	require.NoError(t, table.FindRetiredRanges(ctx))
	require.NoError(t, table.Compact(ctx, jobID))
	require.NoError(t, table.WriteIndex(ctx))
	return table
}

const weekKeyCount, weekFileCount = 600, 20

// deliverWeek delivers the keys of one week, and retires those of the previous one.
func deliverWeek(t *testing.T, destination store.Metadata, week int) *Table {
	id := newFileID(week, 0)
	start := week * weekKeyCount
	require.Empty(t, readJobIDs(t, destination, formatOrdinalKey(start)))
	writeKeyRange(t, destination, id, StateDelivered, start, start+weekKeyCount, weekKeyCount/weekFileCount)
	writeKeyRange(t, destination, id, StateRemovedAtSource, max(start-weekKeyCount, 0), start, weekKeyCount)
	require.NoError(t, checkPass(t.Context(), destination, id, weekFileCount, weekKeyCount))
	return updateIndex(t, destination, id.JobID)
}

func TestRequestsOfOneWeekDoNotGrowWithEarlierWeeks(t *testing.T) {
	destination := fakestore.New()
	var requestCount atomic.Int64
	destination.Intercept = func(string, string) error {
		requestCount.Add(1)
		return nil
	}
	var table *Table
	for week := range 53 {
		table = deliverWeek(t, destination, week)
		require.Less(t, requestCount.Swap(0), int64(5*weekFileCount), "week %d", week)
	}
	require.Equal(t, KeyRanges{{formatOrdinalKey(0), formatOrdinalKey(52*weekKeyCount - 1)}},
		table.ListRetiredRanges(true))
	require.Empty(t, table.ListRetiredRanges(false))
}

func TestVerifyMakesNextJobCompareRetiredKeysWhoseCopiesAreMissing(t *testing.T) {
	destination := fakestore.New()
	deliverWeek(t, destination, 0)
	require.NotEmpty(t, deliverWeek(t, destination, 1).ListRetiredRanges(true))
	_, err := Verify(t.Context(), destination, Scope{}, 1, func(Result) error { return nil })
	require.NoError(t, err)
	table, err := OpenTable(t.Context(), destination)
	require.NoError(t, err)
	require.Empty(t, table.ListRetiredRanges(true))
	require.Len(t, updateIndex(t, destination, "next").ListRetiredRanges(true), 1)
}

func TestRetiredRangesHoldNoDeliveredKey(t *testing.T) {
	const keyCount = 6 * minRetiredCount
	var rangeCount int
	rapid.Check(t, func(t *rapid.T) {
		destination := fakestore.New()
		states := map[string]State{}
		for jobOrdinal := range 12 {
			id := newFileID(jobOrdinal, 0)
			state := rapid.SampledFrom([]State{StateRemovedAtSource, StateDelivered, StateAbsent}).Draw(t, "state")
			start := rapid.IntRange(0, keyCount).Draw(t, "start")
			end := start + rapid.SampledFrom([]int{1, minRetiredCount, 2 * minRetiredCount}).Draw(t, "count")
			writeKeyRange(t, destination, id, state, start, end, minRetiredCount/4)
			for ordinal := start; ordinal < end; ordinal++ {
				states[formatOrdinalKey(ordinal)] = state
			}
			if rapid.IntRange(0, 3).Draw(t, "endsUnfinished") < 3 {
				updateIndex(t, destination, id.JobID)
			}
		}
		table, err := OpenTable(t.Context(), destination)
		require.NoError(t, err)
		retired := table.ListRetiredRanges(true)
		withoutCopies := table.ListRetiredRanges(false)
		rangeCount += len(retired)
		for stored, err := range table.Iterate(t.Context(), "", "") {
			if err != nil || stored.State != states[stored.Key] ||
				stored.State == StateDelivered && retired.ContainsKey(stored.Key) ||
				stored.State == StateRemovedAtSource && withoutCopies.ContainsKey(stored.Key) {
				t.Fatalf("receipt is %+v with error %v, expected state %d outside %q", stored, err, states[stored.Key], retired)
			}
			delete(states, stored.Key)
		}
		for key, state := range states {
			require.Equal(t, StateAbsent, state, key)
		}
	})
	require.Positive(t, rangeCount)
}
