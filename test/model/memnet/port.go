package memnet

import (
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// A port is one direction of a host's interface. Its queue has no limit. At the egress, connections take
// turns by writes.
type port struct {
	mutex sync.Mutex
	// rate is zero if it is unlimited.
	rate        units.Gbps
	idleTime    time.Time
	passedBytes units.Bytes
}

// LimitRates sets the rates of the host's interface. It must precede the host's first connection.
func (h *Host) LimitRates(egress, ingress units.Gbps) {
	h.egress.rate, h.ingress.rate = egress, ingress
}

// GetReceivedBytes returns the traffic to a host with an ingress rate.
func (h *Host) GetReceivedBytes() units.Bytes {
	h.ingress.mutex.Lock()
	defer h.ingress.mutex.Unlock()
	return h.ingress.passedBytes
}

// reserveTime returns when size more bytes will have passed.
func (p *port) reserveTime(size int) time.Time {
	now := time.Now()
	if p.rate == 0 {
		return now
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.passedBytes += units.Bytes(size)
	p.idleTime = now.Add(max(p.idleTime.Sub(now), 0) + units.ConvertSeconds(float64(size)/p.rate.BytesPerSecond()))
	return p.idleTime
}

// sendSegment passes sent through the ports of both hosts, if one of them has a rate.
func (c *connection) sendSegment(sent segment) {
	if c.host.egress.rate == 0 && c.peer.host.ingress.rate == 0 {
		c.deliverSegment(sent, time.Now())
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.unsent = append(c.unsent, sent); len(c.unsent) == 1 {
		go c.drainSegments()
	}
}

func (c *connection) drainSegments() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ; len(c.unsent) > 0; c.unsent = c.unsent[1:] {
		next := c.unsent[0]
		c.mutex.Unlock()
		size := len(next.content)
		time.Sleep(time.Until(c.host.egress.reserveTime(size)))
		c.deliverSegment(next, c.peer.host.ingress.reserveTime(size))
		c.mutex.Lock()
		c.unsent[0] = segment{}
	}
}
