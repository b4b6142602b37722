package destination

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

type seekingStore struct {
	*fakestore.Store
	canSeek bool
}

func (s seekingStore) CanSeek() bool { return s.canSeek }

func TestListingJoinReportsEachReceiptInOrder(t *testing.T) {
	const keyCount, lastVisitedIndex = 3*keysPerPage + 10, 3*keysPerPage + 5
	for _, canSeek := range []bool{false, true} {
		target := seekingStore{fakestore.New(), canSeek}
		var receipts []receipt.Receipt
		var expected, actual []listingState
		for index := range keyCount {
			object := target.PutObject(fmt.Sprintf("key%05d", index), "good")
			receipts = append(receipts, receipt.Receipt{Key: object.Key, Size: 4, DestinationVersion: object.Version})
			state := listedIntact
			switch index % keysPerPage {
			case keysPerPage - 1, 0: // The keys next to the bounds of the concurrent listings.
				target.DeleteObject(object.Key)
				state = notListed
			case 1:
				target.PutObject(object.Key, "evil")
				state = undecided
			case 2:
				target.PutObject(object.Key+"-foreign", "")
			}
			if index == 0 || canSeek && index%keysPerPage == 0 {
				state = undecided // A listing starts after this key.
			}
			expected = append(expected, state)
		}
		join := listingJoin{target: target, receiptCount: keyCount}
		require.NoError(t, join.visitReceipts(t.Context(), pipeline.StreamSlice(receipts).Iterate(t.Context()), "",
			func(stored *receipt.Receipt, state listingState) bool {
				require.Equal(t, receipts[len(actual)].Key, stored.Key)
				actual = append(actual, state)
				return len(actual) > lastVisitedIndex
			}))
		require.Equal(t, expected[:lastVisitedIndex+1], actual, "canSeek = %v", canSeek)
	}
}
