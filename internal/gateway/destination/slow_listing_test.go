package destination

import (
	"context"
	"fmt"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A slowListingStore takes longer than scan.MaxSliceDuration to start each listing.
type slowListingStore struct{ seekingStore }

func (s slowListingStore) List(ctx context.Context, keys store.KeyRange) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		time.Sleep(scan.MaxSliceDuration + time.Second)
		s.seekingStore.List(ctx, keys)(yield)
	}
}

func TestOneTaskChecksAllKeysOfAListingThatStartsSlowly(t *testing.T) {
	const keyCount = 3 * keysPerPage
	for _, canSeek := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			target := slowListingStore{seekingStore{fakestore.New(), canSeek}}
			var receipts []receipt.Receipt
			for index := range keyCount {
				object := target.PutObject(fmt.Sprintf("key%05d", index), "good")
				receipts = append(receipts, receipt.Receipt{Key: object.Key, Size: 4, DestinationVersion: object.Version})
			}
			f := &finisher{
				Destination: &Destination{config: Config{GetStore: func() (store.Store, error) { return target, nil }}},
				target:      target, task: &wire.FinishTask{Total: &wire.Volume{Objects: keyCount}},
				scan: scan.NewTask(&wire.ScanTask{SliceKeyCount: 1 << 40}), state: &wire.FinishState{},
			}
			var check *objectCheck
			progress, err := f.scan.Run(t.Context(), []*scan.Step{{
				Open: func(context.Context) (scan.Space, error) { return scan.Names{"key99999"}, nil },
				Scan: func(ctx context.Context, slice *scan.Slice) error {
					check = newObjectCheck(f, slice)
					return check.compareObjects(ctx, pipeline.StreamSlice(receipts).Iterate(ctx))
				},
			}})
			require.NoError(t, err)
			require.EqualValues(t, keyCount, check.all.intactCount.Load(), "canSeek = %v", canSeek)
			require.Nil(t, progress)
		})
	}
}
