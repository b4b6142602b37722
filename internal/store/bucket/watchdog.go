package bucket

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"
)

var errStalled = errors.New("the server sent and accepted no byte")

// A watchdog cancels an attempt that has waited for the server for timeout, or for the longer one that health implies
// by then. It also abandons one that is hedged.
type watchdog struct {
	health *health
	cancel context.CancelCauseFunc

	mutex   sync.Mutex
	timeout time.Duration
	timer   *time.Timer
	// waitStartTime is zero between waits.
	waitStartTime time.Time
	longestWait   time.Duration
	// hedgeTimeout is zero unless the attempt may still be hedged.
	hedgeTimeout time.Duration
	hedges       *hedgePolicy
}

// allowHedge applies to each wait until endRequest.
func (w *watchdog) allowHedge(policy *hedgePolicy, hedgeCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.hedges, w.hedgeTimeout = policy, policy.getTimeout(hedgeCount)
}

// endRequest ends the wait for the response's headers.
func (w *watchdog) endRequest() {
	w.endWait()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.hedgeTimeout = 0
}

// limitDelay returns the delay of the next checkTimeout.
func (w *watchdog) limitDelay(delay time.Duration) time.Duration {
	return min(delay, cmp.Or(w.hedgeTimeout, delay))
}

func (w *watchdog) startWait() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.waitStartTime = time.Now()
	if w.timer == nil {
		w.timer = time.AfterFunc(w.limitDelay(w.timeout), w.checkTimeout)
	} else {
		w.timer.Reset(w.limitDelay(w.timeout))
	}
}

func (w *watchdog) checkTimeout() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.waitStartTime.IsZero() {
		return
	}
	w.timeout = max(w.timeout, w.health.getAnsweredTimeout())
	switch wait := time.Since(w.waitStartTime); {
	case wait >= w.timeout:
		w.cancel(errStalled)
	case w.hedgeTimeout > 0 && wait >= w.hedgeTimeout && w.hedges.admitHedge(w.hedgeTimeout):
		w.cancel(ErrHedged)
	default:
		w.timer.Reset(w.limitDelay(w.timeout - wait))
	}
}

func (w *watchdog) getTimeout() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.timeout
}

func (w *watchdog) endWait() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.waitStartTime.IsZero() {
		w.timer.Stop()
		w.longestWait = max(w.longestWait, time.Since(w.waitStartTime))
		w.waitStartTime = time.Time{}
	}
}

func (w *watchdog) getLongestWait() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.longestWait
}
