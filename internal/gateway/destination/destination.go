// Package destination implements a gateway's destination role: it commits chunks, answers the calls of source
// gateways and finishes a job. Apart from streamed parts it keeps no transfer state, so any gateway of a
// destination can handle any chunk or call. See journal/stateless-destinations.md.
package destination

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/dataplane/codec"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/gateway/reuse"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// Config configures a Destination.
type Config struct {
	ClusterID, JobID, GatewayID string
	// Index selects one of the destinations in Assignment.
	Index      int
	Assignment *wire.Assignment
	Key        *chunk.Key
	// GetStore returns the same store on every call. The caller of New closes it.
	GetStore func() (store.Store, error)
	// GetSupplierStore is GetStore of another destination in the gateway's region.
	GetSupplierStore func(index int) (store.Store, error)
	// OpenAncestor opens a location that contains the destination, or a prefix below it in a bucket.
	// Its caller closes the store.
	OpenAncestor func(ctx context.Context, url string) (store.Store, error)
	// MemoryLimit bounds the decrypted chunks that are being committed. A larger chunk is committed alone.
	MemoryLimit units.Bytes
	// HeldParts is shared by all destinations of the gateway.
	HeldParts *HeldPartPool
	Logger    *slog.Logger
	// Warn, if set, receives what the user should know about the destination.
	Warn func(message string)
}

// Destination serves one destination of a job. Its methods are safe for concurrent use.
type Destination struct {
	config            Config
	policy            compare.Policy
	tokens            tokenValidator
	memory            *semaphore.Weighted
	writeSlots        writeSlots
	writers           *writerProvider
	intents           *receipt.IntentLog
	streams           streamTable
	copier            *reuse.Copier
	suppliers         supplierTable
	lockedDirectories lockedDirectoryCache
	snapshot          finishSnapshot
	markerSuspender   markerSuspender
	// recordedNestedRoots has a key for each file that recordNestedRoot has written, or has skipped in a dry run.
	recordedNestedRoots sync.Map
	nestedRootCount     atomic.Int64
	// markerPass is the last pass in which this gateway has written or found the marker of a shared root.
	markerPass atomic.Uint32
	// hasNestedRoot and hasEnclosingRoot are the parts of the result of hasOtherRoots.
	hasNestedRoot    atomic.Bool
	hasEnclosingRoot atomic.Pointer[bool]
	// hasKeptCopy means that warnOfKeptCopy has warned.
	hasKeptCopy atomic.Bool
	// hasUnreadableRoot means that warnOfUnreadableRoot has warned.
	hasUnreadableRoot atomic.Bool
	// hasKeptSentinel is set once warnOfKeptSentinel has warned.
	hasKeptSentinel atomic.Bool
	// hasWithdrawnMarker means that this gateway has fenced the withdrawal of a nested copy's marker.
	hasWithdrawnMarker atomic.Bool
	// catalog is dropped when the transfer starts.
	catalog atomic.Pointer[reuse.Catalog]
	// firstKeys maps a pass number to the oldest key of the first receipt file that this gateway wrote for it.
	firstKeys sync.Map
	// withdrawalMutex serializes recordWithdrawal.
	withdrawalMutex concurrent.IOMutex
	// recordedMounts has a key for each recordedMount.
	recordedMounts sync.Map
	// listingSalts maps the salt of each list task to its *listingPreparation.
	listingSalts sync.Map
	// deniedReceiptBits holds the permission bits that this gateway has removed from the receipts.
	deniedReceiptBits atomic.Uint32
	// hasRestrictedReceipts means that this gateway has applied the restriction of earlier jobs.
	hasRestrictedReceipts atomic.Bool

	inventoryServerMutex concurrent.IOMutex
	inventoryServer      *compare.InventoryServer
}

func (c Config) getLocation() *hopcopyv1.Location {
	return c.Assignment.GetSpec().GetDestinations()[c.Index]
}

