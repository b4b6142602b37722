package overlay

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/meter"
	"github.com/hopcopy/hopcopy/internal/dataplane/transport"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	testChunkBytes = 256 * units.KiB
	testLinkPrice  = 0.02
	testTimeout    = 2 * time.Minute
)

// A testNetwork runs gateways on loopback. A gateway's ID is "REGION-NUMBER", and the source region is "source".
type testNetwork struct {
	t            *testing.T
	authority    *pki.Authority
	destinations []string
	chunkBytes   units.Bytes
	bufferBytes  units.Bytes
	// pieceBytes is zero if chunks travel whole.
	pieceBytes units.Bytes
	// maxInFlightBytes is zero for the default.
	maxInFlightBytes units.Bytes
	// beforeChunk runs at the start of each chunk handler.
	beforeChunk func(ctx context.Context, gatewayID string) error
	handleCall  func(ctx context.Context, gatewayID string, request []byte) ([]byte, error)

	nodes         map[string]*Node
	updaters      map[string]func(*wire.Topology)
	peers         []*wire.Peer
	routes        []*hopcopyv1.Route
	resendLinks   []*hopcopyv1.Link
	postponedMask uint32
	messagePaths  []*wire.RegionPath

	hasDefaultWindows bool

	// dialedPairs has the IDs of the two ends of each connection as a key.
	dialedPairs sync.Map
	frozenID    atomic.Pointer[string]
	// stalledPair holds the IDs of a sender and a receiver between which only small writes pass.
	stalledPair  atomic.Pointer[[]string]
	wireBytes    atomic.Int64
	handledCount atomic.Int64
	// corruptionCount is the number of writes of opaque payload that are yet to be corrupted.
	corruptionCount atomic.Int64
}

func newTestNetwork(t *testing.T, destinations ...string) *testNetwork {
	t.Parallel()
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	return &testNetwork{
		t:            t,
		authority:    authority,
		destinations: destinations,
		chunkBytes:   testChunkBytes,
		bufferBytes:  128 * units.MiB,
		beforeChunk:  func(context.Context, string) error { return nil },
		nodes:        map[string]*Node{},
		updaters:     map[string]func(*wire.Topology){},
	}
}

// A testConn counts the stream bytes of both directions, and blocks while either end is frozen.
type testConn struct {
	net.Conn
	network    *testNetwork
	gatewayIDs []string
	ctx        context.Context
	cancel     context.CancelFunc
}

func (c testConn) passBytes(count int) {
	c.network.wireBytes.Add(int64(count))
	if frozenID := c.network.frozenID.Load(); frozenID != nil && slices.Contains(c.gatewayIDs, *frozenID) {
		<-c.ctx.Done()
	}
}

func (c testConn) Read(data []byte) (int, error) {
	count, err := c.Conn.Read(data)
	c.passBytes(count)
	if c.ctx.Err() != nil {
		return 0, net.ErrClosed
	}
	return count, err
}

func (c testConn) Write(data []byte) (int, error) {
	concurrent.PollUntil(c.ctx, 10*time.Millisecond, func() bool {
		pair := c.network.stalledPair.Load()
		return len(data) < 4096 || pair == nil || !slices.Equal(*pair, c.gatewayIDs)
	})
	c.passBytes(len(data))
	if len(data) > 1024 && isZero(data) && c.network.corruptionCount.Add(-1) >= 0 {
		data = append([]byte{1}, data[1:]...)
	}
	return c.Conn.Write(data)
}

func isZero(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }

func (c testConn) Close() error {
	defer c.cancel()
	return c.Conn.Close()
}

func (w *testNetwork) newDialer(gatewayID string) transport.DialFunc {
	return func(ctx context.Context, peerID, address string) (net.Conn, error) {
		w.dialedPairs.Store([2]string{gatewayID, peerID}, true)
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithCancel(w.t.Context())
		return testConn{conn, w, []string{gatewayID, peerID}, ctx, cancel}, nil
	}
}

