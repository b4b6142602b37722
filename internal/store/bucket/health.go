package bucket

import (
	"sync"
	"time"
)

const (
	// outageTimeout ends the retries of a request. Three stall timeouts, of 4, 8 and 16 s, also end within 30 s.
	outageTimeout = 20 * time.Second
	// A request has stalled after stallFactor times the longest recent wait for a byte.
	stallFactor     = 8
	minStallTimeout = 4 * time.Second
	maxStallTimeout = 2 * time.Minute
	// waitMemory is the number of responses over which a long wait decays by the factor e.
	waitMemory = 100
)

// health follows the responses to one kind of request.
type health struct {
	mutex sync.Mutex
	// longestAnsweredWait is longestWait without the effect of stalls.
	longestWait, longestAnsweredWait time.Duration
	lastResponseTime                 time.Time
	// The failure times are those since the last response. firstFailureTime is zero if there is none.
	firstFailureTime, lastFailureTime time.Time
}

func (h *health) getStallTimeout() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return min(max(minStallTimeout, stallFactor*h.longestWait), maxStallTimeout)
}

// getAnsweredTimeout is the stall timeout that the responses alone imply. It applies to the requests in flight too,
// which may be queued behind those that the server is answering.
func (h *health) getAnsweredTimeout() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return min(stallFactor*h.longestAnsweredWait, maxStallTimeout)
}

// recordStall doubles the timeout that has expired for all requests, so that a server that is merely slow gets to
// answer. One that has answered others meanwhile is not slow, and a longer timeout would only prolong its stalls.
func (h *health) recordStall(timeout time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Since(h.lastResponseTime) >= timeout {
		h.longestWait = max(h.longestWait, 2*timeout/stallFactor)
	}
}

// recordResponse records a success or a permanent error.
func (h *health) recordResponse(longestWait time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.longestWait = max(longestWait, h.longestWait-h.longestWait/waitMemory)
	h.longestAnsweredWait = max(longestWait, h.longestAnsweredWait-h.longestAnsweredWait/waitMemory)
	h.firstFailureTime, h.lastResponseTime = time.Time{}, time.Now()
}

// recordFailure records a transient error, and reports whether all requests have failed for outageTimeout.
// Queued requests then fail after one attempt each, instead of each waiting out its own retries.
func (h *health) recordFailure() (isOutage bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	if h.firstFailureTime.IsZero() || now.Sub(h.lastFailureTime) > outageTimeout {
		h.firstFailureTime = now
	}
	h.lastFailureTime = now
	return now.Sub(h.firstFailureTime) > outageTimeout
}
