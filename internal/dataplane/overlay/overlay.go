// Package overlay multicasts opaque chunks reliably over a job's route trees, and carries
// calls from source gateways to destination gateways.
//
// Chunks are source routed: the header holds the remaining tree, so gateways need not agree
// on a topology epoch. Every gateway keeps a record of the chunks it has handled until their
// source releases them. After a failure the source alone queries those records and orders
// the cheapest holder to resend on only the branches that lack a chunk.
package overlay

import (
	"context"
	"errors"
	"log/slog"
	"net"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/meter"
	"github.com/hopcopy/hopcopy/internal/dataplane/transport"
	"github.com/hopcopy/hopcopy/internal/pki"
)

// MaxMessageBytes bounds a call's request, a call's reply and a chunk handler's reply.
const MaxMessageBytes = 15 * units.MiB

// ErrClosed is returned by operations that Node.Close interrupted.
var ErrClosed = errors.New("overlay node is closed")

// ErrUndeliverable reports a chunk that repeatedly exceeded a gateway's receive pool, half of its BufferBytes.
var ErrUndeliverable = errors.New("chunk is undeliverable")

// A Handler processes a chunk or a call for the destination with index destinationIndex.
// Handlers run concurrently and may block. The payload is read-only, and valid only until
// the handler returns.
type Handler func(ctx context.Context, destinationIndex int, payload []byte) (reply []byte, err error)

// A ChunkHandler is a Handler whose payload is the concatenation of pieces.
type ChunkHandler func(ctx context.Context, destinationIndex int, pieces [][]byte) (reply []byte, err error)

// Config configures a Node.
type Config struct {
	// Credentials identify the gateway; the identity's name is the gateway ID.
	Credentials *pki.Credentials
	Region      string
	Listener    net.Listener
	Dial        transport.DialFunc
	Meter       *meter.Meter
	// BufferBytes bounds chunk memory: loading, receiving and retention together.
	BufferBytes units.Bytes
	// FullPoolWindows and TLSPayload are passed to the transport; see transport.Config.
	FullPoolWindows, TLSPayload bool
	// JobKey authenticates the messages between source and destination gateways. A relay has none.
	JobKey []byte
	// HandleChunk returns the reply that Delivery.OnAcknowledge receives. An error means that
	// the chunk was not processed: the source loads and sends it again. After a failure one
	// chunk may be handled by more than one gateway of a destination. The handler must authenticate the payload.
	HandleChunk ChunkHandler
	// HandleCall returns the reply of Node.Call. An error reaches the caller as a *RemoteError.
	HandleCall Handler
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// A Delivery is one chunk to multicast.
type Delivery struct {
	// Mask has bit i set if the destination with index i needs the chunk.
	Mask uint32
	// DemandMask, together with Mask, selects the planned routes. It holds the destinations for which the plan counts
	// the chunk, including those that an earlier attempt has served.
	DemandMask uint32
	// Size is the memory to reserve for Load. The loaded chunk's length then replaces it.
	Size units.Bytes
	// RemainingBytes estimates what this gateway has yet to send for the job, this chunk included. Zero means unknown.
	RemainingBytes units.Bytes
	// Load returns the chunk, and passes one reference to the overlay. It is called again,
	// never concurrently with itself, when the source must resend. An error ends the delivery.
	Load func(ctx context.Context) (*buffer.Buffer, error)
	// OnAcknowledge is called at most once per destination, and must not block. The callbacks
	// of one delivery never run concurrently with each other.
	OnAcknowledge func(destinationIndex int, reply []byte)
	// OnDone is called exactly once, after the last Load and OnAcknowledge have returned. Its
	// argument is nil if every destination in Mask acknowledged; otherwise it is the error of
	// Load, ErrClosed, or an error that wraps ErrUndeliverable or ErrRejected.
	OnDone func(err error)
	// Closing Aborted, which may be nil, ends an admitted delivery with context.Canceled and cancels its branches.
	Aborted <-chan struct{}
	// Binding, if set, makes the chunks that share it reach one gateway of each destination while that is alive. Their
	// handlers may wait for each other, so the caller must limit how many are open.
	Binding *Binding
}

// A RemoteError is the error that a destination's HandleCall returned.
type RemoteError struct {
	Message string
}

func (e *RemoteError) Error() string { return e.Message }

// Stats is a snapshot of a Node's counters.
type Stats struct {
	// Links is keyed by the receiving region.
	Links map[string]transport.LinkStats
	// BufferedBytes is the chunk memory in use.
	BufferedBytes units.Bytes
	// RoutedBytes counts the open deliveries that neither load nor wait for a route.
	RoutedBytes units.Bytes
	// PendingBytes counts, by next region, the chunks whose receipt it has not confirmed.
	PendingBytes map[string]units.Bytes
	// ReceivedBytes counts the chunk bytes that arrived from other gateways.
	ReceivedBytes units.Bytes
	WaitTimes     WaitTimes
	// ResentBytes counts the chunks that this source gateway, or a holder on its order, sent for a second time.
	ResentBytes units.Bytes
	// ResentCost is the price of ResentBytes over all links of the replacement trees.
	ResentCost units.Money
	// FaultyRelayIDs lists the relays that corrupt chunks, which wait until those leave the topology.
	FaultyRelayIDs []string
	// Idle reports that no delivery or call is open and no chunk is queued, handled or retained.
	Idle bool
}
