package overlay

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	minProbeInterval = 500 * time.Millisecond
	maxProbeInterval = 2 * time.Second
	// calleeTimeout, plus the request's transfer time, is the silence after which a call moves
	// to another gateway.
	calleeTimeout = 8 * time.Second
	// maxRetransmissionDelay bounds the backoff between copies of a request or a result.
	maxRetransmissionDelay = 5 * time.Minute
)

// A transmission records when a call's request or result was sent, to space its copies.
type transmission struct {
	sendTime time.Time
	// transferTime is the last value of transferBackoff.
	transferTime    time.Duration
	transferBackoff backoff.ExponentialBackOff
}

// recordSend records one more copy of a message of size bytes.
func (t *transmission) recordSend(size int, now time.Time) {
	if t.sendTime.IsZero() {
		t.transferBackoff = backoff.ExponentialBackOff{
			InitialInterval: min(estimateTransferTime(size), maxRetransmissionDelay),
			Multiplier:      2,
			MaxInterval:     maxRetransmissionDelay,
		}
	}
	t.sendTime = now
	t.transferTime = t.transferBackoff.NextBackOff()
}

// mayBeInTransit reports whether the last copy of the message can still arrive.
func (t *transmission) mayBeInTransit(lastDepartureTime, now time.Time) bool {
	return t.sendTime.After(lastDepartureTime) && now.Sub(t.sendTime) < minProbeInterval+t.transferTime
}

// An outgoingCall is the caller's state of one call.
type outgoingCall struct {
	id               uint64
	destinationIndex int
	affinity         uint64
	request          []byte
	result           chan *wire.OverlayCallStatus

	callee       gatewayKey
	transmission transmission
	// statusTime is when the callee last answered, or was last sent the request.
	statusTime time.Time
	probeTime  time.Time
	// silentCallees lists the gateways that the call has moved away from.
	silentCallees []gatewayKey
}

// A caller is the source's end of the calls to destination gateways.
type caller struct {
	*executor
	members   *membership
	messenger *messenger
	calls     openTable[*outgoingCall]
}

func (c *caller) isIdle() bool { return len(c.calls.entries) == 0 }

func (c *caller) forgetPeer(key gatewayKey) { delete(c.calls.readers, key) }

// runCall implements Node.Call.
func (c *caller) runCall(ctx context.Context, call *outgoingCall) ([]byte, error) {
	c.withLock(func() { call.id = c.calls.addEntry(call) })
	defer c.withLock(func() { c.calls.settleEntry(call.id) })
	ticker := time.NewTicker(minProbeInterval / 2)
	defer ticker.Stop()
	for {
		c.mutex.Lock()
		viewChanged := c.members.viewChanged.WatchChange()
		err := c.advanceCall(call, time.Now())
		c.mutex.Unlock()
		if err != nil {
			return nil, err
		}
		select {
		case status := <-call.result:
			if status.GetState() == wire.OverlayCallState_OVERLAY_CALL_STATE_FAILED {
				return nil, &RemoteError{Message: string(status.GetResult())}
			}
			return status.GetResult(), nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-c.ctx.Done():
			return nil, ErrClosed
		case <-viewChanged:
		case <-ticker.C:
		}
	}
}

// advanceCall selects a callee if call has no responsive one, and otherwise probes it when due.
func (c *caller) advanceCall(call *outgoingCall, now time.Time) error {
	if c.members.view.topology == nil {
		return nil
	}
	region := c.members.view.getDestinationRegion(call.destinationIndex)
	if region == "" {
		return fmt.Errorf("destination index %d is out of range", call.destinationIndex)
	}
	peer := c.members.view.peers[call.callee]
	hasCallee := call.callee == c.members.ownKey || peer != nil && !peer.GetSuspected()
	if hasCallee && now.Sub(call.statusTime) > calleeTimeout+estimateTransferTime(len(call.request)) {
		call.silentCallees = append(call.silentCallees, call.callee)
		call.statusTime = now
		hasCallee = false
	}
	if !hasCallee {
		if key, isFound := c.selectCallee(call, region); isFound && key != call.callee {
			call.callee = key
			call.transmission = transmission{}
			c.sendRequest(call, now)
		}
		return nil
	}
	if now.Sub(call.probeTime) >= min(max(now.Sub(call.transmission.sendTime)/4, minProbeInterval), maxProbeInterval) {
		call.probeTime = now
		c.messenger.sendMessage(call.callee, &wire.OverlayMessage{Body: &wire.OverlayMessage_CallProbe{
			CallProbe: &wire.OverlayCallProbe{CallId: call.id},
		}})
	}
	return nil
}

// selectCallee picks an active neighbor in region by rendezvous hashing, avoiding silent ones.
func (c *caller) selectCallee(call *outgoingCall, region string) (key gatewayKey, isFound bool) {
	if region == c.members.ownRegion {
		return c.members.ownKey, true
	}
	v := c.members.view
	active := v.filterPeers(v.activePeersByRegion[region], c.members.getOwnPeer().GetSlots())
	if len(active) == 0 {
		return 0, false
	}
	candidates := slices.DeleteFunc(slices.Clone(active), func(key gatewayKey) bool {
		return slices.Contains(call.silentCallees, key)
	})
	if len(candidates) == 0 {
		candidates = active
		call.silentCallees = nil
	}
	computeScore := func(key gatewayKey) uint64 { return rand.NewPCG(uint64(key), call.affinity).Uint64() }
	return slices.MaxFunc(candidates,
		func(a, b gatewayKey) int { return cmp.Compare(computeScore(a), computeScore(b)) }), true
}

func (c *caller) sendRequest(call *outgoingCall, now time.Time) {
	call.transmission.recordSend(len(call.request), now)
	call.statusTime = now
	call.probeTime = now
	c.messenger.sendMessage(call.callee, &wire.OverlayMessage{Body: &wire.OverlayMessage_Call{
		Call: &wire.OverlayCall{
			CallId:           call.id,
			Watermark:        c.calls.watermark,
			DestinationIndex: uint32(call.destinationIndex),
			Request:          call.request,
		},
	}})
}

func (c *caller) handleCallStatus(from gatewayKey, status *wire.OverlayCallStatus) {
	call := c.calls.entries[status.GetCallId()]
	if call == nil {
		return
	}
	now := time.Now()
	if from == call.callee {
		call.statusTime = now
	}
	switch status.GetState() {
	case wire.OverlayCallState_OVERLAY_CALL_STATE_UNKNOWN:
		if from == call.callee &&
			!call.transmission.mayBeInTransit(c.members.lastDepartureTime, now) {
			c.sendRequest(call, now)
		}
	case wire.OverlayCallState_OVERLAY_CALL_STATE_SUCCEEDED, wire.OverlayCallState_OVERLAY_CALL_STATE_FAILED:
		select {
		case call.result <- status:
		default:
		}
	}
}
