package transport

import (
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/hopcopy/hopcopy/internal/wire"
	"golang.org/x/sync/semaphore"
)

const (
	minRedialDelay = tickInterval / 2
	maxRedialDelay = time.Second
)

// A peer is another gateway of the job.
type peer struct {
	*components
	id string
	// link is nil until a topology lists the peer.
	link    *link
	address string
	slots   wire.SlotMask
	// idleTime is how long a peer other than a neighbor has had nothing to be sent.
	idleTime time.Duration
	// isDraining is true if the topology allows no new chunks to the peer.
	isDraining  bool
	isSuspected bool
	hasDeparted bool

	outbound       *outboundSession
	inbound        *inboundSession
	lastOutboundID uint32
	lastInboundID  uint32

	// needsSession and needsDataConnections say what connect maintains.
	needsSession         bool
	needsDataConnections bool
	// isFailing is true from a failed dial or a silence until the peer answers.
	isFailing     bool
	redialBackoff backoff.ExponentialBackOff
	redialTime    time.Time
	isSilent      bool
	probeTime     time.Time

	inlineQuota    *semaphore.Weighted
	largeQuota     *semaphore.Weighted
	inlineMessages [][]byte
	largeMessages  [][]byte
}

func (p *peer) isReachable() bool {
	return !p.hasDeparted && !p.isSilent && (!p.isFailing || p.isConnected())
}

func (p *peer) getEndpoint() endpoint { return endpoint{p.id, p.link.region, p.address} }

func (p *peer) isConnected() bool { return p.selectControl() != nil }

// selectControl returns the control connection that carries inline messages, or nil if none is established.
func (p *peer) selectControl() *control {
	switch {
	case p.outbound != nil && p.outbound.connection != nil:
		return &p.outbound.control
	case p.inbound != nil && p.inbound.connection != nil:
		return &p.inbound.control
	}
	return nil
}

// connect dials the connections that are needed and missing, unless the redial delay is running.
func (p *peer) connect() {
	if p.hasDeparted || p.isSilent || p.address == "" {
		return
	}
	if p.outbound == nil && (p.needsSession || p.needsDataConnections) && !time.Now().Before(p.redialTime) {
		p.outbound = dialSession(p)
	}
	if p.outbound != nil && p.needsDataConnections {
		width := p.link.countConnectionsPerPeer()
		if p.link.plannedRate == 0 {
			width = max(width, p.outbound.stripeWidth) // Unlike chunks, a message is not spread over new peers.
		}
		p.outbound.resizeStripe(width)
	}
}

// scheduleRedial applies exponential backoff after an outbound session ended.
func (p *peer) scheduleRedial(isFailing bool) {
	p.redialTime = time.Now().Add(p.redialBackoff.NextBackOff())
	if !isFailing || p.hasDeparted {
		return
	}
	p.markFailing()
	p.dropMessages(&p.largeMessages)
	if !p.isConnected() {
		p.dropMessages(&p.inlineMessages)
	}
}

func (p *peer) markFailing() {
	p.isFailing = true
	// Only dialing the other neighbors tells a dead peer from an unreachable region.
	for _, other := range p.link.peers {
		other.needsSession = other.needsSession || other.isNeighbor()
	}
}

// disconnect ends both sessions and prevents new ones.
func (p *peer) disconnect(cause error) {
	p.hasDeparted = true
	if p.outbound != nil {
		p.outbound.end(cause)
	}
	if p.inbound != nil {
		p.inbound.end(cause)
	}
	p.dropMessages(&p.inlineMessages)
	p.dropMessages(&p.largeMessages)
}
