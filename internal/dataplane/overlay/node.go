package overlay

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/hopcopy/hopcopy/internal/dataplane/transport"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maintenanceInterval is the resolution of all timeouts.
const maintenanceInterval = 50 * time.Millisecond

// A Node is one gateway's end of the overlay. Its methods are safe for concurrent use.
type Node struct {
	executor  *executor
	config    Config
	transport *transport.Node
	members   *membership
	messenger *messenger
	origins   *originTable
	relay     *relay
	sender    *sender
	caller    *caller
	callee    *callee
	waitTimes WaitTimes
}

// NewNode starts a node, which owns config.Listener. It has no peers until the first Update.
func NewNode(config Config) (*Node, error) {
	if config.BufferBytes <= 0 {
		return nil, fmt.Errorf("overlay BufferBytes is %d, expected a positive size", config.BufferBytes)
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	// A source gateway receives no chunks, so its deliveries may use all of BufferBytes.
	// Any other gateway divides it between the transport's pool and the payload cache.
	poolBytes := config.BufferBytes / 2
	n := &Node{executor: newExecutor(), config: config}
	n.executor.mutex.Lock()
	defer n.executor.mutex.Unlock()
	n.members = &membership{
		executor:    n.executor,
		ownKey:      computeGatewayKey(config.Credentials.Identity().Name),
		ownRegion:   config.Region,
		view:        newView(nil),
		hasDeparted: map[gatewayKey]bool{},
		slotHistory: slotHistory{},
	}
	n.messenger = newMessenger(config, n.members, n.handleMessage)
	n.origins = &originTable{members: n.members, messenger: n.messenger, origins: map[gatewayKey]*origin{}}
	n.relay = newRelay(config, n.origins, config.BufferBytes-poolBytes)
	n.sender = newSender(n.relay, config.BufferBytes)
	n.caller = &caller{executor: n.executor, members: n.members, messenger: n.messenger}
	n.callee = &callee{
		executor:  n.executor,
		members:   n.members,
		messenger: n.messenger,
		origins:   n.origins,
		handler:   config.HandleCall,
	}
	n.transport = transport.NewNode(transport.Config{
		Credentials:     config.Credentials,
		Region:          config.Region,
		Listener:        config.Listener,
		Dial:            config.Dial,
		Meter:           config.Meter,
		BufferBytes:     poolBytes,
		FullPoolWindows: config.FullPoolWindows,
		TLSPayload:      config.TLSPayload,
		Logger:          config.Logger,
		HandleChunk:     n.relay.receiveChunk,
		HandleMessage:   n.messenger.receiveMessage,
	})
	n.messenger.transport = n.transport
	n.relay.transport = n.transport
	n.executor.workers.Go(n.runMaintenance)
	return n, nil
}

// Update applies a topology, which the caller must not modify afterwards.
func (n *Node) Update(topology *wire.Topology) {
	n.transport.Update(topology)
	n.executor.mutex.Lock()
	defer n.executor.mutex.Unlock()
	now := time.Now()
	previous := n.members.view
	departedKeys := n.members.setView(newView(topology), now)
	n.messenger.forgetReturnPaths()
	for _, key := range departedKeys {
		n.origins.removeOrigin(key)
		n.caller.forgetPeer(key)
	}
	for _, hop := range n.relay.nextHops {
		n.relay.cancelStrandedBranches(hop, now)
	}
	n.sender.applyView(previous, departedKeys, now)
}

// StartDelivery blocks, in FIFO order for each demand, until there is capacity for the chunk in memory and in the
// in-flight limit. It then loads and delivers the chunk asynchronously. The context bounds only
// the wait. If StartDelivery returns an error, no callback of request is called.
func (n *Node) StartDelivery(ctx context.Context, request Delivery) error {
	if request.Mask == 0 || request.Size < 0 {
		return fmt.Errorf("delivery has Mask %#x and Size %d, expected a destination and a non-negative size",
			request.Mask, request.Size)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return n.sender.waitForAdmission(ctx, newDelivery(request))
}

// HasSurplus reports whether so many chunks wait for a route that a slow Load leaves no link idle.
func (n *Node) HasSurplus() (hasSurplus bool) {
	n.executor.withLock(func() { hasSurplus = n.sender.isSurplus(len(n.sender.readyQueue)) })
	return hasSurplus
}

// IsCPUSaturated reports whether goroutines of this process mostly wait for a processor.
func (n *Node) IsCPUSaturated() (isSaturated bool) {
	n.executor.withLock(func() { isSaturated = n.sender.scheduler.isCPUSaturated })
	return isSaturated
}

// Call runs HandleCall at a gateway of a destination and returns its reply. Only source gateways
// may call. Its calls with equal affinity reach the same gateway while that stays an active neighbor.
//
// Call retries through failures until ctx ends. One gateway runs a call at most once, but a call
// moves to another gateway if the first dies or is unresponsive. The caller must not modify
// request afterwards.
func (n *Node) Call(ctx context.Context, destinationIndex int, affinity uint64, request []byte) ([]byte, error) {
	if err := cmp.Or(ctx.Err(), checkMessageSize("request", request)); err != nil {
		return nil, err
	}
	return n.caller.runCall(ctx, &outgoingCall{
		destinationIndex: destinationIndex,
		affinity:         affinity,
		request:          request,
		result:           make(chan *wire.OverlayCallStatus, 1),
	})
}

// PrepareReply dials the connections that a reply of size bytes to a source gateway will need, which saves it two
// round trips.
func (n *Node) PrepareReply(size int) {
	var v *view
	n.executor.withLock(func() { v = n.members.view })
	sourceRegion := v.topology.GetSourceRegion()
	path := append(v.listMessageRelays(n.config.Region, sourceRegion), sourceRegion)
	for _, key := range v.filterPeers(v.peersByRegion[path[0]], v.peers[n.members.ownKey].GetSlots()) {
		n.transport.PrepareMessage(v.peers[key].GetId(), size)
	}
}

// Stats returns the node's counters.
func (n *Node) Stats() Stats {
	transportStats := n.transport.Stats()
	n.executor.mutex.Lock()
	defer n.executor.mutex.Unlock()
	bufferedBytes := transportStats.BufferedBytes + n.relay.cache.usedBytes + n.relay.assembler.completeBytes +
		n.sender.loadedBytes
	return Stats{
		Links:         transportStats.Links,
		BufferedBytes: bufferedBytes,
		RoutedBytes: max(
			n.sender.inFlightBytes-n.sender.loadingBytes-n.sender.readyBytes-n.sender.sumUnroutedPieceBytes(),
			0,
		),
		PendingBytes:   n.relay.sumPendingBytes(),
		ReceivedBytes:  transportStats.ReceivedBytes,
		ResentBytes:    n.sender.resender.resentBytes,
		ResentCost:     n.sender.resender.resentCost,
		WaitTimes:      n.waitTimes,
		FaultyRelayIDs: n.sender.relayFaults.listFaultyIDs(n.sender.members.view),
		Idle: bufferedBytes == 0 && n.relay.isIdle() && n.sender.isIdle() && n.caller.isIdle() &&
			n.callee.isIdle(),
	}
}

// Close ends open deliveries and calls with ErrClosed, cancels the contexts of handlers and of
// Delivery.Load, closes all connections, and waits for every callback to return.
func (n *Node) Close() {
	n.executor.withLock(n.executor.cancel)
	n.transport.Close()
	n.executor.workers.Wait()
	n.executor.withLock(n.origins.removeAll)
}

func (n *Node) runMaintenance() {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for lastTick := time.Now(); ; {
		select {
		case <-n.executor.ctx.Done():
			return
		case <-ticker.C:
		}
		stats := n.transport.Stats()
		lacksMoney := n.config.Meter.Snapshot().Blocked > 0
		n.executor.withLock(func() {
			now := time.Now()
			waitsForStore := n.sender.waitsForLoads() || stats.WithholdsCredit && n.relay.waitsForHandlers()
			n.waitTimes.addTick(now.Sub(lastTick), stats, lacksMoney, waitsForStore, n.sender.isAtInFlightLimit())
			lastTick = now
			n.relay.inspectBranches(stats.Links, now)
			n.sender.handleTick(stats, now)
			n.origins.requestReleases(now)
		})
	}
}

func (n *Node) handleMessage(message *wire.OverlayMessage) {
	from := gatewayKey(message.GetSender())
	switch body := message.GetBody().(type) {
	case *wire.OverlayMessage_ChunkResults:
		n.sender.handleChunkResults(body.ChunkResults)
	case *wire.OverlayMessage_DelayNotice:
		n.sender.handleDelayNotice(from, body.DelayNotice)
	case *wire.OverlayMessage_StatusReport:
		n.sender.handleStatusReport(from, body.StatusReport)
	case *wire.OverlayMessage_StatusQuery:
		n.messenger.setReturnPath(from, body.StatusQuery.GetReturnRelays())
		n.relay.handleStatusQuery(from, body.StatusQuery)
	case *wire.OverlayMessage_ResendOrder:
		n.relay.handleResendOrder(from, body.ResendOrder)
	case *wire.OverlayMessage_CancelOrder:
		n.relay.handleCancelOrder(from, body.CancelOrder)
	case *wire.OverlayMessage_ReleaseQuery:
		n.handleReleaseQuery(from, body.ReleaseQuery)
	case *wire.OverlayMessage_ReleaseNotice:
		n.origins.handleReleaseNotice(from, body.ReleaseNotice)
	case *wire.OverlayMessage_Call:
		n.callee.handleCall(from, body.Call)
	case *wire.OverlayMessage_CallProbe:
		n.callee.sendCallStatus(from, body.CallProbe.GetCallId())
	case *wire.OverlayMessage_CallStatus:
		n.caller.handleCallStatus(from, body.CallStatus)
	}
}

func (n *Node) handleReleaseQuery(from gatewayKey, query *wire.ReleaseQuery) {
	notice := &wire.ReleaseNotice{
		ChunkIds: n.sender.deliveries.encodeNewlySettled(from, query.GetSettledChunkCount()),
		CallIds:  n.caller.calls.encodeNewlySettled(from, query.GetSettledCallCount()),
	}
	if notice.ChunkIds != nil || notice.CallIds != nil {
		n.messenger.sendMessage(from, &wire.OverlayMessage{Body: &wire.OverlayMessage_ReleaseNotice{ReleaseNotice: notice}})
	}
}
