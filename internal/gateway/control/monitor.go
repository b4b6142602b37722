package control

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// searchDelay is five of the leader's heartbeat intervals.
const searchDelay = 2 * time.Second

var errStreamSuperseded = fmt.Errorf("no directive received for %v, and a leader answers elsewhere", searchDelay)

// A monitor ends a silent stream only once a new connection has reached a leader. Overload at either end delays
// a handshake more than a directive, so the stream carries reports meanwhile. See journal/overload.md.
type monitor struct {
	// clients belong to the monitor until stop returns.
	clients                 []*client
	leader                  *stream
	arrivals, probeRequests chan struct{}
	stop                    func()
}

func startMonitor(clients []*client, leader *stream) *monitor {
	m := &monitor{
		clients: clients, leader: leader, arrivals: make(chan struct{}, 1), probeRequests: make(chan struct{}, 1),
	}
	ctx, cancel := context.WithCancel(leader.ctx)
	var worker sync.WaitGroup
	worker.Go(func() { m.watchStream(ctx) })
	m.stop = func() {
		cancel()
		worker.Wait()
	}
	return m
}

// recordDirective does not block.
func (m *monitor) recordDirective(directive *wire.Directive) {
	queueRequest(m.arrivals)
	if directive.GetProbeFollowers() {
		queueRequest(m.probeRequests)
	}
}

func (m *monitor) watchStream(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-m.arrivals:
		case <-m.probeRequests:
			m.probeFollowers(ctx)
		case <-time.After(searchDelay):
			if m.reachLeaderBeforeDirective(ctx) {
				m.leader.cancel(errStreamSuperseded)
				return
			}
		}
	}
}

// reachLeaderBeforeDirective polls all coordinators until one leads, a directive arrives or ctx ends.
func (m *monitor) reachLeaderBeforeDirective(ctx context.Context) bool {
	ctx, endSearch := context.WithCancel(ctx)
	defer endSearch()
	var hasReachedLeader atomic.Bool
	var calls sync.WaitGroup
	for _, coordinator := range m.clients {
		calls.Go(func() {
			for delays := newAttachBackoff(); coordinator.awaitLeadership(ctx) != nil; {
				if concurrent.Sleep(ctx, delays.NextBackOff()) != nil {
					return
				}
			}
			hasReachedLeader.Store(true)
			endSearch()
		})
	}
	defer calls.Wait()
	select {
	case <-m.arrivals:
		endSearch()
		return false
	case <-ctx.Done():
		return hasReachedLeader.Load()
	}
}

// probeFollowers calls each other coordinator once, which tells the leader that it was reached.
func (m *monitor) probeFollowers(ctx context.Context) {
	var calls sync.WaitGroup
	for _, coordinator := range m.clients {
		if coordinator != m.leader.client {
			calls.Go(func() { _ = coordinator.awaitLeadership(ctx) }) // A follower answers with an error.
		}
	}
	calls.Wait()
}
