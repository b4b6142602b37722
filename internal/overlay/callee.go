package overlay

import (
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// A callRecord is what a destination gateway knows about one unsettled call.
type callRecord struct {
	state        hopcopyv1.OverlayCallState
	result       []byte
	transmission transmission
}

// handleCall runs HandleCall, unless the call is a duplicate or its sender has left the topology.
func (n *Node) handleCall(sender gatewayKey, call *hopcopyv1.OverlayCall) {
	if n.departedPeers[sender] {
		return
	}
	o := n.ensureOrigin(sender)
	o.calls.advanceWatermark(call.GetWatermark())
	record := o.calls.ensureRecord(call.GetCallId())
	if record == nil || record.state != hopcopyv1.OverlayCallState_OVERLAY_CALL_STATE_UNKNOWN {
		return
	}
	record.state = hopcopyv1.OverlayCallState_OVERLAY_CALL_STATE_RUNNING
	n.activeCount++
	n.workers.Go(func() {
		reply, err := n.runHandler(n.config.HandleCall, int(call.GetDestinationIndex()), call.GetRequest())
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.activeCount--
		record.state, record.result = hopcopyv1.OverlayCallState_OVERLAY_CALL_STATE_SUCCEEDED, reply
		if err != nil {
			record.state, record.result = hopcopyv1.OverlayCallState_OVERLAY_CALL_STATE_FAILED, []byte(err.Error())
		}
		n.sendCallStatus(sender, call.GetCallId())
	})
}

// sendCallStatus sends a call's state, and its result unless a copy may still be in transit.
func (n *Node) sendCallStatus(caller gatewayKey, callID uint64) {
	now := time.Now()
	status := &hopcopyv1.OverlayCallStatus{CallId: callID}
	if record := n.ensureOrigin(caller).calls.records[callID]; record != nil {
		status.State = hopcopyv1.OverlayCallState_OVERLAY_CALL_STATE_RUNNING
		if record.state != status.State && !n.mayBeInTransit(record.transmission, len(record.result), now) {
			status.State, status.Result = record.state, record.result
			record.transmission.recordSend(now)
		}
	}
	n.sendMessage(caller, &hopcopyv1.OverlayMessage{Body: &hopcopyv1.OverlayMessage_CallStatus{CallStatus: status}})
}
