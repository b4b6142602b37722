package overlay

import (
	"container/list"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// A payload is one copy of a chunk in memory. It starts in its producer's account, which is
// receive credit or the source's load memory. A received payload may move to the payloadCache.
type payload struct {
	buffer *buffer.Buffer
	size   units.Bytes
	// releaseAccount returns the memory to the producer. It is nil once the cache holds the payload.
	releaseAccount func()
	// reportFinished, if set, is called when the last user ends.
	reportFinished func()
	isCacheable    bool
	// mayExceedCache is true for a piece that must return its credit although the cache is full.
	mayExceedCache bool
	// userCount counts the branches, handlers and deliveries that use the buffer.
	userCount int
	// holdCount counts the users that exert backpressure, and so keep the payload in its
	// producer's account: branches without credit, and handlers.
	holdCount int
	// record is the record that retains the payload for resending, if any.
	record *chunkRecord
	// hasFailedBranch means that a resend is likely, so the payload is evicted last.
	hasFailedBranch bool
	evictionEntry   *list.Element
}

// A payloadCache bounds the received payloads that hold no receive credit: those being written
// to a next hop or assembled, and those retained for resending. Only the latter can be evicted.
type payloadCache struct {
	capacity  units.Bytes
	usedBytes units.Bytes
	// evictionQueue is evicted from the back, newest first. When chunks outlive the capacity,
	// evicting the oldest would discard every chunk before its loss could be detected.
	evictionQueue list.List
}

// updatePayload moves p to the account that its state calls for, and frees it when nothing
// needs it. It must be called after each change to p.
func (c *payloadCache) updatePayload(p *payload) {
	if p.evictionEntry != nil {
		c.evictionQueue.Remove(p.evictionEntry)
		p.evictionEntry = nil
	}
	if p.userCount == 0 && p.reportFinished != nil {
		p.reportFinished()
	}
	isNeeded := p.userCount > 0 || p.record != nil
	if isNeeded && p.isCacheable && p.releaseAccount != nil && p.holdCount == 0 {
		c.admitPayload(p)
	}
	switch {
	case p.userCount > 0:
	case p.record == nil || p.releaseAccount != nil:
		c.freePayload(p)
	case p.hasFailedBranch:
		p.evictionEntry = c.evictionQueue.PushFront(p)
	default:
		p.evictionEntry = c.evictionQueue.PushBack(p)
	}
}

// admitPayload moves p from its producer's account to the cache, if eviction can free enough memory.
func (c *payloadCache) admitPayload(p *payload) {
	for c.usedBytes+p.size > c.capacity {
		entry := c.evictionQueue.Back()
		if entry == nil && p.mayExceedCache {
			break
		} else if entry == nil {
			return
		}
		c.freePayload(c.evictionQueue.Remove(entry).(*payload))
	}
	c.usedBytes += p.size
	p.releaseAccount()
	p.releaseAccount = nil
}

func (c *payloadCache) freePayload(p *payload) {
	if p.record != nil {
		p.record.retained = nil
		p.record = nil
	}
	p.buffer.Release()
	if p.releaseAccount != nil {
		p.releaseAccount()
	} else {
		c.usedBytes -= p.size
	}
}

// removeUser ends one use of p.
func (c *payloadCache) removeUser(p *payload) {
	p.userCount--
	c.updatePayload(p)
}

// dropRetention ends the retention of record's payload, if it has one.
func (c *payloadCache) dropRetention(record *chunkRecord) {
	if p := record.retained; p != nil {
		record.retained = nil
		p.record = nil
		c.updatePayload(p)
	}
}
