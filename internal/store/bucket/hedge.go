package bucket

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A hedge abandons a request that has no response after a few times the usual wait, and sends it again. The server may
// still apply the abandoned one at any time, so only reads, listings and store.WithRepeatableWrites are hedged.
// Each attempt is metered.
// See journal/hedged-requests.md.

const (
	// The first hedge of a request follows hedgeFactor times the usual wait, or minHedgeTimeout. Each later one doubles it.
	hedgeFactor     = 3
	minHedgeTimeout = 250 * time.Millisecond
	// initialHedgeTimeout applies until a request of the same kind has been answered.
	initialHedgeTimeout = time.Second
	// The usual wait is the waitQuantile of the last waitSampleCount responses.
	waitQuantile    = 0.85
	waitSampleCount = 64
	// Each response earns hedgeShare of a hedge, so a bucket that slows down gets little more load.
	hedgeShare    = 0.1
	maxHedgeBurst = 32
	// stallMemory is how long hedging continues after a stall or a hedge.
	stallMemory = 10 * time.Minute
)

// ErrHedged is the cause with which the context of an abandoned attempt ends.
var ErrHedged = errors.New("the request had no response in the usual time")

// A stallHistory enables hedging only for a bucket that has stalled, so a healthy one gets no request twice.
type stallHistory struct{ lastStallTime atomic.Pointer[time.Time] }

func (h *stallHistory) recordStall() { h.lastStallTime.Store(new(time.Now())) }

func (h *stallHistory) hasRecentStall() bool {
	stallTime := h.lastStallTime.Load()
	return stallTime != nil && time.Since(*stallTime) < stallMemory
}

// A hedgePolicy serves one kind of request.
type hedgePolicy struct {
	stalls *stallHistory

	mutex         sync.Mutex
	waits         [waitSampleCount]time.Duration
	responseCount int
	usualWait     time.Duration
	// unearnedCount is the number of hedges that responses have not earned yet.
	unearnedCount float64
	// backoffCount doubles the timeout of every request until a response is on time again. Abandoned attempts give
	// no sample, so usualWait alone would never follow a bucket that has become slow.
	backoffCount int
}

// getTimeout returns the wait after which a request that has had hedgeCount hedges may get another.
func (p *hedgePolicy) getTimeout(hedgeCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.computeBaseTimeout() << max(hedgeCount, p.backoffCount)
}

// computeBaseTimeout requires the mutex.
func (p *hedgePolicy) computeBaseTimeout() time.Duration {
	if p.responseCount == 0 {
		return initialHedgeTimeout
	}
	return max(minHedgeTimeout, hedgeFactor*p.usualWait)
}

func (p *hedgePolicy) recordResponse(wait time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if wait < p.computeBaseTimeout() {
		p.backoffCount = 0
	}
	p.unearnedCount = max(0, p.unearnedCount-hedgeShare)
	p.waits[p.responseCount%waitSampleCount] = wait
	p.responseCount++
	if p.responseCount < waitSampleCount || p.responseCount%(waitSampleCount/4) == 0 {
		waits := p.waits
		sorted := waits[:min(p.responseCount, waitSampleCount)]
		slices.Sort(sorted)
		p.usualWait = sorted[int(waitQuantile*float64(len(sorted)-1))]
	}
}

// admitHedge reports whether a request that has reached timeout is hedged.
func (p *hedgePolicy) admitHedge(timeout time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.stalls.hasRecentStall() || p.unearnedCount+1 > maxHedgeBurst {
		return false
	}
	p.unearnedCount++
	if timeout >= p.computeBaseTimeout()<<p.backoffCount { // Concurrent requests double it once.
		p.backoffCount++
	}
	p.stalls.recordStall()
	return true
}
