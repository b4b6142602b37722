package overlay

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/dataplane/transport"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// messageTimeout, plus the estimated transfer time, bounds the wait for a next hop.
	messageTimeout = 30 * time.Second
	// minMessageBytesPerSecond is a pessimistic rate for one connection. It delays the
	// retransmission of a large message that may still be in transit.
	minMessageBytesPerSecond = 100_000
)

func estimateTransferTime(size int) time.Duration {
	return time.Duration(size) * time.Second / minMessageBytesPerSecond
}

func checkMessageSize(name string, data []byte) error {
	if len(data) > int(MaxMessageBytes) {
		return fmt.Errorf("%s has %d bytes, expected at most %d", name, len(data), MaxMessageBytes)
	}
	return nil
}

// A messenger carries messages between a source gateway and any other, through relays where the topology says so.
type messenger struct {
	*executor
	members       *membership
	transport     *transport.Node
	logger        *slog.Logger
	signer        signer
	handleMessage func(*wire.OverlayMessage)
	// returnRelays overrides the message path to a source gateway; see StatusQuery.
	returnRelays map[gatewayKey]*wire.RegionPath
}

func newMessenger(config Config, members *membership, handleMessage func(*wire.OverlayMessage)) *messenger {
	return &messenger{
		executor:      members.executor,
		members:       members,
		logger:        config.Logger,
		signer:        newSigner(config.JobKey),
		handleMessage: handleMessage,
		returnRelays:  map[gatewayKey]*wire.RegionPath{},
	}
}

func (m *messenger) setReturnPath(target gatewayKey, relays *wire.RegionPath) {
	m.returnRelays[target] = relays
}

func (m *messenger) forgetReturnPaths() { clear(m.returnRelays) }

// sendMessage sends message to target asynchronously, with no guarantee of delivery.
func (m *messenger) sendMessage(target gatewayKey, message *wire.OverlayMessage) {
	m.sendMessageVia(target, m.returnRelays[target], message)
}

// sendMessageVia is sendMessage through the regions of relays, or over the topology's path if relays is nil.
func (m *messenger) sendMessageVia(target gatewayKey, relays *wire.RegionPath, message *wire.OverlayMessage) {
	if m.isClosed() {
		return
	}
	message.Sender = uint64(m.members.ownKey)
	message.Target = uint64(target)
	message.ViaRegions = relays.GetRegions()
	m.workers.Go(func() {
		if target == m.members.ownKey {
			m.withLock(func() { m.handleMessage(message) })
		} else {
			m.runMessageSend(message, true, relays == nil)
		}
	})
}

// runMessageSend passes message to its next hop. It waits for a topology that has the
// target, because a reply can be ready before the topology that introduces the requester.
func (m *messenger) runMessageSend(message *wire.OverlayMessage, isOwn, needsPath bool) {
	ctx, cancel := context.WithTimeout(m.ctx, messageTimeout+estimateTransferTime(proto.Size(message)))
	defer cancel()
	target := gatewayKey(message.GetTarget())
	v := m.members.waitForPeer(ctx, target)
	if v == nil {
		return
	}
	if isOwn && !v.isRelayRegion(v.peers[target].GetRegion()) {
		message.Tag = m.signer.computeTag(message)
	}
	if needsPath {
		message.ViaRegions = v.listMessageRelays(m.members.ownRegion, v.peers[target].GetRegion())
	}
	nextHop := m.popNextHop(v, message)
	if isOwn && nextHop == v.peers[target] {
		message.Sender = 0
		message.Target = 0
	}
	data, err := proto.Marshal(message)
	if err == nil {
		err = m.transport.SendMessage(ctx, nextHop.GetId(), data)
	}
	if err != nil {
		m.logger.Debug("overlay message dropped", "next_hop", nextHop.GetId(), "error", err)
	}
}

// popNextHop removes the next region with a suitable peer from the path of message, and returns that peer.
// It needs no mutex.
func (m *messenger) popNextHop(v *view, message *wire.OverlayMessage) *wire.Peer {
	for len(message.ViaRegions) > 0 {
		region := message.ViaRegions[0]
		message.ViaRegions = message.ViaRegions[1:]
		if forwarder := m.selectForwarder(v, region, message); forwarder != nil {
			return forwarder
		}
	}
	return v.peers[gatewayKey(message.GetTarget())]
}

// selectForwarder returns a reachable peer of region that knows both ends of message, or nil. It prefers a neighbor of
// both, which needs no new session. The choice is random, so that a retransmission is likely to avoid a frozen gateway.
func (m *messenger) selectForwarder(v *view, region string, message *wire.OverlayMessage) *wire.Peer {
	sender := v.peers[gatewayKey(message.GetSender())]
	target := v.peers[gatewayKey(message.GetTarget())]
	ownSlots := v.peers[m.members.ownKey].GetSlots()
	sharedSlots := sender.GetRecentSlots() & target.GetRecentSlots()
	for _, slots := range []wire.SlotMask{
		sender.GetSlots() & target.GetSlots() & ownSlots, sharedSlots & ownSlots, sharedSlots,
	} {
		keys := slices.DeleteFunc(v.filterPeers(v.peersByRegion[region], slots), func(key gatewayKey) bool {
			return !m.transport.IsReachable(v.peers[key].GetId())
		})
		if len(keys) > 0 {
			return v.peers[keys[rand.IntN(len(keys))]]
		}
	}
	return nil
}

func (m *messenger) receiveMessage(fromID string, data []byte) {
	message := &wire.OverlayMessage{}
	if err := proto.Unmarshal(data, message); err != nil {
		m.logger.Warn("malformed overlay message dropped", "peer", fromID, "error", err)
		return
	}
	if message.GetSender() == 0 {
		message.Sender = uint64(computeGatewayKey(fromID))
		message.Target = uint64(m.members.ownKey)
	}
	isTarget := gatewayKey(message.GetTarget()) == m.members.ownKey
	isAuthentic := isTarget && m.signer.isAuthentic(message)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case m.isClosed():
	case !isTarget:
		m.workers.Go(func() { m.runMessageSend(message, false, false) })
	case isAuthentic || m.mayComeFromRelay(message):
		m.handleMessage(message)
	}
}

// mayComeFromRelay reports whether message names a relay as its sender, and says only what a relay can know.
func (m *messenger) mayComeFromRelay(message *wire.OverlayMessage) bool {
	if !m.members.view.isRelayRegion(m.members.getRegion(gatewayKey(message.GetSender()))) {
		return false
	}
	switch body := message.GetBody().(type) {
	case *wire.OverlayMessage_StatusReport, *wire.OverlayMessage_DelayNotice, *wire.OverlayMessage_ReleaseQuery:
		return true
	case *wire.OverlayMessage_ChunkResults:
		return !slices.ContainsFunc(body.ChunkResults.GetResults(), func(result *wire.ChunkResult) bool {
			return result.GetOutcome() != wire.ChunkOutcome_CHUNK_OUTCOME_SEND_FAILED &&
				result.GetOutcome() != wire.ChunkOutcome_CHUNK_OUTCOME_UNDELIVERABLE
		})
	}
	return false
}
