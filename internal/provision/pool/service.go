package pool

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"connectrpc.com/connect"

	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	maxQueuedCommandCount = 64
	maxStateBytes         = 4 << 10
	maxHostCount          = 4096
)

// HandlerOptions bounds the messages that the handler of PoolService reads.
var HandlerOptions = connect.WithReadMaxBytes(maxStateBytes)

var (
	errHostSilent     = fmt.Errorf("no host state received for %v", silenceTimeout)
	errStreamReplaced = errors.New("the host has opened a newer stream")
)

// Join serves the stream of a host whose identity is in ctx.
func (p *Pool) Join(ctx context.Context, stream *connect.BidiStream[wire.HostState, wire.HostCommand]) error {
	identity, _ := pki.IdentityFromContext(ctx)
	wire.SetVersionHeader(stream.ResponseHeader())
	if err := wire.CheckVersionHeader(stream.RequestHeader(), "host", "coordinator"); err != nil {
		p.rejectionLog.Do(func() { p.logger.Warn("host rejected", "address", stream.Peer().Addr, "error", err) })
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	state, err := stream.Receive()
	if err != nil {
		return err
	}
	ctx, endStream := context.WithCancelCause(ctx)
	defer endStream(nil)
	m := &member{
		region: identity.Name, commands: make(chan *wire.HostCommand, maxQueuedCommandCount),
		isConnected: true, endStream: endStream,
	}
	m.commands <- &wire.HostCommand{}
	p.applyChange(func() { err = p.addMember(m, state, stream.Peer().Addr) })
	if errors.Is(err, errStreamReplaced) {
		return connect.NewError(connect.CodeAborted, err)
	} else if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	logger := p.logger.With("host", state.GetId(), "region", m.region, "address", state.GetAddress())
	logger.Info("host joined")
	err = p.serveMember(ctx, m, stream)
	logger.Info("host disconnected", "error", err)
	p.applyChange(func() { m.isConnected = false })
	time.AfterFunc(reconnectTimeout, func() { p.applyChange(func() { p.removeMember(m) }) })
	return connect.NewError(connect.CodeUnavailable, err)
}

// addMember keeps the stream that a host opened last, in whichever order its requests arrive. It requires mutex.
func (p *Pool) addMember(m *member, state *wire.HostState, remoteAddress string) error {
	if _, err := p.network.LookupRegion(m.region); err != nil {
		return fmt.Errorf("join credential: %w", err)
	}
	switch {
	case isRented(m.region, p.rentedProviders):
		return fmt.Errorf("the cluster rents VMs in %s, and admits no host there", m.region)
	case state.GetId() == "":
		return errors.New("the host ID is empty")
	case isLoopback(state.GetAddress()) && !isLoopback(remoteAddress):
		return fmt.Errorf("the host at %s advertises the loopback address %s; set --listen",
			remoteAddress, state.GetAddress())
	case len(p.members) >= maxHostCount:
		return fmt.Errorf("the pool has reached its limit of %d hosts", maxHostCount)
	}
	isSameHost := func(other *member) bool { return other.region == m.region && other.state.GetId() == state.GetId() }
	if existing := p.findMember(isSameHost); existing != nil {
		if existing.state.GetStreamSequence() > state.GetStreamSequence() {
			return errStreamReplaced
		}
		existing.isConnected = false
		existing.endStream(errStreamReplaced)
		p.removeMember(existing)
	}
	p.members = append(p.members, m)
	p.applyState(m, state)
	return nil
}

func isLoopback(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return err == nil && parsed.Addr().IsLoopback()
}

// serveMember returns the cause of the stream's end.
func (p *Pool) serveMember(
	ctx context.Context, m *member, stream *connect.BidiStream[wire.HostState, wire.HostCommand],
) error {
	go func() {
		watchdog := time.AfterFunc(silenceTimeout, func() { m.endStream(errHostSilent) })
		defer watchdog.Stop()
		for {
			state, err := stream.Receive() // It fails once Join returns.
			if err != nil {
				m.endStream(err)
				return
			}
			watchdog.Reset(silenceTimeout)
			p.applyChange(func() { p.applyState(m, state) })
		}
	}()
	for {
		select {
		case command := <-m.commands:
			if err := stream.Send(command); err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// applyState requires mutex.
func (p *Pool) applyState(m *member, state *wire.HostState) {
	if !m.isConnected {
		return
	}
	m.state = state
	gatewayID := state.GetGatewayId()
	if m.pendingGatewayID == gatewayID || m.pendingGatewayID == state.GetRefusedGatewayId() {
		m.pendingGatewayID = ""
	}
	if gatewayID != "" && !state.GetRunning() && !p.exitedGatewayIDs[gatewayID] {
		p.exitedGatewayIDs[gatewayID] = true
		time.AfterFunc(exitRetention, func() { p.applyChange(func() { delete(p.exitedGatewayIDs, gatewayID) }) })
	}
}
