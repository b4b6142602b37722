package overlay

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// A callRecord is what a destination gateway knows about one unsettled call.
type callRecord struct {
	state        wire.OverlayCallState
	result       []byte
	transmission transmission
}

// A callee is a destination gateway's end of the calls. It runs each at most once.
type callee struct {
	*executor
	members      *membership
	messenger    *messenger
	origins      *originTable
	handler      Handler
	runningCount int
}

func (c *callee) isIdle() bool { return c.runningCount == 0 }

// handleCall runs HandleCall, unless the call is a duplicate or its sender has left the topology.
func (c *callee) handleCall(from gatewayKey, call *wire.OverlayCall) {
	if c.members.hasDeparted[from] {
		return
	}
	o := c.origins.ensureOrigin(from)
	o.calls.advanceWatermark(call.GetWatermark())
	record := o.calls.ensureRecord(call.GetCallId())
	if record == nil || record.state != wire.OverlayCallState_OVERLAY_CALL_STATE_UNKNOWN {
		return
	}
	record.state = wire.OverlayCallState_OVERLAY_CALL_STATE_RUNNING
	c.runningCount++
	c.workers.Go(func() {
		reply, err := runHandler(c.members, c.handler, from, int(call.GetDestinationIndex()), call.GetRequest())
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.runningCount--
		record.state = wire.OverlayCallState_OVERLAY_CALL_STATE_SUCCEEDED
		record.result = reply
		if err != nil {
			record.state = wire.OverlayCallState_OVERLAY_CALL_STATE_FAILED
			record.result = []byte(err.Error())
		}
		c.sendCallStatus(from, call.GetCallId())
	})
}

// sendCallStatus sends a call's state, and its result unless a copy may still be in transit.
func (c *callee) sendCallStatus(target gatewayKey, callID uint64) {
	now := time.Now()
	status := &wire.OverlayCallStatus{CallId: callID}
	if record := c.origins.ensureOrigin(target).calls.records[callID]; record != nil {
		status.State = wire.OverlayCallState_OVERLAY_CALL_STATE_RUNNING
		isInTransit := record.transmission.mayBeInTransit(c.members.lastDepartureTime, now)
		if record.state != status.State && !isInTransit {
			status.State = record.state
			status.Result = record.result
			record.transmission.recordSend(len(record.result), now)
		}
	}
	c.messenger.sendMessage(target, &wire.OverlayMessage{Body: &wire.OverlayMessage_CallStatus{CallStatus: status}})
}
