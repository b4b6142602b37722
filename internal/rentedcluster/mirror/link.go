// Package mirror copies a coordinator's commits to the memory of its standby, and decides which of the two continues
// when their connection fails. See journal/coordinator-successor.md.
//
// A commit returns only once the standby has it, or once a Witness has recorded the standby's dismissal. The standby
// takes over only once the Witness has recorded its promotion. So a successor has every commit that took effect, and
// its predecessor commits nothing more. Timeouts decide only when that happens.
package mirror

import (
	"context"
	"encoding/gob"
	"net"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/time/rate"
)

const (
	// SilenceTimeout is how long either end waits for the other.
	SilenceTimeout = 8 * time.Second
	pingInterval   = time.Second
	// Traffic between public addresses of one region costs up to $0.02/GB. The price of the two VMs covers
	// maxBytesPerSecond, and the setup cost of the standby covers maxBurstBytes.
	maxBytesPerSecond = 1_000_000
	maxBurstBytes     = 400_000_000
	// maxBlockBytes is sent well within SilenceTimeout at maxBytesPerSecond.
	maxBlockBytes = 256 << 10
)

// A Decision settles the future of one standby.
type Decision string

// The values of a Decision.
const (
	Promoted  Decision = "promoted"
	Dismissed Decision = "dismissed"
)

// A Witness returns the first Decision that either end has proposed about one standby. It fails only when ctx ends.
type Witness func(ctx context.Context, proposal Decision) (Decision, error)

// A write is a replicated.Write in a form that gob, which does not tell nil from empty, preserves.
type write struct {
	Key                string
	Value              []byte
	IsDelete, IsPrefix bool
}

// A message is answered with one byte once it is applied. An empty one is a ping.
type message struct {
	// IsSnapshot means that Writes replace all records.
	IsSnapshot bool
	Writes     []write
	// Memory is empty if it has not changed.
	Memory []byte
	// RequestsTakeover starts a planned handover. IsRelease ends the standby without a Witness.
	RequestsTakeover, IsRelease bool
}

// A timedConn fails a read or a write that makes no progress for SilenceTimeout.
type timedConn struct {
	net.Conn
	limiter *rate.Limiter
}

func newTimedConn(conn net.Conn) timedConn {
	return timedConn{conn, rate.NewLimiter(maxBytesPerSecond, maxBurstBytes)}
}

func (c timedConn) Read(buffer []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(SilenceTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Read(buffer)
}

func (c timedConn) Write(buffer []byte) (int, error) {
	time.Sleep(c.limiter.ReserveN(time.Now(), len(buffer)).Delay())
	if err := c.SetWriteDeadline(time.Now().Add(SilenceTimeout)); err != nil {
		return 0, err
	}
	return c.Conn.Write(buffer)
}

// A link is the primary's end of a connection.
type link struct {
	conn       timedConn
	compressor *s2.Writer
	encoder    *gob.Encoder
	witness    Witness
	sentMemory []byte
	// ended is closed once the standby is released, dismissed or promoted.
	ended chan struct{}
}

func newLink(conn net.Conn, witness Witness) *link {
	l := &link{conn: newTimedConn(conn), witness: witness, ended: make(chan struct{})}
	l.compressor = s2.NewWriter(l.conn, s2.WriterConcurrency(1), s2.WriterBlockSize(maxBlockBytes))
	l.encoder = gob.NewEncoder(l.compressor)
	return l
}

// exchangeMessage returns nil once the standby has applied sent.
func (l *link) exchangeMessage(sent message) error {
	if err := l.encoder.Encode(sent); err != nil {
		return err
	}
	if err := l.compressor.Flush(); err != nil {
		return err
	}
	_, err := l.conn.Read(make([]byte, 1))
	return err
}
