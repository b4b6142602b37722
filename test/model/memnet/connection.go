package memnet

import (
	"context"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// A segment is one write, or the end of the stream if err is set.
type segment struct {
	// content is the unread part of memory.
	content     []byte
	memory      *buffer.Buffer
	err         error
	arrivalTime time.Time
}

// A connection is one end of a stream. Its buffer is unbounded, because crypto/tls holds a sync.Mutex during a write.
type connection struct {
	host *Host
	peer *connection
	// wakeup has a value after a change of the fields below.
	wakeup chan struct{}

	mutex sync.Mutex
	// unsent waits for the ports of the two hosts.
	unsent, received []segment
	lastArrivalTime  time.Time
	readDeadline     time.Time
	isClosed         bool
}

func connectHosts(client, server *Host) (dialed, accepted *connection) {
	dialed = &connection{host: client, wakeup: make(chan struct{}, 1)}
	accepted = &connection{host: server, wakeup: make(chan struct{}, 1), peer: dialed}
	dialed.peer = accepted
	for _, end := range []*connection{dialed, accepted} {
		context.AfterFunc(end.host.ctx, func() { end.closeWithError(syscall.ECONNRESET) })
	}
	return dialed, accepted
}

func (c *connection) updateState(update func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
	select {
	case c.wakeup <- struct{}{}:
	default:
	}
}

func (c *connection) deliverSegment(sent segment, departureTime time.Time) {
	sent.arrivalTime = departureTime.Add(computeDelay(c.host, c.peer.host))
	c.peer.updateState(func() {
		if rate := c.host.network.conditions.ConnectionBytesPerSecond; rate > 0 {
			wait := max(c.peer.lastArrivalTime.Sub(sent.arrivalTime), 0)
			sent.arrivalTime = sent.arrivalTime.Add(wait + units.ConvertSeconds(float64(len(sent.content))/rate))
			c.peer.lastArrivalTime = sent.arrivalTime
		}
		if !c.peer.isClosed {
			c.peer.received = append(c.peer.received, sent)
		}
	})
}

func (c *connection) Write(content []byte) (int, error) {
	c.mutex.Lock()
	isClosed := c.isClosed
	c.mutex.Unlock()
	if isClosed || c.host.ctx.Err() != nil {
		return 0, net.ErrClosed
	}
	c.host.network.recordTraffic(c.host, c.peer.host, len(content))
	memory := buffer.Get(len(content))
	copy(memory.Bytes(), content)
	c.sendSegment(segment{content: memory.Bytes(), memory: memory})
	return len(content), nil
}

func (c *connection) Read(output []byte) (int, error) {
	for {
		count, retryTime, err := c.readArrived(output)
		if count > 0 || err != nil || len(output) == 0 {
			return count, err
		}
		var timeout <-chan time.Time
		if !retryTime.IsZero() {
			timeout = time.After(time.Until(retryTime))
		}
		select {
		case <-c.wakeup:
		case <-timeout:
		}
	}
}

// readArrived does not block. retryTime is that of the next arrival or the deadline, and zero without either.
func (c *connection) readArrived(output []byte) (count int, retryTime time.Time, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	retryTime = c.readDeadline
	switch {
	case c.isClosed:
		return 0, retryTime, net.ErrClosed
	case !c.readDeadline.IsZero() && !now.Before(c.readDeadline):
		return 0, retryTime, os.ErrDeadlineExceeded
	case len(c.received) == 0:
		return 0, retryTime, nil
	}
	first := &c.received[0]
	if now.Before(first.arrivalTime) {
		if retryTime.IsZero() || first.arrivalTime.Before(retryTime) {
			retryTime = first.arrivalTime
		}
		return 0, retryTime, nil
	}
	if first.err != nil {
		return 0, retryTime, first.err
	}
	count = copy(output, first.content)
	if first.content = first.content[count:]; len(first.content) == 0 {
		first.memory.Release()
		*first = segment{}
		c.received = c.received[1:]
	}
	return count, now, nil
}

func (c *connection) closeWithError(peerErr error) {
	c.updateState(func() { c.isClosed, c.received = true, nil })
	c.sendSegment(segment{err: peerErr})
}

func (c *connection) Close() error {
	c.closeWithError(io.EOF)
	return nil
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.updateState(func() { c.readDeadline = deadline })
	return nil
}

func (c *connection) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }

func (*connection) SetWriteDeadline(time.Time) error { return nil }

func (c *connection) LocalAddr() net.Addr { return c.host.Addr() }

func (c *connection) RemoteAddr() net.Addr { return c.peer.host.Addr() }
