// Package source implements a gateway's source role: it lists the source, and transfers assigned segments.
// The gateway that is assigned a segment tracks its chunks, completes its uploads and has its receipts written.
package source

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/dataplane/overlay"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// entryBytes approximates the memory of one entry of an open segment.
	entryBytes = 512
	// maxSegmentEntryCount is the reservation for a segment that has not been read yet.
	maxSegmentEntryCount = recordfile.MaxRecords
	minOpenEntryCount    = 4 * maxSegmentEntryCount
)

// Network is the part of overlay.Node that a source uses.
type Network interface {
	chunk.Network
	StartDelivery(ctx context.Context, delivery overlay.Delivery) error
	Call(ctx context.Context, destinationIndex int, affinity uint64, request []byte) ([]byte, error)
}

// Config configures a Source.
type Config struct {
	JobID, GatewayID string
	Assignment       *wire.Assignment
	Key              *chunk.Key
	Network          Network
	// GetSourceStore and GetWorkStore are called on first use. The caller of New closes the stores.
	GetSourceStore, GetWorkStore func() (store.Store, error)
	// GetAncestorStore is GetSourceStore for the directory at url, above the source.
	GetAncestorStore func(url string) (store.Store, error)
	// MemoryLimit bounds the entries of open segments.
	MemoryLimit units.Bytes
	// RequestReport is called when the source needs more segments. It must not block.
	RequestReport func()
	// LeaderRoundTripTime is the least time from such a report to the segments.
	LeaderRoundTripTime time.Duration
}

// Source runs the list and segment tasks of one gateway. Its methods are safe for concurrent use.
type Source struct {
	gate         streamGate
	config       Config
	layout       manifest.Layout
	historyJob   *history.Job
	destinations []*destinationClient
	getStores    func() (*stores, error)
	// compressor is nil if the job disables compression.
	compressor *chunk.Compressor
	readers    *readerPool
	entrySlots *semaphore.Weighted
	// yieldSlots counts the transfers that inspect their destinations after they have yielded their dispatch turn.
	yieldSlots *semaphore.Weighted
	// Transfers reserve entry slots in task order. Those with the same demand mask also start their chunks in that
	// order, for which dispatchOrders maps that mask to a *ticketQueue.
	reservationOrder        ticketQueue
	dispatchOrders          sync.Map
	streams                 *streamPool
	backlog                 *backlog
	revocations             revocations
	previousPasses          atomic.Pointer[shard.PreviousPasses]
	packLatency             latencyEstimate
	payloadBytes, wireBytes atomic.Int64
	transcodedBytes         atomic.Int64
	loadingBytes            atomic.Int64
	topologyEpoch           atomic.Uint64
	// The generation of listingRecord is the pass, and that of lostCommitsRecord the time in wire.SegmentTask.
	listingRecord, lostCommitsRecord recordIndexCache
	// getRules compiles the job's filters once for all list tasks.
	getRules func() (*compare.Rules, error)
}

type stores struct {
	source, work store.Store
	reconciler   *compare.Reconciler
}

// New returns a Source. It does not access a store.
func New(config Config) *Source {
	spec := config.Assignment.GetSpec()
	layout := manifest.NewLayout(config.Assignment)
	s := &Source{
		config:     config,
		layout:     layout,
		historyJob: history.DescribeJob(config.JobID, spec),
		readers:    newReaderPool(backend.CountReaders(spec.GetSource().GetUrl())),
		entrySlots: semaphore.NewWeighted(max(int64(config.MemoryLimit/entryBytes), minOpenEntryCount)),
		yieldSlots: semaphore.NewWeighted(maxYieldedTaskCount),
		streams:    newStreamPool(),
		backlog:    newBacklog(layout.ChunkBytes, config.RequestReport),
	}
	s.getRules = concurrent.CacheResult(func() (*compare.Rules, error) { return compare.CompileRules(spec) })
	s.getStores = concurrent.CacheSuccess(s.openStores)
	if !spec.GetDisableCompression() {
		s.compressor = chunk.NewCompressor()
	}
	for index, location := range spec.GetDestinations() {
		s.destinations = append(s.destinations,
			&destinationClient{index: index, url: location.GetUrl(), key: config.Key, network: config.Network})
	}
	return s
}

func (s *Source) openStores() (*stores, error) {
	var work store.Store
	var workErr error
	var opening sync.WaitGroup
	opening.Go(func() { work, workErr = s.config.GetWorkStore() })
	source, sourceErr := s.config.GetSourceStore()
	opening.Wait()
	if err := errors.Join(sourceErr, workErr); err != nil {
		return nil, err
	}
	reconciler := compare.NewReconciler(s.config.Assignment.GetSpec(), source, work, s.getListingDestinations(),
		s.layout, s.config.MemoryLimit)
	return &stores{source, work, reconciler}, nil
}

func (s *Source) getListingDestinations() []compare.Destination {
	destinations := make([]compare.Destination, len(s.destinations))
	for index, client := range s.destinations {
		destinations[index] = client
	}
	return destinations
}

// UpdateTopology applies the planned rate, the empty destinations and the compression requirement.
func (s *Source) UpdateTopology(topology *wire.Topology) {
	s.topologyEpoch.Store(topology.GetEpoch())
	s.revocations.applyTopology(topology)
	if s.compressor != nil {
		s.compressor.SetRequired(topology.GetRequireCompression() || s.config.Assignment.GetSpec().GetMaximizeCompression())
		s.compressor.SetTranscodedShare(topology.GetTranscodedShare())
	}
	for index, destination := range s.destinations {
		destination.emptiness.setEmpty(topology.GetEmptyDestinationMask()&(1<<index) != 0)
	}
	totalRate := 0.0
	for _, route := range topology.GetRoutes() {
		totalRate += route.GetGbps()
	}
	plannedRate := units.Gbps(totalRate / float64(max(topology.GetSourceCount(), 1)))
	s.backlog.setPlannedRate(plannedRate)
	needsSync := func(client *destinationClient) bool { return storeurl.GetFeatures(client.url).NeedsSync }
	if slices.ContainsFunc(s.destinations, needsSync) {
		s.streams.setPlannedRate(plannedRate)
	}
}

// SetAutonomy sets the work that the source holds beyond what keeps it busy. It may be nil.
func (s *Source) SetAutonomy(autonomy *wire.Autonomy) { s.backlog.setAutonomy(autonomy) }

// FillReport sets the source's counters and its request for segments.
func (s *Source) FillReport(report *wire.Report) {
	report.LoadingBytes = s.loadingBytes.Load() // First, so that no chunk is missing from both counters.
	report.PayloadBytes = s.payloadBytes.Load()
	report.WireBytes = s.wireBytes.Load()
	report.TranscodedBytes = s.transcodedBytes.Load()
	limit := s.backlog.publishLimit()
	report.SegmentBytesLimit = int64(limit.bytes)
	report.SegmentCountLimit = limit.segmentCount
	report.ListTaskLimit = uint32(s.computeListTaskLimit())
	for index, client := range s.destinations {
		if count := client.nestedRootCount.Load(); count > 0 {
			report.NestedRootCounts = append(report.NestedRootCounts, make([]int64, index+1-len(report.NestedRootCounts))...)
			report.NestedRootCounts[index] = count
		}
	}
}
