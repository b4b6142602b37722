package pool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/dataplane/meter"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var errStopRequested = errors.New("a coordinator released the gateway")

// A slot runs at most one gateway, and kills it at its lease deadline. It serializes the commands of all coordinators.
type slot struct {
	config  HostConfig
	process sync.WaitGroup

	mutex     sync.Mutex
	changed   concurrent.Signal
	isClosed  bool
	gatewayID string
	// The remaining fields are valid while isRunning is set.
	isRunning     bool
	kill          context.CancelCauseFunc
	leaseDeadline time.Time
	leaseTimer    *time.Timer
}

func newSlot(config HostConfig) *slot { return &slot{config: config} }

func (s *slot) applyChange(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	s.changed.NotifyAll()
}

// watchState returns the state, and a channel that is closed at its next change.
func (s *slot) watchState() (*wire.HostState, <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return &wire.HostState{GatewayId: s.gatewayID, Running: s.isRunning}, s.changed.WatchChange()
}

// startGateway returns an error only if it starts nothing.
func (s *slot) startGateway(launch *wire.Launch) (err error) {
	s.applyChange(func() {
		deadline := time.Unix(0, launch.GetLeaseDeadlineUnixNanos())
		switch {
		case launch.GetGatewayId() == s.gatewayID:
		case s.isClosed:
			err = errors.New("the host is stopping")
		case s.isRunning:
			err = fmt.Errorf("the host runs gateway %s", s.gatewayID)
		case time.Until(deadline) <= 0:
			err = fmt.Errorf("the lease ended %v ago by this host's clock", time.Since(deadline))
		default:
			ctx, kill := context.WithCancelCause(context.Background())
			s.gatewayID = launch.GetGatewayId()
			s.isRunning = true
			s.kill = kill
			s.leaseDeadline = deadline
			s.leaseTimer = time.AfterFunc(time.Until(deadline), func() { kill(meter.ErrLeaseExpired) })
			s.process.Go(func() { s.runGateway(ctx, launch) })
		}
	})
	return err
}

func (s *slot) runGateway(ctx context.Context, launch *wire.Launch) {
	logger := s.config.Logger.With("gateway", launch.GetGatewayId(), "job", launch.GetJobId())
	logger.Info("gateway started")
	err := s.config.RunGateway(ctx, launch)
	logger.Info("gateway exited", "cause", cmp.Or(context.Cause(ctx), err))
	s.applyChange(func() {
		s.isRunning = false
		s.leaseTimer.Stop()
		s.kill(nil)
	})
}

// extendLease ignores an earlier deadline, which a deposed leader may send.
func (s *slot) extendLease(gatewayID string, deadline time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isRunning && s.gatewayID == gatewayID && deadline.After(s.leaseDeadline) {
		s.leaseDeadline = deadline
		s.leaseTimer.Reset(time.Until(deadline))
	}
}

func (s *slot) stopGateway(gatewayID string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isRunning && s.gatewayID == gatewayID {
		s.kill(errStopRequested)
	}
}

// closeAndWait refuses further launches, and waits for the gateway to exit.
func (s *slot) closeAndWait() {
	s.applyChange(func() { s.isClosed = true })
	s.process.Wait()
}
