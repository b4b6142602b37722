package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// mountPollInterval is also how long a command waits for a probe, so that a hung mount delays no reply for longer.
const mountPollInterval = time.Second

func (l *leader) hasDirectoryWorkStore() bool {
	_, isDirectory := storeurl.GetDirectory(l.config.Machine.WorkStoreURL)
	return isDirectory
}

// probeMount ends the term if the work store is a directory that has been mounted since the term read it.
func (l *leader) probeMount() {
	if !l.hasDirectoryWorkStore() {
		return // The requests to a bucket would be billed outside every cap.
	}
	// The spend marks report other errors.
	if err := l.claim.checkOtherClaims(l.ctx); errors.Is(err, errClaimLost) {
		l.cancel(err)
	}
}

// watchMount probes the work store at each interval, and for each call of waitForMountProbe.
func (l *leader) watchMount() {
	for {
		done := make(chan struct{})
		select {
		case <-l.ctx.Done():
			return
		case done = <-l.probeRequests:
		case <-time.After(mountPollInterval):
		}
		l.probeMount()
		close(done)
	}
}

// checkMount precedes a command whose effect depends on the marks. A work store that has just been mounted may hold the
// job that a submit continues, or the mark without which a resume or a cancel forfeits the cap.
func (c *Coordinator) checkMount() error {
	if l := c.leader.Load(); l != nil {
		return l.waitForMountProbe()
	}
	return nil
}

// waitForMountProbe fails if a probe that starts now ends the term.
func (l *leader) waitForMountProbe() error {
	ctx, cancel := context.WithTimeout(l.ctx, mountPollInterval)
	defer cancel()
	done := make(chan struct{})
	select {
	case l.probeRequests <- done:
	case <-ctx.Done():
	}
	select {
	case <-done:
	case <-ctx.Done():
	}
	if l.ctx.Err() != nil {
		return newNotLeaderError()
	}
	return nil
}
