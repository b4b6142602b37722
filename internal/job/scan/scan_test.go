package scan

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestSliceRunsForAMultipleOfItsSeek(t *testing.T) {
	const keyDuration = 100 * time.Millisecond
	var names Names
	for index := range 10_000 {
		names = append(names, fmt.Sprintf("%05d", index))
	}
	for name, test := range map[string]struct {
		open, seek, unorderedListing, expected time.Duration
	}{
		"fast seek":         {seek: keyDuration, expected: MaxSliceDuration},
		"slow seek":         {seek: 6 * time.Second, expected: 30 * time.Second},
		"slow open":         {open: 6 * time.Second, expected: 30 * time.Second},
		"unordered listing": {unorderedListing: time.Second, seek: 5 * time.Second, expected: 30 * time.Second},
	} {
		for _, shard := range []*wire.Shard{nil, {}} {
			synctest.Test(t, func(t *testing.T) {
				step := &Step{Open: func(context.Context) (Space, error) {
					time.Sleep(test.open)
					return names, nil
				}}
				isUnordered := test.unorderedListing > 0
				step.Scan = func(_ context.Context, slice *Slice) error {
					return slice.RetryIfUnordered(func() error {
						if isUnordered {
							isUnordered = slice.EndsAfter(names[0], 1)
							time.Sleep(test.unorderedListing)
							return store.ErrUnordered
						}
						time.Sleep(test.seek)
						for index := 0; !slice.EndsAfter(names[index], 1); index++ {
							time.Sleep(keyDuration)
						}
						return nil
					})
				}
				startTime := time.Now()
				_, err := NewTask(&wire.ScanTask{SliceKeyCount: 1 << 40, Shard: shard}).Run(t.Context(), []*Step{step})
				require.NoError(t, err)
				require.InDelta(t, test.expected, time.Since(startTime), float64(keyDuration), name)
			})
		}
	}
}

func TestRestOfAnOverdueSliceIsSplitByTheKeysThatItProcessed(t *testing.T) {
	const processedCount, splitCount = 100, 252
	for remainingCount, expectedCount := range map[int]int{30: 1, 80: 3, 200: 8, 100_000: splitCount} {
		synctest.Test(t, func(t *testing.T) {
			var names Names
			for index := range processedCount + remainingCount {
				names = append(names, fmt.Sprintf("%06d", index))
			}
			step := &Step{
				Open: func(context.Context) (Space, error) { return names, nil },
				Scan: func(_ context.Context, slice *Slice) error {
					slice.EndsAfter(names[processedCount-2], (processedCount-1)*KeysPerName)
					time.Sleep(MaxSliceDuration + time.Second)
					slice.EndsAfter(names[processedCount-1], KeysPerName)
					return nil
				},
			}
			progress, err := NewTask(&wire.ScanTask{SliceKeyCount: 1 << 40, SplitCount: splitCount}).
				Run(t.Context(), []*Step{step})
			require.NoError(t, err)
			require.Len(t, progress.GetRemaining(), expectedCount, "%d remaining names", remainingCount)
		})
	}
}
