package transport

import (
	"errors"
	"slices"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/wire"
)

var errDeparted = errors.New("peer left the topology")

// A peerTable holds every gateway that a topology has listed, or that has connected.
type peerTable struct {
	*components
	ownID, ownRegion string
	byID             map[string]*peer
}

func (t *peerTable) ensurePeer(id string) *peer {
	if t.byID[id] == nil {
		t.byID[id] = &peer{
			components: t.components,
			id:         id,
			redialBackoff: backoff.ExponentialBackOff{
				InitialInterval: minRedialDelay, Multiplier: 2, MaxInterval: maxRedialDelay,
			},
			inlineQuota: semaphore.NewWeighted(maxQueuedMessageBytes),
			largeQuota:  semaphore.NewWeighted(maxQueuedMessageBytes),
		}
	}
	return t.byID[id]
}

// updatePeers assigns the listed peers to their links, and disconnects the others that have one.
func (t *peerTable) updatePeers(listed []*wire.Peer) {
	for _, l := range t.egress.links {
		l.peers = nil
	}
	isListed := make(map[*peer]bool, len(listed))
	// ownIndex is the position of this gateway among the siblingCount gateways of its region.
	ownIndex := 0
	siblingCount := 0
	for _, entry := range listed {
		if entry.GetRegion() == t.ownRegion {
			siblingCount++
		}
		if entry.GetId() == t.ownID {
			ownIndex = max(siblingCount-1, 0)
			t.egress.ownSlots = entry.GetSlots()
			continue
		}
		p := t.ensurePeer(entry.GetId())
		// A peer that is listed again was missing from an incomplete view, such as a new leader's.
		p.hasDeparted = false
		isListed[p] = true
		p.address = entry.GetAddress()
		p.slots = entry.GetSlots()
		p.isDraining = !entry.IsActive()
		p.isSuspected = entry.GetSuspected()
		p.link = t.egress.ensureLink(entry.GetRegion())
		if p.inbound != nil {
			p.inbound.attributeTraffic()
		}
		p.link.peers = append(p.link.peers, p)
	}
	// Senders start their round robin at different peers, so that no peer is idle while another gets a burst.
	for _, l := range t.egress.links {
		offset := ownIndex * len(l.peers) / max(siblingCount, 1)
		l.peers = slices.Concat(l.peers[offset:], l.peers[:offset])
	}
	for _, p := range t.byID {
		if p.link != nil && !isListed[p] {
			p.disconnect(errDeparted)
		}
	}
}
