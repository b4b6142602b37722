package rangelist

import (
	"cmp"
	"sync"
	"time"
)

const (
	// wasteShare bounds the wasted requests per page.
	wasteShare = 0.1
	// The first pages each allow one wasted request, so that concurrency grows early. The following pages repay them.
	// They are as many as the latency makes worthwhile, which is about 130 at 150 ms a page.
	minInitialWaste, maxInitialWaste = 8, 160
	latencyPerInitialWaste           = 600 * time.Microsecond
)

// A Budget bounds the requests that the listings of one store make beyond those of sequential listings. The zero value
// is ready for use.
type Budget struct {
	mutex sync.Mutex
	// pageCount counts the pages that a sequential listing also requests.
	pageCount int
	// wastedCount includes the expected waste of the open ranges.
	wastedCount float64
	minLatency  time.Duration
}

// measureUse returns the wasted requests as a multiple of the budget.
func (b *Budget) measureUse() float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	initialWaste := min(max(minInitialWaste, int(b.minLatency/latencyPerInitialWaste)), maxInitialWaste)
	return b.wastedCount / max(wasteShare*float64(b.pageCount), float64(min(b.pageCount, initialWaste)), 1)
}

func (b *Budget) addPage(latency time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pageCount++
	b.minLatency = min(latency, cmp.Or(b.minLatency, latency))
}

func (b *Budget) addWaste(requestCount float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.wastedCount += requestCount
}