// New returns a Destination. It does not access the store.
func New(config Config) (*Destination, error) {
	policy, err := compare.NewPolicy(config.Assignment.GetSpec(), config.Index)
	if err != nil {
		return nil, err
	}
	d := &Destination{
		config:     config,
		policy:     policy,
		memory:     semaphore.NewWeighted(int64(config.MemoryLimit)),
		writeSlots: newWriteSlots(config.getLocation().GetUrl(), config.MemoryLimit),
	}
	d.writers = &writerProvider{
		destinationLocker: destinationLocker{config: config, origin: describeOrigin(config)},
		getTopology:       d.tokens.getTopology,
		findOtherMarkers:  d.findOtherMarkers,
	}
	d.intents = receipt.NewIntentLog(func(ctx context.Context, name string, content []byte) error {
		return d.writers.useWriter(ctx, func(writer store.Writer) error { return writer.WriteMetadata(ctx, name, content) })
	})
	d.suppliers.config = &d.config
	d.streams.destinationIndex, d.streams.writePart, d.streams.tokens = config.Index, d.writeStreamedPart, &d.tokens
	if !storeurl.GetFeatures(config.getLocation().GetUrl()).StreamsParts {
		d.streams.heldParts = config.HeldParts
	}
	d.copier = reuse.NewCopier(manifest.NewLayout(config.Assignment), config.MemoryLimit, d.reserveMemory)
	d.policy.JobID = config.JobID
	d.policy.CheckNestedOwner = d.resolveNestedOwner
	d.policy.CheckNestedFilter = d.inspectSubdirectory
	d.policy.FindOtherReceipts = d.findOtherReceipts
	d.policy.FindOtherDeletions = d.findOtherDeletions
	return d, nil
}

// UpdateTopology revokes the tokens that topology invalidates. Lost gateways are fenced before the next write.
func (d *Destination) UpdateTopology(topology *wire.Topology) { d.tokens.setTopology(topology) }

// runRequest calls handle while token is valid, and after the receipts are restricted for its pass.
func (d *Destination) runRequest(
	ctx context.Context, token *wire.FencingToken, handle func(context.Context) error,
) error {
	return d.tokens.runRequest(ctx, token, func(ctx context.Context) error {
		if err := d.restrictReceipts(ctx, token.GetPass()); err != nil {
			return err
		}
		return handle(ctx)
	})
}

// Close releases the writer and open listings. No other method may be running.
func (d *Destination) Close() error {
	d.streams.workers.Wait()
	d.intents.Close()
	if d.inventoryServer != nil {
		d.inventoryServer.Close()
	}
	return d.writers.close()
}

// reserveMemory blocks until there is memory for size bytes of content.
func (d *Destination) reserveMemory(ctx context.Context, size units.Bytes) (release func(), err error) {
	d.catalog.Store(nil)
	weight := int64(min(size, d.config.MemoryLimit))
	return func() { d.memory.Release(weight) }, d.memory.Acquire(ctx, weight)
}

// HandleChunk commits the sealed chunk in pieces, and returns its sealed acknowledgement.
// An error means that the chunk must be delivered again; store errors are part of the acknowledgement.
func (d *Destination) HandleChunk(ctx context.Context, pieces ...[]byte) ([]byte, error) {
	arrivalTime := time.Now()
	size, err := chunk.ReadOpenedSize(pieces...)
	if err != nil {
		return nil, err
	}
	release, err := d.reserveMemory(ctx, size)
	if err != nil {
		return nil, err
	}
	release = sync.OnceFunc(release)
	defer release()
	opened, err := d.config.Key.OpenChunk(pieces...)
	if failure, isFailure := errors.AsType[*chunk.TranscodingError](err); isFailure {
		return d.sealReply(ctx, failure.ChunkID, nil, err)
	}
	if err != nil {
		return nil, err
	}
	defer opened.Release()
	reply := &wire.DestinationReply{IsTranscoderBacklogged: codec.IsOverloaded()}
	switch part := opened.Part; {
	case part != nil && part.Stream != (chunk.Stream{}):
		release() // The range may wait for an earlier one that needs memory. Its source limits both.
		err = d.streams.handleRange(ctx, opened.Body, opened.GetPartContent())
	case opened.Reservation != nil:
		release()
		err = d.streams.handleReservation(ctx, opened.Body)
	case part != nil:
		// A part publishes nothing, and its identity includes its source version, so it outlives its token.
		err = d.writers.useWriter(ctx, func(writer store.Writer) error {
			return writer.PutPart(ctx, part.Upload, part.Part, opened.GetPartContent())
		})
	default:
		err = d.runRequest(ctx, opened.Token, func(ctx context.Context) error {
			defer d.startServerCheck(ctx, opened.Token.GetPass())()
			return d.writers.useWriter(ctx, func(writer store.Writer) error {
				d.guardObjects(writer, opened.Objects, opened.MayReplace, opened.Token.GetPass().GetStartUnixNanos())
				if err := d.applyChunkConditions(ctx, opened.Token.GetPass(), opened.Objects, opened.Conditions); err != nil {
					return err
				}
				return d.putObjects(ctx, writer, opened.Token.GetPass(), opened.Objects, reply)
			})
		})
		reply.CommitMillis = uint32(time.Since(arrivalTime).Milliseconds())
	}
	if errors.Is(err, chunk.ErrInvalid) {
		return nil, err
	}
	return d.sealReply(ctx, opened.ID, reply, err)
}

