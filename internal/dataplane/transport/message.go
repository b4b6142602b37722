package transport

import (
	"bytes"
	"context"
	"fmt"

	"golang.org/x/sync/semaphore"
)

const (
	// maxQueuedMessageBytes bounds a peer's unsent inline messages, and separately its unconfirmed large ones.
	maxQueuedMessageBytes = 4 * MaxMessageBytes
	// minMessageQuotaBytes is the least that a message counts against that bound.
	minMessageQuotaBytes = 64
)

func computeQuotaBytes(message []byte) int64 { return int64(max(len(message), minMessageQuotaBytes)) }

func (p *peer) selectQuota(message []byte) *semaphore.Weighted {
	if len(message) > maxInlineMessageBytes {
		return p.largeQuota
	}
	return p.inlineQuota
}

func (p *peer) releaseQuota(message []byte) {
	p.selectQuota(message).Release(computeQuotaBytes(message))
}

// SendMessage queues a copy of message for peerID. Delivery is at most once and unordered.
// Messages need no credit. A small one uses a control connection; a large one is striped over
// the data connections ahead of queued chunks. The call blocks only while 64 MiB are queued for the peer.
func (n *Node) SendMessage(ctx context.Context, peerID string, message []byte) error {
	if len(message) > MaxMessageBytes {
		return fmt.Errorf("%w: message of %d bytes, limit %d", ErrTooLarge, len(message), MaxMessageBytes)
	}
	if n.ctx.Err() != nil {
		return ErrClosed
	}
	n.mutex.Lock()
	p := n.peers.byID[peerID]
	n.mutex.Unlock()
	if p == nil {
		return fmt.Errorf("%w: unknown ID %q", ErrUnreachable, peerID)
	}
	if err := p.selectQuota(message).Acquire(ctx, computeQuotaBytes(message)); err != nil {
		return err
	}
	message = bytes.Clone(message)

	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !p.isReachable() {
		p.releaseQuota(message)
		return fmt.Errorf("%w: %s", ErrUnreachable, peerID)
	}
	p.idleTime = 0
	if len(message) > maxInlineMessageBytes {
		p.largeMessages = append(p.largeMessages, message)
		p.needsDataConnections = true
	} else {
		p.inlineMessages = append(p.inlineMessages, message)
	}
	p.flushMessages()
	return nil
}

// PrepareMessage dials the connections that a later message of size bytes to peerID will need.
func (n *Node) PrepareMessage(peerID string, size int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if p := n.peers.byID[peerID]; p != nil && size > maxInlineMessageBytes && n.ctx.Err() == nil {
		p.needsDataConnections = true
		p.connect()
	}
}

// flushMessages hands queued messages to the connections that can carry them, and dials those that are missing.
func (p *peer) flushMessages() {
	if len(p.inlineMessages) > 0 {
		if c := p.selectControl(); c != nil {
			c.wakeWriter.notify()
		} else {
			p.needsSession = true
		}
	}
	p.connect()
	for len(p.largeMessages) > 0 && p.outbound != nil && p.outbound.canStartTransfer() {
		message := popFront(&p.largeMessages)
		p.outbound.startTransfer(&transfer{
			suffix:   message,
			onFinish: func(error) { p.releaseQuota(message) },
		})
		p.egress.advanceTransfers()
	}
}

// appendInlineMessages moves queued messages to batch until it fills a TLS record.
func (p *peer) appendInlineMessages(batch []byte) []byte {
	for len(p.inlineMessages) > 0 && len(batch) < recordBytes-maxInlineMessageBytes {
		message := popFront(&p.inlineMessages)
		batch = append(appendFrame(batch, frameMessage, uint64(len(message))), message...)
		p.releaseQuota(message)
	}
	return batch
}

func (p *peer) dropMessages(queue *[][]byte) {
	for _, message := range *queue {
		p.releaseQuota(message)
	}
	*queue = nil
}

// popFront removes the first element of queue and clears its slot for the garbage collector.
func popFront[T any](queue *[]T) T {
	element := (*queue)[0]
	clear((*queue)[:1])
	*queue = (*queue)[1:]
	return element
}