func (w *testNetwork) addPeer(gatewayID string) transport.Config {
	credentials, err := w.authority.IssueCredentials(pki.Identity{Role: pki.RoleGateway, Name: gatewayID, JobID: "job"})
	require.NoError(w.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(w.t, err)
	meter := meter.NewMeter(0)
	meter.ApplyGrant(1, math.MaxInt64/2)
	region, _, _ := strings.Cut(gatewayID, "-")
	w.peers = append(w.peers, &wire.Peer{Id: gatewayID, Region: region, Address: listener.Addr().String()})
	return transport.Config{
		Credentials: credentials, Region: region, Listener: listener, Dial: w.newDialer(gatewayID), Meter: meter,
		BufferBytes: w.bufferBytes, Logger: slog.New(slog.DiscardHandler),
	}
}

func (w *testNetwork) startGateways(gatewayIDs ...string) {
	for _, gatewayID := range gatewayIDs {
		base := w.addPeer(gatewayID)
		var jobKey []byte
		if base.Region == "source" || slices.Contains(w.destinations, base.Region) {
			jobKey = []byte("job key")
		}
		node, err := NewNode(Config{
			Credentials:     base.Credentials,
			Region:          base.Region,
			Listener:        base.Listener,
			Dial:            base.Dial,
			Meter:           base.Meter,
			BufferBytes:     base.BufferBytes,
			Logger:          base.Logger,
			FullPoolWindows: !w.hasDefaultWindows,
			JobKey:          jobKey,
			HandleChunk: func(ctx context.Context, _ int, pieces [][]byte) ([]byte, error) {
				payload := bytes.Join(pieces, nil)
				if err := w.beforeChunk(ctx, gatewayID); err != nil {
					return nil, err
				}
				assert.Len(w.t, payload, int(w.chunkBytes))
				assert.Equal(w.t, payload[:8], payload[len(payload)-8:])
				if !isZero(payload[8 : len(payload)-8]) {
					return nil, errors.New("payload is corrupt")
				}
				w.handledCount.Add(1)
				return bytes.Clone(payload[:8]), nil
			},
			HandleCall: func(ctx context.Context, _ int, request []byte) ([]byte, error) {
				return w.handleCall(ctx, gatewayID, request)
			},
		})
		require.NoError(w.t, err)
		w.t.Cleanup(node.Close)
		w.nodes[gatewayID] = node
		w.updaters[gatewayID] = node.Update
	}
}

// interceptMessages routes all messages between the source and region through a gateway that
// forwards countCopies(message) copies of each. Calls of countCopies are serialized.
func (w *testNetwork) interceptMessages(region string, countCopies func(*wire.OverlayMessage) int) {
	var mutex sync.Mutex
	mutex.Lock()
	defer mutex.Unlock()
	var node *transport.Node
	config := w.addPeer("interceptor-1")
	var peers map[gatewayKey]*wire.Peer
	config.HandleMessage = func(_ string, data []byte) {
		message := &wire.OverlayMessage{}
		assert.NoError(w.t, proto.Unmarshal(data, message))
		mutex.Lock()
		defer mutex.Unlock()
		for range countCopies(message) {
			_ = node.SendMessage(w.t.Context(), peers[gatewayKey(message.GetTarget())].GetId(), data)
		}
	}
	node = transport.NewNode(config)
	w.t.Cleanup(node.Close)
	w.updaters["interceptor-1"] = func(topology *wire.Topology) {
		node.Update(topology)
		mutex.Lock()
		defer mutex.Unlock()
		peers = newView(topology).peers
	}
	w.messagePaths = append(w.messagePaths, &wire.RegionPath{Regions: []string{"source", "interceptor", region}})
}

// newRoute builds a route from paths such as "source>relay>east".
func newRoute(gbps float64, mask uint32, paths ...string) *hopcopyv1.Route {
	planned := &hopcopyv1.Route{Gbps: gbps, DestinationMask: mask}
	for _, path := range paths {
		regions := strings.Split(path, ">")
		for index, region := range regions[1:] {
			planned.Links = append(planned.Links, &hopcopyv1.Link{Src: regions[index], Dst: region, UsdPerGb: testLinkPrice})
		}
	}
	return planned
}

// publishRoutes sends every gateway a topology with the current peers and the given routes.
func (w *testNetwork) publishRoutes(routes ...*hopcopyv1.Route) {
	w.routes = routes
	for _, peer := range w.peers {
		topology := &wire.Topology{
			SourceRegion: "source", DestinationRegions: w.destinations, Peers: slices.Clone(w.peers),
			MessagePaths: w.messagePaths, MaxInFlightBytes: int64(cmp.Or(w.maxInFlightBytes, 64*units.MiB)),
			MaxChunkBytes: int64(cmp.Or(w.pieceBytes, w.chunkBytes)),
		}
		topology.Peers = slices.DeleteFunc(topology.Peers,
			func(other *wire.Peer) bool { return !other.GetRecentSlots().Overlaps(peer.GetRecentSlots()) })
		if peer.GetRegion() == "source" {
			topology.SourceCount = int32(w.countPeers("source"))
			topology.Routes = routes
			topology.ResendLinks = w.resendLinks
			topology.PostponedMask = w.postponedMask
		}
		for _, link := range w.resendLinks {
			if link.GetSrc() == peer.GetRegion() {
				topology.Links = append(topology.Links,
					&wire.OutgoingLink{Region: link.GetDst(), ConnectionCount: 2, DialsOnDemand: true})
			}
		}
		for _, planned := range routes {
			for _, link := range planned.GetLinks() {
				if link.GetSrc() == peer.GetRegion() {
					topology.Links = append(topology.Links,
						&wire.OutgoingLink{Region: link.GetDst(), Gbps: planned.GetGbps(), ConnectionCount: 2})
				}
			}
		}
		w.updaters[peer.GetId()](topology)
	}
}

func (w *testNetwork) countPeers(region string) (count int) {
	for _, peer := range w.peers {
		if peer.GetRegion() == region && peer.IsActive() {
			count++
		}
	}
	return count
}

// setSlots gives a gateway slots in the next published topology. It keeps those of earlier calls as former slots.
func (w *testNetwork) setSlots(gatewayID string, slots wire.SlotMask) {
	index := slices.IndexFunc(w.peers, func(peer *wire.Peer) bool { return peer.GetId() == gatewayID })
	peer := proto.CloneOf(w.peers[index])
	if peer.UncoveredSlots != 0 {
		peer.FormerSlots = uint64(peer.GetRecentSlots() &^ slots)
	}
	peer.UncoveredSlots = uint64(^slots)
	w.peers[index] = peer
}

// killGateway closes a gateway, and omits it from the next published topology.
func (w *testNetwork) killGateway(gatewayID string) {
	w.nodes[gatewayID].Close()
	w.peers = slices.DeleteFunc(w.peers, func(peer *wire.Peer) bool { return peer.GetId() == gatewayID })
}

// countSentChunks returns the number of chunks that the gateways of region src delivered to region dst.
func (w *testNetwork) countSentChunks(src, dst string) int {
	var total units.Bytes
	for _, node := range w.nodes {
		if node.config.Region == src {
			total += node.Stats().Links[dst].DeliveredBytes
		}
	}
	return int(total / w.chunkBytes)
}

func (w *testNetwork) waitUntil(description string, condition func() bool) {
	w.t.Helper()
	require.Eventually(w.t, condition, testTimeout, 5*time.Millisecond, description)
}

func (w *testNetwork) waitUntilIdle() {
	w.t.Helper()
	for gatewayID, node := range w.nodes {
		w.waitUntil(gatewayID+" is idle", func() bool { return node.Stats().Idle })
	}
}

// blockHandlers blocks the chunk handlers of gateways whose ID starts with prefix until unblock is called.
func (w *testNetwork) blockHandlers(prefix string) (blockedCount *atomic.Int64, unblock func()) {
	blockedCount = new(atomic.Int64)
	unblocked := make(chan struct{})
	w.beforeChunk = func(ctx context.Context, gatewayID string) error {
		if strings.HasPrefix(gatewayID, prefix) {
			blockedCount.Add(1)
			select {
			case <-unblocked:
			case <-ctx.Done():
			}
		}
		return ctx.Err()
	}
	return blockedCount, func() { close(unblocked) }
}

// A testTransfer is a sequence of deliveries from one gateway.
type testTransfer struct {
	network    *testNetwork
	chunkCount int
	loadCount  atomic.Int64
	results    chan error
}

// startTransfer delivers chunkCount chunks, each stamped with its index at both ends. It checks
// that a successful delivery had exactly one acknowledgement, with the right reply, per destination.
func (w *testNetwork) startTransfer(gatewayID string, mask uint32, chunkCount int) *testTransfer {
	transfer := &testTransfer{network: w, chunkCount: chunkCount, results: make(chan error, chunkCount)}
	node := w.nodes[gatewayID]
	go func() {
		for index := range chunkCount {
			if err := node.StartDelivery(w.t.Context(), transfer.newDelivery(index, mask)); err != nil {
				transfer.results <- err
			}
		}
	}()
	return transfer
}

func (r *testTransfer) newDelivery(index int, mask uint32) Delivery {
	t := r.network.t
	size := r.network.chunkBytes
	stamp := binary.BigEndian.AppendUint64(nil, uint64(index))
	var acknowledgedMask uint32
	return Delivery{
		Mask: mask,
		Size: size,
		Load: func(context.Context) (*buffer.Buffer, error) {
			r.loadCount.Add(1)
			loaded := buffer.Get(int(size))
			clear(loaded.Bytes())
			copy(loaded.Bytes(), stamp)
			copy(loaded.Bytes()[size-8:], stamp)
			return loaded, nil
		},
		OnAcknowledge: func(destinationIndex int, reply []byte) {
			assert.Equal(t, stamp, reply)
			assert.Zero(t, acknowledgedMask&(1<<destinationIndex), "duplicate acknowledgement")
			acknowledgedMask |= 1 << destinationIndex
		},
		OnDone: func(err error) {
			if err == nil && acknowledgedMask != mask {
				err = errors.New("delivery succeeded with the wrong acknowledgements")
			}
			r.results <- err
		},
	}
}

// requireResults waits for every delivery to end with expectedError, which is nil for success.
func (r *testTransfer) requireResults(expectedError error) {
	r.network.t.Helper()
	r.network.waitUntil("all deliveries are done", func() bool { return len(r.results) == r.chunkCount })
	for range r.chunkCount {
		require.ErrorIs(r.network.t, <-r.results, expectedError)
	}
}
