package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// mountPollInterval is also how long a submit waits for a probe, so that a hung mount delays no reply for longer.
const mountPollInterval = time.Second

// probeMount ends the term with errClaimLost if the work store is a directory that has been mounted, unmounted or
// replaced since the term read it. It makes no request to a bucket.
func (l *leader) probeMount(ctx context.Context) error {
	if _, isDirectory := storeurl.GetDirectory(l.config.Machine.WorkStoreURL); !isDirectory {
		return nil
	}
	err := l.claim.probeClaim(ctx)
	if errors.Is(err, errClaimLost) {
		l.cancel(err)
	}
	return err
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
		_ = l.probeMount(l.ctx) // The spend marks report a work store that fails.
		close(done)
	}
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
