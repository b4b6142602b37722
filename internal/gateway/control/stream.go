package control

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/internal/wire/wireconnect"
)

const (
	// directiveTimeout ends a silent stream even if no coordinator leads, because its reports are billed.
	directiveTimeout = 10 * time.Second
	// dialTimeout keeps the kernel's backoff between SYNs from delaying a reconnection.
	dialTimeout = 2 * time.Second
	// A handshake needs the CPU of both ends, so its timeout doubles whenever it expires.
	minHandshakeTimeout = 2 * time.Second
	maxHandshakeTimeout = 8 * time.Second
	// leadershipTimeout adds a round trip to the time for which a coordinator holds an AwaitLeadership call.
	leadershipTimeout = 3 * time.Second
	maxDirectiveBytes = 16 << 20
)

var errDirectiveTimeout = fmt.Errorf("no directive received for %v", directiveTimeout)

// A client holds the connection to one coordinator. It is used by one goroutine at a time.
type client struct {
	peer      *wire.Peer
	transport *http.Transport
	// connection is nil while a stream owns it.
	connection       *http.ClientConn
	handshakeTimeout time.Duration
	// dialCount counts the established TCP connections, and abandonedCount the handshakes that were given up on them.
	dialCount      atomic.Int64
	abandonedCount *atomic.Int64
}

func newClient(config Config, peer *wire.Peer, abandonedCount *atomic.Int64) *client {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	c := &client{peer: peer, handshakeTimeout: minHandshakeTimeout, abandonedCount: abandonedCount}
	c.transport = &http.Transport{
		Protocols:       &protocols,
		TLSClientConfig: config.Credentials.ClientConfig(pki.HasRole(pki.RoleCoordinator)),
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			conn, err := config.Dial(ctx, peer.GetId(), peer.GetAddress())
			if err == nil {
				c.dialCount.Add(1)
			}
			return conn, err
		},
	}
	return c
}

func (c *client) closeConnection() {
	closeInBackground(c.connection)
	c.connection = nil
}

// closeInBackground accepts nil. Close blocks while its TLS alert cannot be written.
func closeInBackground(connection *http.ClientConn) {
	if connection != nil {
		go connection.Close()
	}
}

// connectService returns the service on the current connection, or on a new one.
func (c *client) connectService(ctx context.Context) (service wireconnect.ControlServiceClient, err error) {
	if c.connection == nil || c.connection.Err() != nil {
		ctx, cancel := context.WithTimeout(ctx, c.handshakeTimeout)
		defer cancel()
		dialCount := c.dialCount.Load()
		if c.connection, err = c.transport.NewClientConn(ctx, "https", net.JoinHostPort(pki.ServerName, "443")); err != nil {
			if abandonedCount := c.dialCount.Load() - dialCount; abandonedCount > 0 && ctx.Err() != nil {
				c.abandonedCount.Add(abandonedCount)
				c.handshakeTimeout = min(2*c.handshakeTimeout, maxHandshakeTimeout)
			}
			return nil, err
		}
		c.handshakeTimeout = minHandshakeTimeout
	}
	return wireconnect.NewControlServiceClient(&http.Client{Transport: c.connection}, "https://"+pki.ServerName,
		connect.WithReadMaxBytes(maxDirectiveBytes),
		connect.WithAcceptCompression("gzip", nil, nil), // Disables gzip, which enlarges heartbeats.
	), nil
}

// awaitLeadership returns nil if the coordinator leads.
func (c *client) awaitLeadership(ctx context.Context) error {
	service, err := c.connectService(ctx)
	if err != nil {
		return err
	}
	callCtx, cancel := context.WithTimeout(ctx, leadershipTimeout)
	defer cancel()
	_, err = service.AwaitLeadership(callCtx, connect.NewRequest(&emptypb.Empty{}))
	if err != nil && !connect.IsWireError(err) {
		c.closeConnection()
	}
	return err
}

// A stream is one call of Attach.
type stream struct {
	client         *client
	connection     *http.ClientConn
	ctx            context.Context
	cancel         context.CancelCauseFunc
	watchdog       *time.Timer
	rpc            *connect.BidiStreamForClient[wire.Report, wire.Directive]
	firstDirective *wire.Directive
	sent           sentState
	topologies     wire.TopologyDecoder
}

// attachStream opens a stream that lives until ctx ends, and waits for its first directive until attemptCtx ends.
func (c *client) attachStream(ctx, attemptCtx context.Context, buildReport func() *wire.Report) (*stream, error) {
	s := &stream{client: c}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.watchdog = time.AfterFunc(directiveTimeout, func() { s.cancel(errDirectiveTimeout) })
	defer context.AfterFunc(attemptCtx, func() { s.cancel(nil) })()
	if err := s.exchangeFirstReport(buildReport); err != nil {
		s.close(err)
		return nil, err
	}
	return s, nil
}

func (s *stream) exchangeFirstReport(buildReport func() *wire.Report) (err error) {
	service, err := s.client.connectService(s.ctx)
	if err != nil {
		return err
	}
	s.connection, s.client.connection = s.client.connection, nil
	s.rpc = service.Attach(s.ctx)
	wire.SetVersionHeader(s.rpc.RequestHeader())
	// Send returns io.EOF if the coordinator has already answered with an error, which Receive then returns.
	if err := s.sendReport(buildReport()); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	// The HTTP/2 transport does not observe cancellation while it is blocked reading the request body.
	context.AfterFunc(s.ctx, func() { _ = s.rpc.CloseRequest() })
	s.firstDirective, err = s.receiveDirective()
	return err
}

func (s *stream) sendReport(report *wire.Report) error {
	s.sent.omitRepeats(report)
	return s.rpc.Send(report)
}

func (s *stream) receiveDirective() (*wire.Directive, error) {
	s.watchdog.Reset(directiveTimeout)
	directive, err := s.rpc.Receive()
	if err != nil && s.ctx.Err() != nil {
		err = context.Cause(s.ctx)
	} else if err == nil {
		err = s.topologies.ExpandDelta(directive)
	}
	return directive, err
}

// close ends the stream. Its connection returns to the client only if cause is an error that the coordinator sent,
// which proves that the connection works: polling a follower then costs no further handshake.
func (s *stream) close(cause error) {
	s.watchdog.Stop()
	s.cancel(cause)
	if connect.IsWireError(cause) {
		_ = s.rpc.CloseResponse()
		s.client.closeConnection()
		s.client.connection = s.connection
	} else {
		closeInBackground(s.connection)
	}
}
