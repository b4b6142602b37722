package transport

// A node keeps sessions only with its neighbors, the peers that share a slot with it. It dials another peer when a
// chunk or a message needs that, and closes the session once it is idle.

import (
	"errors"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// sessionIdleTimeout is how long a session with a peer other than a neighbor lasts without a chunk or a message.
const sessionIdleTimeout = 5 * time.Second

var errIdle = errors.New("the peer is no neighbor, and the session is idle")

func (p *peer) isNeighbor() bool { return p.slots.Overlaps(p.egress.ownSlots) }

// isEligible reports whether the chunk of request may be bound to p.
func (p *peer) isEligible(request *chunkRequest) bool {
	if request.targetID != "" {
		return p.id == request.targetID && !p.isSuspected
	}
	return !p.isDraining && p.slots.Overlaps((wire.AllSlots &^ request.excludedSlots).Restrict(p.egress.ownSlots))
}

// connectEligiblePeers dials the data connections on which request could be sent.
func (l *link) connectEligiblePeers(request *chunkRequest) {
	for _, p := range l.peers {
		if !p.needsDataConnections && p.isEligible(request) {
			p.needsDataConnections = true
			p.connect()
		}
	}
}

func (l *link) countEligiblePeers(request *chunkRequest) (count int) {
	for _, p := range l.peers {
		if p.isEligible(request) {
			count++
		}
	}
	return count
}

func (p *peer) hasQueuedChunk() bool {
	for _, queue := range p.link.lanes {
		if slices.ContainsFunc(queue.requests, p.isEligible) {
			return true
		}
	}
	return false
}

// closeIfIdle is called at every tick.
func (p *peer) closeIfIdle() {
	if p.link == nil || p.isNeighbor() || len(p.inlineMessages)+len(p.largeMessages) > 0 ||
		p.outbound != nil && len(p.outbound.transfers) > 0 {
		p.idleTime = 0
		return
	}
	if p.idleTime += tickInterval; p.idleTime < sessionIdleTimeout {
		return
	}
	p.idleTime = 0
	if p.hasQueuedChunk() {
		return
	}
	p.needsSession = false
	p.needsDataConnections = false
	if p.outbound != nil {
		p.outbound.end(errIdle)
	}
	// Nothing tests the peer any more, so the next chunk or message for it must.
	p.isFailing = p.isSilent
}
