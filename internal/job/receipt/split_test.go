package receipt

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

// openUnevenTable returns 10,000 keys in a run of 90 files, a run of 10 files within one of those, and a corrupt file.
func openUnevenTable(t *testing.T) *Table {
	destination := fakestore.New()
	for fileIndex := range 100 {
		id, prefix := newFileID(1, fileIndex), ""
		if fileIndex >= 90 {
			id, prefix = newFileID(2, fileIndex), "00500/"
		}
		var keys []string
		for index := range 100 {
			keys = append(keys, fmt.Sprintf("%s%05d", prefix, 100*fileIndex+index))
		}
		writeKeys(t, destination, id, keys...)
	}
	require.NoError(t, destination.WriteMetadata(t.Context(), newFileID(1, 90).formatName(), []byte("corrupt")))
	table, err := OpenTable(t.Context(), destination)
	require.NoError(t, err)
	return table
}

func countRange(t *testing.T, table *Table, keys store.KeyRange) (count int) {
	for _, err := range table.Iterate(t.Context(), keys.StartAfter, keys.LastKey) {
		require.NoError(t, err)
		count++
	}
	return count
}

func TestSplitRangeReturnsAdjacentPiecesOfSimilarSize(t *testing.T) {
	table := openUnevenTable(t)
	for _, keys := range []store.KeyRange{{}, {StartAfter: "00450", LastKey: "02000"}, {StartAfter: "07001", LastKey: "07041"}} {
		const pieceCount = 8
		pieces, err := table.SplitRange(t.Context(), keys, pieceCount)
		require.NoError(t, err)
		require.Len(t, pieces, pieceCount)
		totalCount := countRange(t, table, keys)
		previousKey := keys.StartAfter
		for _, piece := range pieces {
			require.Equal(t, previousKey, piece.Keys.StartAfter)
			require.InEpsilon(t, totalCount/pieceCount, countRange(t, table, piece.Keys), 0.6, piece)
			require.InEpsilon(t, totalCount/pieceCount, piece.EstimatedKeyCount, 0.6, piece)
			previousKey = piece.Keys.LastKey
		}
		require.Equal(t, keys.LastKey, previousKey)
	}
}

func TestSlicesUpToEachLimitCoverAllKeysOnce(t *testing.T) {
	table := openUnevenTable(t)
	for _, keyCount := range []int64{30, 100, 1000} {
		totalCount := 0
		for keys := (store.KeyRange{}); totalCount == 0 || keys.StartAfter != ""; {
			limit, err := table.FindLimit(t.Context(), keys, keyCount)
			require.NoError(t, err)
			count := countRange(t, table, store.KeyRange{StartAfter: keys.StartAfter, LastKey: limit})
			require.LessOrEqual(t, count, 2*int(keyCount)+200)
			totalCount += count
			keys.StartAfter = limit
		}
		require.Equal(t, 10_000, totalCount)
	}
}

func TestFewLargeObjectsAreSplitByTheirSizes(t *testing.T) {
	destination := fakestore.New()
	receipts := []Receipt{{Key: "a", Size: units.TB}, {Key: "b", Size: units.TB}, {Key: "c", Size: units.TB}}
	for index := range 1000 {
		receipts = append(receipts, Receipt{Key: fmt.Sprint("d", index), Size: units.GB})
	}
	require.NoError(t, WriteFile(t.Context(), destination, newFileID(1, 0), receipts))
	table, err := OpenTable(t.Context(), destination)
	require.NoError(t, err)
	table.keysPerByte = Scope{}.computeKeysPerByte()
	limit, err := table.FindLimit(t.Context(), store.KeyRange{}, 1_000_000)
	require.NoError(t, err)
	require.Equal(t, "a", limit)
	pieces, err := table.SplitRange(t.Context(), store.KeyRange{}, 4)
	require.NoError(t, err)
	var lastKeys []string
	for _, piece := range pieces {
		lastKeys = append(lastKeys, piece.Keys.LastKey)
	}
	require.Equal(t, []string{"a", "b", "c", ""}, lastKeys)
}
