package rangelist

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

func TestListingOfAShardIsParallel(t *testing.T) {
	runs := keyShape{"runs", 90_000, bindFormat("data/run-%05d/Data/Intensities/BaseCalls/"), func(i int) string {
		return fmt.Sprintf("L%04d/C%03d.1/s_%02d.bcl.gz", i/30000, i%30000/100, i%100)
	}}
	for _, shape := range append(slices.Clone(keyShapes), runs) {
		t.Run(shape.name, func(t *testing.T) {
			t.Parallel()
			shardKeyCount := *keyCount / 3
			keys := shape.buildKeys(20 * shardKeyCount)
			server := &fakeServer{keys: keys, pageSize: *pageSize, probeCount: 1}
			synctest.Test(t, func(t *testing.T) {
				budget, start, listedCount := &Budget{}, time.Now(), 0
				for _, first := range []int{shardKeyCount * 3, shardKeyCount * 91 / 10, shardKeyCount * 157 / 10} {
					config := Config{
						Budget: budget, Concurrency: 24, CanSplit: func() bool { return true }, OpenRange: server.openRange,
						StartAfter: keys.getKey(first), LastName: keys.getKey(first + shardKeyCount),
					}
					require.NoError(t, StreamObjects(config)(t.Context(), func(store.Object) error { listedCount++; return nil }))
				}
				pageCount := float64(listedCount) / float64(*pageSize)
				speedup := pageCount * float64(pageLatency) / float64(time.Since(start))
				requestRatio := float64(server.requestCount.Load()) / pageCount
				t.Logf("%s: speedup %.1f, request ratio %.2f", shape.name, speedup, requestRatio)
				require.LessOrEqual(t, requestRatio, 1.12)
				require.Greater(t, speedup, 4.0)
			})
		})
	}
}
