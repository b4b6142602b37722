package overlay

import (
	"context"
	"fmt"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A membership is this gateway's identity, its current view, and the gateways that earlier views had.
type membership struct {
	*executor
	ownKey    gatewayKey
	ownRegion string

	view              *view
	viewChanged       concurrent.Signal
	hasDeparted       map[gatewayKey]bool
	lastDepartureTime time.Time
	slotHistory       slotHistory
}

// setView returns the gateways that have left.
func (m *membership) setView(v *view, now time.Time) (departedKeys []gatewayKey) {
	for key := range v.peers {
		delete(m.hasDeparted, key)
	}
	for key := range m.view.peers {
		if v.peers[key] == nil && key != m.ownKey {
			m.hasDeparted[key] = true
			m.lastDepartureTime = now
			departedKeys = append(departedKeys, key)
		}
	}
	m.slotHistory.recordChanges(m.view, v, now)
	m.view = v
	m.viewChanged.NotifyAll()
	return departedKeys
}

// getOwnPeer returns nil, which has all slots, until a topology lists this gateway.
func (m *membership) getOwnPeer() *wire.Peer { return m.view.peers[m.ownKey] }

// getRegion returns "" for an unknown gateway.
func (m *membership) getRegion(key gatewayKey) string {
	if key == m.ownKey {
		return m.ownRegion
	}
	return m.view.peers[key].GetRegion()
}

// waitForView returns the first view for which isReady, called with the mutex held, is true.
func (m *membership) waitForView(ctx context.Context, isReady func() bool) (*view, error) {
	for {
		m.mutex.Lock()
		v := m.view
		viewChanged := m.viewChanged.WatchChange()
		ready := isReady()
		m.mutex.Unlock()
		if ready {
			return v, nil
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-viewChanged:
		}
	}
}

// waitForPeer returns the first view that has key, or nil if that gateway has departed or ctx ends.
func (m *membership) waitForPeer(ctx context.Context, key gatewayKey) *view {
	v, err := m.waitForView(ctx, func() bool { return m.view.peers[key] != nil || m.hasDeparted[key] })
	if err != nil || v.peers[key] == nil {
		return nil
	}
	return v
}

// waitForOrigin gives the topology that introduces a source gateway topologySkew to arrive.
func (m *membership) waitForOrigin(origin gatewayKey) {
	ctx, cancel := context.WithTimeout(m.ctx, topologySkew)
	defer cancel()
	m.waitForPeer(ctx, origin)
}

// runHandler calls handler for a request of origin, once a topology has confirmed that the destination is in this
// region.
func runHandler[Payload any](
	m *membership, handler func(context.Context, int, Payload) ([]byte, error), origin gatewayKey, destinationIndex int,
	data Payload,
) ([]byte, error) {
	v, err := m.waitForView(m.ctx, func() bool { return m.view.topology != nil })
	if err != nil {
		return nil, err
	}
	if v.peers[origin] == nil {
		m.waitForOrigin(origin) // The handler would take its fencing token for a revoked one.
	}
	if handler == nil || v.getDestinationRegion(destinationIndex) != m.ownRegion {
		return nil, fmt.Errorf("destination index %d is not served in region %s", destinationIndex, m.ownRegion)
	}
	reply, err := handler(m.ctx, destinationIndex, data)
	if err != nil {
		return nil, err
	}
	return reply, checkMessageSize("reply", reply)
}
