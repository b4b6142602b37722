package meter

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/socketio"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// minPieceBytes is the size below which a write is not split further when money is short.
	minPieceBytes = 2 * units.KiB
	// maxSignallingBytes is the largest write that counts as a heartbeat or a confirmation.
	maxSignallingBytes = units.KiB
)

// Conn is a connection that pays for what its own kernel sends. It belongs directly above the TCP socket.
type Conn struct {
	net.Conn
	stream socketio.Stream
	meter  *Meter
	// control is nil on a connection to a peer.
	control *controlAccount

	// writeMutex keeps the pieces of one Write together.
	writeMutex sync.Mutex
	// unpaidReadBytes counts the bytes read whose ACKs are not debited. Read debits at readDebitThreshold.
	unpaidReadBytes, readDebitThreshold atomic.Int64
	// reconcileMutex orders the samples of the kernel's counters. It is acquired before the meter's mutex.
	reconcileMutex sync.Mutex
	// observedCounters belongs to the caller of ObservePath.
	observedCounters socketCounters

	// The meter's mutex guards the remaining fields.
	link                        *link
	overhead                    overheadModel
	readDeadline, writeDeadline time.Time
	closed                      bool
	// writtenBytes counts the stream bytes that are debited, including those of a Write in progress.
	writtenBytes units.Bytes
	// billedBytes and measuredBytes are the wire bytes charged so far, and those that the kernel has sent.
	billedBytes, measuredBytes units.Bytes
	// prepaidBytes is what the estimates of headers and ACKs have exceeded the measurements by. It pays for the next
	// ones.
	prepaidBytes units.Bytes
	held         units.Money
	counters     socketCounters
	hasRegion    bool
}

// controlAccount holds the prices of a control connection and the charged bytes of its incoming direction.
type controlAccount struct {
	sendPrice, receivePrice units.USDPerGB
	// estimatedBytes is the wire size of what Read has returned.
	estimatedBytes, billedBytes units.Bytes
}

// WrapConn meters a connection to a peer in region. An empty region costs the highest price until SetRegion.
func (m *Meter) WrapConn(conn net.Conn, region string) *Conn {
	return m.registerConn(conn, region, nil)
}

// WrapControlConn meters both directions of a connection to a coordinator. It may use the control allowance.
func (m *Meter) WrapControlConn(conn net.Conn, sendPrice, receivePrice units.USDPerGB) *Conn {
	return m.registerConn(conn, ControlLink, &controlAccount{sendPrice: sendPrice, receivePrice: receivePrice})
}

func (m *Meter) registerConn(conn net.Conn, region string, control *controlAccount) *Conn {
	c := &Conn{
		Conn:     conn,
		stream:   socketio.NewStream(conn),
		meter:    m,
		control:  control,
		link:     &link{},
		overhead: newOverheadModel(conn.RemoteAddr(), m.IsEmulated),
	}
	if socket, isTCP := conn.(*net.TCPConn); isTCP {
		if raw, err := socket.SyscallConn(); err == nil { // Only a closed socket fails.
			_ = raw.Control(func(descriptor uintptr) { _ = limitRetransmissions(int(descriptor)) })
		}
	}
	c.SetRegion(region)
	m.mutex.Lock()
	if control != nil {
		m.highestPrice = max(m.highestPrice, control.sendPrice)
		m.controlPrice = control.sendPrice
	}
	c.setSegmentBytes(defaultSegmentBytes)
	c.measuredBytes = lifecycleSegments * c.overhead.maxHeaderBytes
	m.connections[c] = struct{}{}
	m.scheduleReconcile()
	m.mutex.Unlock()
	c.reconcile()
	return c
}

// SetRegion names the peer's region of a connection that was wrapped without one. Later calls do nothing.
func (c *Conn) SetRegion(region string) {
	c.meter.mutex.Lock()
	defer c.meter.mutex.Unlock()
	if c.hasRegion || region == "" {
		return
	}
	unattributed := c.link.usage
	c.link = c.meter.getLink(region)
	c.hasRegion = true
	c.link.usage.addUsage(unattributed)
}

// Write debits and then writes, in pieces if money is short. It blocks until a grant covers the rest,
// the write deadline or the lease deadline passes, or the connection is closed.
func (c *Conn) Write(content []byte) (int, error) {
	return c.writePieces(len(content),
		func(start, end int) (int, error) { return c.stream.WriteBuffers(net.Buffers{content[start:end]}) })
}

// WriteBuffers is Write for the concatenation of buffers. It uses writev on a TCP socket.
func (c *Conn) WriteBuffers(buffers net.Buffers) error {
	totalSize := 0
	for _, content := range buffers {
		totalSize += len(content)
	}
	_, err := c.writePieces(totalSize, func(start, end int) (int, error) {
		piece := make(net.Buffers, 0, len(buffers))
		for _, content := range buffers {
			if low, high := max(start, 0), min(end, len(content)); low < high {
				piece = append(piece, content[low:high])
			}
			start -= len(content)
			end -= len(content)
		}
		return c.stream.WriteBuffers(piece)
	})
	return err
}

