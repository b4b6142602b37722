package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"github.com/hopcopy/hopcopy/internal/budget"
	"github.com/hopcopy/hopcopy/internal/pki"
)

// A connection is an authenticated, metered stream to a peer.
type connection struct {
	socket        *socket
	tls           *tls.Conn
	peerID        string
	handshakeTime time.Duration
	// records is nil on a control connection.
	records recordLayer
}

// meterConn bills conn to region, and closes it when ctx ends.
func (n *Node) meterConn(ctx context.Context, conn net.Conn, region string) *budget.Conn {
	tuneSocket(conn, 0)
	metered := n.config.Meter.WrapConn(conn, region)
	n.goroutines.Go(func() {
		<-ctx.Done()
		// Frames delimit themselves, so a TLS close_notify would only cost money, and could block.
		_ = metered.Close()
	})
	return metered
}

func (n *Node) isJobGateway(identity pki.Identity) bool {
	return identity.Role == pki.RoleGateway && identity.JobID == n.config.Credentials.Identity().JobID
}

// minimizeOverhead disables the TLS features that add billed bytes to each of a job's many connections.
func minimizeOverhead(config *tls.Config) *tls.Config {
	config.DynamicRecordSizingDisabled = true
	config.SessionTicketsDisabled = true
	config.CurvePreferences = []tls.CurveID{tls.X25519}
	return config
}

// An endpoint is a snapshot of how to reach a peer, for use without the mutex.
type endpoint struct{ id, region, address string }

// dialConnection opens a connection that lasts until ctx ends.
func (n *Node) dialConnection(ctx context.Context, remote endpoint, greeting hello) (*connection, error) {
	conn, err := n.config.Meter.Dial(ctx, remote.region, func(ctx context.Context) (net.Conn, error) {
		return n.config.Dial(ctx, remote.id, remote.address)
	})
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", remote.address, err)
	}
	c := &connection{socket: &socket{Conn: n.meterConn(ctx, conn, remote.region)}, peerID: remote.id}
	c.tls = tls.Client(c.socket, minimizeOverhead(n.config.Credentials.ClientConfig(func(identity pki.Identity) bool {
		return n.isJobGateway(identity) && identity.Name == remote.id
	})))
	startTime := time.Now()
	if err := c.tls.Handshake(); err != nil {
		return nil, fmt.Errorf("TLS handshake with %s: %w", remote.address, err)
	}
	c.handshakeTime = time.Since(startTime)
	if err := c.writeFrames(greeting.encode()); err != nil {
		return nil, err
	}
	return c, c.startRecordLayer(greeting)
}

// acceptConnection authenticates conn, which lasts until ctx ends.
func (n *Node) acceptConnection(ctx context.Context, conn net.Conn) (*connection, hello, error) {
	metered := n.meterConn(ctx, conn, "")
	c := &connection{socket: &socket{Conn: metered}}
	c.tls = tls.Server(c.socket, minimizeOverhead(n.config.Credentials.ServerConfig(n.isJobGateway)))
	greeting, err := readHello(c)
	if err != nil {
		return nil, hello{}, err
	}
	metered.SetRegion(greeting.region)
	identity, _ := pki.PeerIdentity(c.tls.ConnectionState())
	c.peerID = identity.Name
	return c, greeting, c.startRecordLayer(greeting)
}

func (c *connection) startRecordLayer(greeting hello) error {
	c.socket.isPastHello = true
	switch {
	case greeting.connectionIndex == 0:
		return nil
	case greeting.hasTLSPayload:
		c.records = tlsRecords{c}
		return nil
	}
	key, err := exportKey(c.tls)
	if err == nil {
		c.records, err = newOpaqueRecords(key, c.socket, c.socket)
	}
	return err
}

func (c *connection) Read(destination []byte) (int, error) { return c.tls.Read(destination) }

// pollProgress reports whether bytes arrived since the last call, even if they complete no record.
func (c *connection) pollProgress() bool { return c.socket.hasRead.Swap(false) }

func (c *connection) writeFrames(encoded []byte) error {
	_, err := c.tls.Write(encoded)
	return err
}
