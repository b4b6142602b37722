package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// maxQueuedDirectiveCount ends a stream that does not drain. The gateway's next stream starts from full state.
const maxQueuedDirectiveCount = 256

const (
	// leadershipWaitTimeout ends an AwaitLeadership call, which lets the gateway detect a dead connection.
	leadershipWaitTimeout  = 2 * time.Second
	leadershipPollInterval = 20 * time.Millisecond
)

// AwaitLeadership returns once this coordinator leads and its event loop responds.
func (c *Coordinator) AwaitLeadership(
	ctx context.Context, _ *connect.Request[emptypb.Empty],
) (*connect.Response[emptypb.Empty], error) {
	if identity, _ := pki.IdentityFromContext(ctx); !identity.IsRelay { // An untrusted relay must not move the leader.
		c.searches.recordCall(identity.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, leadershipWaitTimeout)
	defer cancel()
	isLeading := concurrent.PollUntil(ctx, leadershipPollInterval, func() bool {
		l := c.leader.Load()
		return l != nil && l.commitCommand(ctx, func() error { return nil }) == nil
	})
	if !isLeading {
		return nil, newNotLeaderError()
	}
	return connect.NewResponse(&emptypb.Empty{}), nil
}

// controlStream connects one Attach call to the event loop, which owns id and closes directives.
type controlStream struct {
	gatewayID  string
	id         uint64
	directives chan *wire.Directive
}

// Attach serves a gateway's control stream until either side ends it or the term ends.
func (c *Coordinator) Attach(ctx context.Context, connection *connect.BidiStream[wire.Report, wire.Directive]) error {
	identity, isAuthenticated := pki.IdentityFromContext(ctx)
	if !isAuthenticated || identity.Role != pki.RoleGateway {
		return connect.NewError(connect.CodePermissionDenied, errors.New("the caller is not a gateway"))
	}
	l, err := c.getLeader()
	if err != nil {
		return err
	}
	if err := wire.CheckVersionHeader(connection.RequestHeader(), "gateway", "coordinator"); err != nil {
		l.postEvent(func() { l.machine.RejectGateway(identity.Name, err) })
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	if c.config.SharesCredentials {
		connection.ResponseHeader().Set(wire.SharedCredentialsHeader, "1")
	}
	stream := &controlStream{gatewayID: identity.Name, directives: make(chan *wire.Directive, maxQueuedDirectiveCount)}
	l.postEvent(func() { l.openStream(stream) })
	renewer := c.config.Authority.NewRenewer(ctx)
	recordReport := func() {
		if !identity.IsRelay { // An untrusted relay must not keep the leader in place.
			c.endpoints.recordReport(identity.Name)
		}
	}
	go l.receiveReports(stream, connection.Receive, recordReport) // Receive fails once this handler returns.
	lastProbeTime := c.endpoints.getProbeTime()
	var announcedStandby *wire.Peer
	for {
		select {
		case directive, isOpen := <-stream.directives:
			if !isOpen {
				return nil
			}
			if directive.RenewedCertificate, err = renewer.RenewIfDue(); err != nil {
				return err
			}
			probeTime := c.endpoints.getProbeTime()
			directive.ProbeFollowers = !identity.IsRelay && probeTime.After(lastProbeTime)
			lastProbeTime = probeTime
			if standby := c.config.getStandby(); standby != nil && standby != announcedStandby {
				announcedStandby = standby
				directive.Coordinators = append(slices.Clip(c.config.Coordinators), standby)
			}
			if err := connection.Send(directive); err != nil {
				return err
			}
		case <-l.ctx.Done():
			return newNotLeaderError()
		}
	}
}

// maxQueuedReportCount bounds one stream's share of the event queue. One commit must take all reports that arrived
// during the previous one, or they would fall ever further behind. See journal/one-allocator.md.
const maxQueuedReportCount = 16

func (l *leader) receiveReports(stream *controlStream, receive func() (*wire.Report, error), recordReport func()) {
	defer l.postEvent(func() { l.closeStream(stream) })
	slots := make(chan struct{}, maxQueuedReportCount)
	for {
		report, err := receive()
		// The gateway would send the same report on its next stream.
		if connect.CodeOf(err) == connect.CodeResourceExhausted || errors.Is(err, proto.Error) {
			l.postEvent(func() { l.machine.RejectGateway(stream.gatewayID, fmt.Errorf("its report was rejected: %w", err)) })
		}
		if err != nil {
			return
		}
		recordReport()
		select {
		case slots <- struct{}{}:
		case <-l.ctx.Done():
			return
		}
		l.postEvent(func() {
			<-slots
			if !l.machine.HandleReport(stream.gatewayID, stream.id, report) {
				l.commitCallbacks = append(l.commitCallbacks, func() { l.closeStream(stream) })
			}
		})
	}
}

func (l *leader) openStream(stream *controlStream) {
	l.lastStreamID++
	stream.id = l.lastStreamID
	l.streams[stream.id] = stream
}

func (l *leader) closeStream(stream *controlStream) {
	if l.streams[stream.id] != nil {
		delete(l.streams, stream.id)
		close(stream.directives)
		l.machine.HandleStreamEnd(stream.gatewayID, stream.id)
	}
}

func (l *leader) sendDirectives(directives []machine.Directive) {
	for _, directive := range directives {
		if stream := l.streams[directive.StreamID]; stream != nil {
			select {
			case stream.directives <- directive.Message:
			default:
				l.closeStream(stream)
			}
		}
	}
}