func (c *Conn) writePieces(totalSize int, writeRange func(start, end int) (int, error)) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	offset := 0
	for offset < totalSize {
		size, err := c.debitWrite(units.Bytes(totalSize - offset))
		if err != nil {
			return offset, err
		}
		count, err := writeRange(offset, offset+int(size))
		offset += count
		if err != nil {
			c.meter.mutex.Lock()
			c.writtenBytes -= size - units.Bytes(count)
			c.meter.mutex.Unlock()
			return offset, err
		}
	}
	return offset, nil
}

// debitWrite pays for a non-empty prefix of size bytes and returns its length.
func (c *Conn) debitWrite(size units.Bytes) (units.Bytes, error) {
	c.meter.mutex.Lock()
	paid, cost, err := c.tryDebitWrite(size)
	c.meter.mutex.Unlock()
	if paid > 0 || err != nil {
		return paid, err
	}
	c.reconcile()
	var awaited units.Bytes
	err = c.meter.awaitDebit(context.Background(), cost, func() (debited bool, err error) {
		awaited, _, err = c.tryDebitWrite(size)
		return awaited > 0, err
	})
	return awaited, err
}

// tryDebitWrite halves size until the balance covers it, and pays for that many bytes, or for none.
// It also returns the money that the whole size needs. It requires the meter's mutex.
func (c *Conn) tryDebitWrite(size units.Bytes) (paid units.Bytes, fullCost units.Money, err error) {
	if err := c.checkUsable(c.writeDeadline); err != nil {
		return 0, 0, err
	}
	for ; ; size /= 2 {
		headerBytes := c.overhead.computeWireBytes(size) - size
		hold := c.computeHold(size)
		cost := c.getSendPrice().ComputeCost(size+c.computeUnpaidBytes(headerBytes)) + hold - c.held
		fullCost = max(fullCost, cost)
		if cost <= c.computeAvailable(size <= maxSignallingBytes) {
			c.writtenBytes += size
			c.setHold(hold)
			c.chargeEstimate(size, headerBytes)
			return size, fullCost, nil
		}
		if size <= minPieceBytes {
			return 0, fullCost, nil
		}
	}
}

// Read pays for the ACKs of what it receives. On a peer connection it blocks, which closes the receive window,
// only when the signalling share of the control allowance is used up too. A control connection never waits.
func (c *Conn) Read(buffer []byte) (int, error) {
	if c.control != nil {
		count, err := c.stream.Read(buffer)
		c.meter.mutex.Lock()
		defer c.meter.mutex.Unlock()
		c.control.estimatedBytes += c.overhead.computeWireBytes(units.Bytes(count))
		c.chargeReceivedUpTo(c.control.estimatedBytes)
		return count, err
	}
	if c.unpaidReadBytes.Load() >= c.readDebitThreshold.Load() {
		if err := c.debitAcks(); err != nil {
			return 0, err
		}
	}
	count, err := c.stream.Read(buffer)
	c.unpaidReadBytes.Add(int64(count))
	return count, err
}

func (c *Conn) debitAcks() error {
	readBytes := c.unpaidReadBytes.Load()
	c.meter.mutex.Lock()
	ackBytes := c.overhead.computeAckBytes(units.Bytes(readBytes))
	cost := c.getSendPrice().ComputeCost(c.computeUnpaidBytes(ackBytes))
	c.meter.mutex.Unlock()
	return c.meter.awaitDebit(context.Background(), cost, func() (bool, error) {
		if err := c.checkUsable(c.readDeadline); err != nil || cost > c.computeAvailable(true) {
			return false, err
		}
		c.unpaidReadBytes.Add(-readBytes)
		c.chargeEstimate(0, ackBytes)
		return true, nil
	})
}

// SetDeadline implements net.Conn. Deadlines also end the wait for money.
func (c *Conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.meter.mutex.Lock()
	c.readDeadline = deadline
	c.meter.mutex.Unlock()
	return c.Conn.SetReadDeadline(deadline)
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	c.meter.mutex.Lock()
	c.writeDeadline = deadline
	c.meter.mutex.Unlock()
	return c.Conn.SetWriteDeadline(deadline)
}

// Close settles the connection and resets it, so that the kernel retransmits nothing afterwards.
// Bytes that the peer has not acknowledged are discarded.
func (c *Conn) Close() error {
	if socket, ok := c.Conn.(*net.TCPConn); ok {
		_ = socket.SetLinger(0) // It fails only on a socket that is already closed or reset.
	}
	c.reconcile()
	c.meter.mutex.Lock()
	c.closed = true
	c.setHold(0)
	delete(c.meter.connections, c)
	c.meter.retryWaiters()
	c.meter.mutex.Unlock()
	return c.Conn.Close()
}
