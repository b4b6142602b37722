package split

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestShardCanBeSplitAgainAfterTenWideSplits(t *testing.T) {
	var keys []string
	for index := range 2 * maxPieceCount {
		keys = append(keys, fmt.Sprintf("%04d", index))
	}
	source := newSource(keys)
	task := &wire.ListTask{SplitTerms: &wire.SplitTerms{MinKeyCount: 1, AwaitsSearch: true}}
	for depth := range 11 {
		var split *wire.ShardSplit
		cursor := NewCursor(Config{
			Source: source, Task: task, GetSplitLimit: func() int { return maxPieceCount },
			SuggestPieces: func(_ context.Context, _ store.KeyRange, count int) (pieces []Piece) {
				for _, key := range keys[1:count] {
					pieces = append(pieces, Piece{LastKey: key, KeyCount: 1 << 20})
				}
				return append(pieces, Piece{KeyCount: 1 << 20})
			},
			Emit: func(emitted *wire.ShardSplit) error {
				split = emitted
				return nil
			},
		})
		_, err := cursor.Advance(t.Context(), keys[0])
		cursor.Close()
		require.NoError(t, err)
		require.NotEmpty(t, split.GetPoints(), "depth %d", depth)
		if depth == 0 {
			require.Greater(t, len(split.Points), maxPieceCount/2)
		}
		task.IndexLimit = split.Points[0].FirstIndex
	}
}
