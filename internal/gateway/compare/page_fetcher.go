package compare

import (
	"context"
	"fmt"
	"sync"

	"github.com/hopcopy/hopcopy/internal/gateway/split"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A pageFetcher stays one page of a destination's inventory ahead of the comparison.
// It skips the long gaps in which the source has no key and the job can retire no receipt.
type pageFetcher struct {
	*Config
	destination Destination
	calls       *sync.WaitGroup
	// request is in flight, and pages receives its result.
	request *wire.ListInventoryRequest
	pages   chan pageResult
	policy  seekPolicy
}

func (f *pageFetcher) requestPage(ctx context.Context, request *wire.ListInventoryRequest) {
	f.request, request.LastKey = request, []byte(f.Cursor.GetLastKey())
	f.calls.Go(func() {
		page, err := f.destination.ListInventory(ctx, request)
		if length := len(page.GetFingerprints()); length%fingerprintSize != 0 {
			err = fmt.Errorf("inventory page has %d bytes, expected a multiple of %d", length, fingerprintSize)
		}
		f.pages <- pageResult{page, err}
	})
}

// takePage returns the requested page, and requests the next. nextKey is the source's next key, or "" at its end.
func (f *pageFetcher) takePage(ctx context.Context, nextKey string) (*wire.ListInventoryResponse, error) {
	page, err := receivePage(ctx, f.pages)
	if err != nil || len(page.GetLastKey()) == 0 {
		return page, err
	}
	request := buildNextRequest(f.request, page)
	switch neededKey := selectLowerKey(nextKey, f.findRetirableKey(page)); {
	case neededKey == "":
		return page, nil
	case split.FindPredecessor(neededKey) <= string(page.LastKey):
		f.policy.endGap()
	case f.policy.addUseless(int(f.request.Limit)):
		request = BuildFirstRequest(f.Salt, []byte(split.FindPredecessor(neededKey)))
	}
	f.requestPage(ctx, request)
	return page, nil
}

// findRetirableKey returns a lower bound on the keys after page whose receipts the job may retire, or "" for none.
func (f *pageFetcher) findRetirableKey(page *wire.ListInventoryResponse) string {
	if !f.RetiresReceipts || len(page.NextReceiptKey) == 0 {
		return ""
	}
	candidate, _ := selectRetirable(&f.matcher, f.options).FindCandidate(string(page.NextReceiptKey))
	return candidate
}
