package split

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/shards"
	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A listing runs the shards of a source one after another, and always lets each report splitLimit more split points.
type listing struct {
	source     store.Store
	terms      *wire.SplitTerms
	splitLimit int
	suggested  []Piece
}

func newSource(keys []string) *fakestore.Store {
	source := fakestore.New()
	for _, key := range keys {
		source.PutObject(key, "")
	}
	return source
}

// listShards returns the keys of each shard.
func (l listing) listShards(ctx context.Context, t require.TestingT) (keysByShard [][]string) {
	set := shards.NewSet()
	for taskID := uint64(1); len(set.Shards) > 0 && !set.Shards[0].MergesShards; taskID++ {
		current := set.Shards[0]
		current.TaskId = taskID
		cursor := NewCursor(Config{
			Source: l.source,
			Task: &wire.ListTask{
				Keys: current.Keys, FirstIndex: current.FirstIndex, IndexLimit: current.IndexLimit, SplitTerms: l.terms,
			},
			GetSplitLimit: func() int { return int(set.Shards[0].SplitCount) + l.splitLimit },
			SuggestPieces: func(context.Context, store.KeyRange, int) []Piece {
				defer func() { l.suggested = nil }()
				return l.suggested
			},
			Emit: func(split *wire.ShardSplit) error { return shards.ApplySplit(set, taskID, split) },
		})
		var keys []string
		for object, err := range l.source.List(ctx, shard.DecodeRange(current.Keys)) {
			require.NoError(t, err)
			isInside, err := cursor.Advance(ctx, object.Key)
			if require.NoError(t, err); !isInside {
				break
			}
			keys = append(keys, object.Key)
		}
		cursor.Close()
		require.Equal(t, cursor.GetLastKey(), string(set.Shards[0].Keys.LastKey))
		require.True(t, cursor.GetLastKey() == "" || cursor.GetLastKey() == keys[len(keys)-1], "a bound is a source key")
		keysByShard = append(keysByShard, keys)
		shards.FinishListed(set, taskID)
	}
	return keysByShard
}

func TestShardsListEachKeyOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		keys := rapid.SliceOfNDistinct(rapid.StringMatching(`([a9é語~-]{1,2}/){0,3}[az0é\x7f.]{1,3}x`), 1, 60, rapid.ID).
			Draw(t, "keys")
		l := listing{
			source: newSource(keys), splitLimit: rapid.IntRange(1, 20).Draw(t, "splitLimit"),
			terms: &wire.SplitTerms{MinKeyCount: rapid.Int64Range(1, 9).Draw(t, "minKeyCount"), AwaitsSearch: true},
		}
		require.Equal(t, slices.Sorted(slices.Values(keys)), slices.Concat(l.listShards(t.Context(), t)...))
	})
}

func buildKeys(count int, formatKey func(index int) string) (keys []string) {
	for index := range count {
		keys = append(keys, formatKey(index))
	}
	return keys
}

type countedStore struct {
	store.Store
	listCount atomic.Int64
}

func (s *countedStore) List(ctx context.Context, keys store.KeyRange) iter.Seq2[store.Object, error] {
	s.listCount.Add(1)
	return s.Store.List(ctx, keys)
}

func TestUnevenPrefixesAreDividedWithFewProbes(t *testing.T) {
	const keyCount = 4000
	for name, formatKey := range map[string]func(index int) string{
		"sequential": func(index int) string { return fmt.Sprintf("run-%03d/tile-%05d", index/80, index) },
		"hashed":     func(index int) string { return fmt.Sprintf("%08x", uint32(index)*2654435761) },
		"ideographs": func(index int) string { return fmt.Sprintf("%c/%05d", '一'+rune(index/200), index) },
		"one large prefix": func(index int) string {
			if index%10 == 0 {
				return fmt.Sprintf("%c/%05d", 'a'+rune(index%260/10), index)
			}
			return fmt.Sprintf("m/large/deep/directory/%05d", index)
		},
	} {
		t.Run(name, func(t *testing.T) {
			source := &countedStore{Store: newSource(buildKeys(keyCount, formatKey))}
			l := listing{source: source, splitLimit: 3, terms: &wire.SplitTerms{MinKeyCount: 100, AwaitsSearch: true}}
			keysByShard := l.listShards(t.Context(), t)
			for _, keys := range keysByShard {
				require.Less(t, len(keys), keyCount/3)
			}
			require.Less(t, len(keysByShard), keyCount/50)
			require.Less(t, source.listCount.Load(), int64(100*len(keysByShard)))
		})
	}
}

func TestSmallListingRemainsOneShard(t *testing.T) {
	l := listing{
		source: newSource(buildKeys(3000, func(index int) string { return fmt.Sprintf("%04d", index) })), splitLimit: 8,
		terms: &wire.SplitTerms{MinKeyCount: 100, MinListingKeyCount: 5000, AwaitsSearch: true},
	}
	require.Len(t, l.listShards(t.Context(), t), 1)
}

func TestSuggestedBoundsMoveToKeysThatTheSourceStillHas(t *testing.T) {
	l := listing{
		source: newSource([]string{"a", "b", "d", "e", "k", "l"}), splitLimit: 3,
		terms:     &wire.SplitTerms{MinKeyCount: 2, AwaitsSearch: true},
		suggested: []Piece{{"c", 2}, {"f", 2}, {"h", 2}, {"", 2}},
	}
	require.Equal(t, [][]string{{"a", "b", "d"}, {"e", "k"}, {"l"}}, l.listShards(t.Context(), t))
}
