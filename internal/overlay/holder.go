package overlay

import (
	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// handleHoldingQuery reports what this gateway has of the queried chunks.
func (n *Node) handleHoldingQuery(sender gatewayKey, query *hopcopyv1.HoldingQuery) {
	n.returnRelays[sender] = query.GetReturnRelays()
	o := n.ensureOrigin(sender)
	report := &hopcopyv1.HoldingReport{Sequence: query.GetSequence()}
	for chunkID, missingMask := range query.GetMissingMasks() {
		holding := &hopcopyv1.ChunkHolding{ChunkId: chunkID}
		if record := o.chunks.records[chunkID]; record != nil {
			holding.PendingMask = record.handlingMask
			for _, b := range record.branches {
				holding.PendingMask |= b.mask
			}
			holding.AcknowledgedMask = record.acknowledgedMask
			holding.Retained = record.retained != nil
			holding.Generation = record.generation
			n.repeatAcknowledgements(o, record, missingMask)
		}
		report.Holdings = append(report.Holdings, holding)
	}
	n.sendMessage(sender, &hopcopyv1.OverlayMessage{Body: &hopcopyv1.OverlayMessage_HoldingReport{HoldingReport: report}})
}

// handleResendOrder distributes a retained chunk again, or reports that it was evicted.
func (n *Node) handleResendOrder(order *hopcopyv1.ResendOrder) {
	h, err := decodeHeader(order.GetHeader())
	if err != nil {
		return
	}
	o := n.ensureOrigin(h.origin)
	record := o.chunks.records[h.chunkID]
	if record == nil || record.generation != order.GetGeneration() {
		return
	}
	p := record.retained
	if p == nil {
		n.reportSendFailure(o, h.chunkID)
		return
	}
	p.hasFailedBranch = false
	n.distributeChunk(h, p, nil)
	n.cache.updatePayload(p)
}

func (n *Node) reportSendFailure(o *origin, chunkID uint64) {
	n.queueResult(o, &hopcopyv1.ChunkResult{ChunkId: chunkID, Outcome: hopcopyv1.ChunkOutcome_CHUNK_OUTCOME_SEND_FAILED})
}
