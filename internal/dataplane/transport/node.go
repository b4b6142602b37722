// Package transport moves chunks and messages over one hop between the gateways of a job.
//
// A chunk is bound late to one peer of the next region and striped over parallel connections.
// Receivers grant byte credits per (sender, lane) from a fixed pool, so a slow lane does not block
// another. The transport never resends: it reports a failure and the caller decides.
package transport

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/meter"
	"github.com/hopcopy/hopcopy/internal/dataplane/pacing"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var (
	// ErrClosed reports that the node is closed.
	ErrClosed = errors.New("transport is closed")
	// ErrOutcomeUnknown reports that a dispatched chunk may or may not have reached its peer.
	ErrOutcomeUnknown = errors.New("chunk was dispatched but not confirmed")
	// ErrTooLarge reports a chunk, header or message that can never be sent.
	ErrTooLarge = errors.New("size limit exceeded")
	// ErrUnreachable reports a peer that is unknown, has left the topology or does not answer.
	ErrUnreachable = errors.New("peer is unreachable")
)

// A DialFunc opens a stream to the node with ID nodeID, which listens at address.
type DialFunc func(ctx context.Context, nodeID, address string) (net.Conn, error)

// DialTCP is the DialFunc for a direct connection.
func DialTCP(ctx context.Context, _, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// Config configures a Node.
type Config struct {
	Credentials *pki.Credentials
	Region      string
	// Listener is closed by Node.Close.
	Listener net.Listener
	Dial     DialFunc
	Meter    *meter.Meter
	// BufferBytes bounds the sum of granted credit and of received chunks whose credit is not released.
	BufferBytes units.Bytes
	// FullPoolWindows sizes credit windows by BufferBytes instead of the bandwidth-delay product, so a
	// relay absorbs a long stall downstream. It is off because it adds no throughput and puts more bytes
	// at risk in one relay. Turn it on to test recovery from a full relay. See journal/flow-control.md.
	FullPoolWindows bool
	// TLSPayload sends chunks in TLS records, which encrypt their sealed payload again. It is off because it costs a
	// relay much more CPU time. Turn it on where a policy or a firewall requires TLS, or where an observer must not
	// match the chunks of two hops by their bytes. A node receives both formats. See journal/hop-encryption.md.
	TLSPayload bool
	// The handlers own their arguments. They run concurrently on reader goroutines and must not block.
	// A chunk is confirmed after HandleChunk returns.
	HandleChunk   func(*Received)
	HandleMessage func(fromID string, message []byte)
	// Logger defaults to slog.Default.
	Logger *slog.Logger

	// areProcessorsBusy is replaced by tests in virtual time, where the real scheduler's state means nothing.
	areProcessorsBusy func() bool
}

// Received is a chunk from a peer. Its owner must release Payload and call ReleaseCredit and ReportFinished, in any
// order.
type Received struct {
	FromID string
	// Lane is unspecified if the chunk used the initial credit of its session.
	Lane    uint32
	Header  []byte
	Payload *buffer.Buffer

	expectedCRC                   uint32
	releaseCredit, reportFinished func()
}

// ReleaseCredit returns the chunk's bytes to the credit pool. Further calls have no effect.
func (r *Received) ReleaseCredit() { r.releaseCredit() }

// ReportFinished tells the sender that the chunk is committed, and confirmed by its next hops. The sender prefers
// the peers with the fewest unfinished bytes. Further calls have no effect.
func (r *Received) ReportFinished() { r.reportFinished() }

// A Node is one gateway's endpoint. Its methods are safe for concurrent use.
type Node struct {
	*components
	peers *peerTable
}

// components are the parts of a node that its peers share.
type components struct {
	*executor
	connector *connector
	egress    *egress
	ingress   *ingress
	cpu       *cpuMonitor
	logger    *slog.Logger
}

// An ingress accounts for what a node's inbound sessions receive, and holds its consumers.
type ingress struct {
	pool          creditPool
	receivedBytes units.Bytes
	capacity      pacing.Ingress
	divisionTime  time.Time
	handleChunk   func(*Received)
	handleMessage func(fromID string, message []byte)
}

// NewNode starts accepting connections on config.Listener.
func NewNode(config Config) *Node {
	c := &components{
		executor: newExecutor(),
		ingress: &ingress{
			pool:          newCreditPool(config.BufferBytes, config.FullPoolWindows),
			handleChunk:   config.HandleChunk,
			handleMessage: config.HandleMessage,
		},
		cpu:    &cpuMonitor{},
		logger: cmp.Or(config.Logger, slog.Default()),
	}
	c.connector = newConnector(config, &c.goroutines)
	c.egress = newEgress(c.cpu)
	peers := &peerTable{
		components: c, ownID: config.Credentials.Identity().Name, ownRegion: config.Region, byID: map[string]*peer{},
	}
	if config.areProcessorsBusy == nil {
		config.areProcessorsBusy = new(processorProbe).areProcessorsBusy
	}
	c.goroutines.Go(acceptor{c, peers, config.Listener}.acceptConnections)
	c.goroutines.Go(monitor{c, peers, config.Meter, config.areProcessorsBusy}.runTicks)
	c.goroutines.Go(sampler{c, peers, &pacing.JitterFilter{}}.runSamples)
	c.goroutines.Go(func() { c.egress.runTimer(c.executor) })
	return &Node{c, peers}
}

// Close closes all connections and fails pending sends. After it returns, no handler runs and nothing is spent.
func (n *Node) Close() {
	n.mutex.Lock()
	n.cancel()
	for _, p := range n.peers.byID {
		p.disconnect(ErrClosed)
	}
	n.mutex.Unlock()
	n.goroutines.Wait()
}

// Update applies a topology. It dials the neighbors on every link that is not dialed on demand, and
// disconnects and refuses the peers that an earlier topology listed and this one does not.
func (n *Node) Update(topology *wire.Topology) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.ctx.Err() != nil {
		return
	}
	n.ingress.pool.isDestination = slices.Contains(topology.GetDestinationRegions(), n.peers.ownRegion)
	n.ingress.pool.applyTopology(topology)
	n.ingress.capacity.SetCapacity(units.Gbps(topology.GetVmIngressGbps()))
	n.egress.applyPlan(topology)
	n.peers.updatePeers(topology.GetPeers())
	isListing := n.peers.ownRegion == topology.GetSourceRegion() && len(topology.GetRoutes()) == 0
	for _, l := range n.egress.links {
		l.connectPeers(isListing)
		l.dispatchChunks()
	}
}

// IsReachable reports whether peerID is a known peer that is not known to be failing.
func (n *Node) IsReachable(peerID string) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p := n.peers.byID[peerID]
	return p != nil && p.isReachable()
}
