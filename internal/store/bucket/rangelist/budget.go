package rangelist

import "sync"

const (
	// wasteShare bounds the wasted requests per page.
	wasteShare = 0.1
	// The first initialWasteCount pages each allow one wasted request, so that concurrency grows early.
	// The following pages repay them.
	initialWasteCount = 24
)

// A Budget bounds the requests that the listings of one store make beyond those of sequential listings. The zero value
// is ready for use.
type Budget struct {
	mutex sync.Mutex
	// pageCount counts the pages that a sequential listing also requests.
	pageCount int
	// wastedCount includes the expected waste of the open ranges.
	wastedCount float64
}

func (b *Budget) allowsSplit() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.wastedCount < max(wasteShare*float64(b.pageCount), min(float64(b.pageCount), initialWasteCount))
}

func (b *Budget) addPage() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pageCount++
}

func (b *Budget) addWaste(requestCount float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.wastedCount += requestCount
}
