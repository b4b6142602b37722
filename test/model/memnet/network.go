// Package memnet is an in-memory network for testing/synctest, with latency, partitions and crashes.
package memnet

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
)

const (
	defaultRoundTripTime = 20 * time.Millisecond
	backlogSize          = 4096
)

// Conditions apply between all hosts.
type Conditions struct {
	// RoundTripTime is defaultRoundTripTime if it is zero.
	RoundTripTime time.Duration
	// ConnectionBytesPerSecond limits each direction of a connection. Zero means no limit.
	ConnectionBytesPerSecond float64
}

// A Network connects hosts.
type Network struct {
	conditions    Conditions
	recordTraffic func(sender, receiver *Host, byteCount int)

	mutex          sync.Mutex
	hostsByAddress map[string]*Host
}

// NewNetwork returns a network that calls recordTraffic for each write.
func NewNetwork(conditions Conditions, recordTraffic func(sender, receiver *Host, byteCount int)) *Network {
	conditions.RoundTripTime = cmp.Or(conditions.RoundTripTime, defaultRoundTripTime)
	return &Network{conditions: conditions, recordTraffic: recordTraffic, hostsByAddress: map[string]*Host{}}
}

// A Host is the network stack of one process. It implements net.Listener.
type Host struct {
	Name            string
	network         *Network
	backlog         chan *connection
	egress, ingress port
	// listenerCtx ends at Close, and ctx at Crash.
	ctx, listenerCtx     context.Context
	crash, closeListener context.CancelFunc

	mutex        sync.Mutex
	isolationEnd time.Time
}

// AddHost replaces any host of the same name.
func (n *Network) AddHost(name string) *Host {
	host := &Host{Name: name, network: n, backlog: make(chan *connection, backlogSize)}
	host.ctx, host.crash = context.WithCancel(context.Background())
	host.listenerCtx, host.closeListener = context.WithCancel(host.ctx)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.hostsByAddress[host.Addr().String()] = host
	return host
}

// Crash resets the host's connections, and refuses new ones in both directions.
func (h *Host) Crash() { h.crash() }

// Isolate delays all traffic of the host until duration has passed.
func (h *Host) Isolate(duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isolationEnd = time.Now().Add(max(duration, time.Until(h.isolationEnd)))
}

// GetRemainingIsolation is not positive unless the host is isolated.
func (h *Host) GetRemainingIsolation() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return time.Until(h.isolationEnd)
}

// computeDelay returns the time that a packet takes between two hosts.
func computeDelay(a, b *Host) time.Duration {
	return max(0, a.GetRemainingIsolation(), b.GetRemainingIsolation()) + a.network.conditions.RoundTripTime/2
}

// Dial implements transport.DialFunc.
func (h *Host) Dial(ctx context.Context, _, address string) (net.Conn, error) {
	h.network.mutex.Lock()
	server := h.network.hostsByAddress[address]
	h.network.mutex.Unlock()
	refusal := fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	if server == nil {
		return nil, refusal
	}
	if err := concurrent.Sleep(ctx, computeDelay(h, server)+h.network.conditions.RoundTripTime/2); err != nil {
		return nil, err
	}
	if h.ctx.Err() != nil || server.listenerCtx.Err() != nil {
		return nil, refusal
	}
	dialed, accepted := connectHosts(h, server)
	select {
	case server.backlog <- accepted:
		return dialed, nil
	default:
		return nil, refusal
	}
}

// Accept implements net.Listener.
func (h *Host) Accept() (net.Conn, error) {
	select {
	case accepted := <-h.backlog:
		return accepted, nil
	case <-h.listenerCtx.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener. Established connections stay open.
func (h *Host) Close() error {
	h.closeListener()
	return nil
}

// Addr implements net.Listener.
func (h *Host) Addr() net.Addr { return address(FormatAddress(h.Name)) }

// FormatAddress returns the address of the host with name.
func FormatAddress(name string) string { return name + ".invalid:1" }

type address string

func (address) Network() string { return "memory" }

func (a address) String() string { return string(a) }