// startServerCheck lets the test of an S3-compatible server overlap the claim.
func (d *Destination) startServerCheck(ctx context.Context, pass *wire.Pass) (wait func()) {
	target, _ := d.config.GetStore() // The write reports an error.
	if checker, isChecker := target.(store.ServerChecker); isChecker && !d.config.Assignment.GetSpec().GetDryRun() {
		return checker.StartServerCheck(ctx, scope{d.config.JobID, pass.GetNumber()}.formatDataID())
	}
	return func() {}
}

func (d *Destination) putObjects(
	ctx context.Context, writer store.Writer, pass *wire.Pass, objects []store.WholeObject, reply *wire.DestinationReply,
) error {
	results := make([]store.PutResult, len(objects))
	admitted := objects[:0:0]
	for i := range objects {
		if err := d.checkSentinelAfterLoss(objects[i].Source.Key); err != nil {
			return err
		}
		switch results[i].Err = d.checkPublication(ctx, pass, objects[i].Source.Key); {
		case results[i].Err == nil && len(admitted) == i:
			admitted = objects[: i+1 : i+1] // Only an object that follows a rejected one makes append copy them.
		case results[i].Err == nil:
			admitted = append(admitted, objects[i])
		case !errors.Is(results[i].Err, errSentinelKept):
			return results[i].Err
		}
	}
	written, err := d.writeSlots.putObjects(ctx, writer, admitted)
	if err != nil {
		return err
	}
	for i := range results {
		if results[i].Err == nil {
			results[i], written = written[0], written[1:]
		}
	}
	return encodeResults(results, reply)
}

func encodeResults(results []store.PutResult, reply *wire.DestinationReply) error {
	reply.Versions = make([][]byte, len(results))
	reply.ObjectErrors = map[uint32]*wire.DestinationError{}
	versionBytes := 0
	for index := range results {
		versionBytes += len(results[index].Version)
	}
	versions := make([]byte, 0, versionBytes)
	for index, result := range results {
		if errors.Is(result.Err, store.ErrFenced) {
			return result.Err
		}
		versions = append(versions[len(versions):], result.Version...)
		reply.Versions[index] = slices.Clip(versions)
		if result.Err != nil {
			reply.ObjectErrors[uint32(index)] = outcome.EncodeError(result.Err)
		}
	}
	return nil
}

// sealReply seals reply, or storeErr if it is not nil. A stopping gateway leaves the request to another one.
func (d *Destination) sealReply(
	ctx context.Context, requestID chunk.ID, reply *wire.DestinationReply, storeErr error,
) ([]byte, error) {
	if storeErr != nil {
		if isInterrupted(ctx, storeErr) {
			return nil, storeErr
		}
		reply = &wire.DestinationReply{Error: outcome.EncodeError(storeErr)}
	}
	return d.config.Key.SealReply(d.config.Index, requestID, reply)
}

func isInterrupted(ctx context.Context, err error) bool {
	return ctx.Err() != nil || outcome.ClassifyError(err) == outcome.Interrupted
}

func (d *Destination) annotateError(err error) error {
	return fmt.Errorf("destination %s: %w", d.config.getLocation().GetUrl(), err)
}
