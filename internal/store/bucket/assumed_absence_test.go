package bucket

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
)

func TestReadsAfterAWrongAssumptionFollowTheWastedWrites(t *testing.T) {
	for _, wastedCount := range []int{1, 3000} {
		a := newAbsenceAssumption()
		for range writesPerAddedSlot * store.MaxRequestConcurrency {
			a.recordWrite()
		}
		var sent, failed sync.WaitGroup
		sent.Add(wastedCount)
		for range wastedCount {
			failed.Go(func() {
				assert.ErrorIs(t, a.newGate()(t.Context(), func() error {
					sent.Done()
					sent.Wait()
					return store.ErrChanged
				}), store.ErrChanged)
			})
		}
		failed.Wait()
		a.recordExistingKey()
		readCount := 0
		for ; !a.isActive(); readCount++ {
			a.recordAbsentKey()
		}
		require.GreaterOrEqual(t, readCount, max(minReadCount, bucketusage.WritesPerWastedWrite*wastedCount))
		require.LessOrEqual(t, readCount, minReadCount+bucketusage.WritesPerWastedWrite*wastedCount)
	}
}
