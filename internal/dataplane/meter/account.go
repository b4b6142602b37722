package meter

import (
	"net"
	"os"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// This file holds the bookkeeping of one connection. Every method requires the meter's mutex.

func (c *Conn) checkUsable(deadline time.Time) error {
	now := time.Now()
	switch {
	case c.closed:
		return net.ErrClosed
	case hasExpired(deadline, now):
		return os.ErrDeadlineExceeded
	default:
		return c.meter.checkLease(now)
	}
}

func (c *Conn) getSendPrice() units.USDPerGB {
	switch {
	case c.control != nil:
		return c.control.sendPrice
	case c.link.hasPrice:
		return c.link.price
	default:
		return c.meter.highestPrice
	}
}

// computeAvailable returns the money that this connection may still debit. Signalling between peers may use
// a third of the control allowance, so that a gateway that waits for a grant does not appear dead.
func (c *Conn) computeAvailable(isSignalling bool) units.Money {
	balance := c.meter.computeBalance()
	switch {
	case c.control != nil:
		balance += c.meter.controlAllowance + c.meter.controlReserve
	case isSignalling:
		balance += c.meter.controlAllowance / 3
	}
	return max(balance, 0)
}

func (c *Conn) hasUnacknowledgedBytes() bool { return c.writtenBytes > c.counters.acknowledgedBytes }

// computeHold returns the hold that the connection needs after writing size more bytes.
func (c *Conn) computeHold(size units.Bytes) units.Money {
	unacknowledged := max(c.writtenBytes-c.counters.acknowledgedBytes, 0) + size
	return c.getSendPrice().ComputeCost(c.overhead.computeExposure(unacknowledged))
}

func (c *Conn) setHold(hold units.Money) {
	c.meter.held += hold - c.held
	c.held = hold
}

func (c *Conn) setSegmentBytes(size units.Bytes) {
	c.overhead.segmentBytes = size
	c.readDebitThreshold.Store(int64(acksPerDebit * segmentsPerAck * size))
}

// computeUnpaidBytes returns the part of headerBytes that earlier overestimates do not cover.
func (c *Conn) computeUnpaidBytes(headerBytes units.Bytes) units.Bytes {
	return max(headerBytes-c.prepaidBytes, 0)
}

// chargeEstimate pays for streamBytes and for the estimated headerBytes.
func (c *Conn) chargeEstimate(streamBytes, headerBytes units.Bytes) {
	unpaidBytes := c.computeUnpaidBytes(headerBytes)
	c.prepaidBytes -= headerBytes - unpaidBytes
	c.chargeSent(LinkUsage{Bytes: streamBytes + unpaidBytes, HeaderBytes: unpaidBytes})
}

func (c *Conn) chargeSent(usage LinkUsage) {
	c.billedBytes += usage.Bytes
	c.chargeLink(usage, c.getSendPrice())
}

// chargeReceivedUpTo raises the charged wire bytes of a control connection's incoming direction to total.
func (c *Conn) chargeReceivedUpTo(total units.Bytes) {
	if c.control != nil && total > c.control.billedBytes {
		c.chargeLink(LinkUsage{Bytes: total - c.control.billedBytes}, c.control.receivePrice)
		c.control.billedBytes = total
	}
}

func (c *Conn) chargeLink(usage LinkUsage, price units.USDPerGB) {
	usage.Spent = price.ComputeCost(usage.Bytes)
	c.link.usage.addUsage(usage)
	c.meter.spent += usage.Spent
	c.meter.checkLowBalance()
}
