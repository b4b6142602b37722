package compare

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/migration"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/shard"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const testSourceID receipt.SourceID = "source"

// testingT is the part of testing.T, testing.B and rapid.T that the fixture uses.
type testingT interface {
	require.TestingT
	Cleanup(func())
	Context() context.Context
}

// testDestination is an inventory server behind a link that delays and counts calls.
type testDestination struct {
	*fakestore.Store
	inventoryServer *InventoryServer
	stagedParts     []store.Part
	roundTrip       time.Duration

	inventoryCalls, inspectCalls, removedCalls, wireBytes atomic.Int64
}

func (d *testDestination) ListInventory(
	ctx context.Context, request *wire.ListInventoryRequest,
) (*wire.ListInventoryResponse, error) {
	d.inventoryCalls.Add(1)
	return callOverLink(ctx, d, request, d.inventoryServer.ListInventory)
}

func (d *testDestination) InspectObjects(
	ctx context.Context, request *wire.InspectObjectsRequest,
) (*wire.InspectObjectsResponse, error) {
	d.inspectCalls.Add(1)
	return callOverLink(ctx, d, request, d.inventoryServer.InspectObjects)
}

func (d *testDestination) ListRemoved(
	ctx context.Context, request *wire.ListRemovedRequest,
) (*wire.ListRemovedResponse, error) {
	d.removedCalls.Add(1)
	return callOverLink(ctx, d, request, d.inventoryServer.ListRemoved)
}

func callOverLink[Request, Response proto.Message](ctx context.Context, d *testDestination, request Request,
	handle func(context.Context, Request) (Response, error),
) (Response, error) {
	time.Sleep(d.roundTrip / 2)
	response, err := handle(ctx, request)
	time.Sleep(d.roundTrip / 2)
	d.wireBytes.Add(int64(proto.Size(request) + proto.Size(response)))
	return response, err
}

// fixture is a source with two destinations, and a stand-in for the coordinator and the data path.
type fixture struct {
	t            testingT
	source       *fakestore.Store
	destinations [2]*testDestination
	config       Config
	batches      []*wire.ListBatch
	jobCount     int64
}

func newFixture(t testingT) *fixture {
	f := &fixture{t: t, source: fakestore.New()}
	f.config = Config{
		Source: f.source, Work: fakestore.New(), JobID: "job-0", Pass: 1, Layout: manifest.Layout{ChunkBytes: 1024},
	}
	f.config.GetAncestorStore = func(string) (store.Store, error) { return fakestore.New(), nil }
	f.config.Emit = func(batch *wire.ListBatch) error {
		f.batches = append(f.batches, batch)
		return nil
	}
	for i := range f.destinations {
		destination := &testDestination{Store: fakestore.New()}
		destination.inventoryServer = NewInventoryServer(destination.Store, Policy{SourceID: testSourceID}, 0,
			func(context.Context, store.Upload) ([]store.Part, error) {
				return destination.stagedParts, nil
			})
		t.Cleanup(destination.inventoryServer.Close)
		f.destinations[i] = destination
		f.config.Destinations = append(f.config.Destinations, destination)
	}
	return f
}

// setExisting gives the source and the destinations the value of --existing.
func (f *fixture) setExisting(existing hopcopyv1.ExistingPolicy) {
	f.config.spec = &hopcopyv1.JobSpec{Selection: &hopcopyv1.Selection{Existing: existing}}
	f.config.options.Existing = existing
	for _, destination := range f.destinations {
		destination.inventoryServer.policy.Existing = existing
	}
}

func (f *fixture) newReconciler() *Reconciler {
	return NewReconciler(f.config.spec, f.source, f.config.Work, f.config.Destinations, f.config.Layout, 0)
}

func (f *fixture) streamPass(pass uint32) pipeline.Stream[manifest.Segment] {
	return shard.Reader{Work: f.config.Work, JobID: f.config.JobID, Decode: manifest.DecodeSegment}.StreamPass(pass)
}

// formatKey returns keys that ascend with index. It avoids fmt, which would dominate the benchmark.
func formatKey(index int) string {
	digits := strconv.Itoa(1e8 + index)[1:]
	return "sample-" + digits[:5] + "/tile-" + digits + ".bcl"
}

func (f *fixture) addObjects(count int) {
	for i := range count {
		f.source.PutObject(formatKey(i), "x")
	}
}

func (f *fixture) startJob() {
	f.jobCount++
	f.config.JobID = fmt.Sprint("job-", f.jobCount)
	f.batches = nil
	for _, destination := range f.destinations {
		destination.inventoryCalls.Store(0)
		destination.inspectCalls.Store(0)
		destination.wireBytes.Store(0)
	}
}

// listJob lists a new job and returns its entries.
func (f *fixture) listJob() []manifest.Entry {
	f.startJob()
	require.NoError(f.t, runListing(f.t.Context(), f.config))
	return f.readEntries()
}

// readSegments returns the emitted segments, and checks that their indexes and checkpoints are consecutive.
func (f *fixture) readSegments() (segments []manifest.Segment) {
	for _, batch := range f.batches {
		for _, summary := range batch.Segments {
			require.EqualValues(f.t, len(segments), summary.Index)
			segment, err := manifest.ReadSegment(f.t.Context(), f.config.Work, f.config.JobID, 1, summary.Index, summary.Digest)
			require.NoError(f.t, err)
			segments = append(segments, segment)
		}
		require.EqualValues(f.t, len(segments), batch.Checkpoint.SegmentCount)
	}
	return segments
}

func (f *fixture) readEntries() (entries []manifest.Entry) {
	for _, segment := range f.readSegments() {
		entries = append(entries, segment.Entries...)
	}
	return entries
}

// runJob lists and copies, and returns the keys whose payload was sent to each destination.
func (f *fixture) runJob() (sentKeys [2][]string) {
	f.listJob()
	for segmentIndex, segment := range f.readSegments() {
		id := f.buildFileID(segmentIndex)
		if segment.PublishLast {
			id.Run = receipt.FormatSentinelRun(segment.Depth, false)
		}
		for i := range f.destinations {
			sentKeys[i] = append(sentKeys[i], f.copySegment(id, segment, i)...)
		}
	}
	return sentKeys
}

func (f *fixture) buildFileID(segmentIndex int) receipt.FileID {
	return receipt.FileID{
		JobID: f.config.JobID, Pass: &wire.Pass{Number: 1, StartUnixNanos: f.jobCount}, SegmentIndex: uint64(segmentIndex),
	}
}

func (f *fixture) copySegment(id receipt.FileID, segment manifest.Segment, destinationIndex int) (sentKeys []string) {
	destination := f.destinations[destinationIndex]
	var receipts []receipt.Receipt
	for _, entry := range segment.Entries {
		decided := entry.Decisions[destinationIndex]
		if entry.Role == manifest.RoleRange || !(decision.Publishing | decision.Recording).Contains(decided.Action) {
			continue
		}
		written := receipt.Receipt{
			Key: entry.Key, Size: entry.Size, Kind: entry.Kind, SourceVersion: entry.Version, SourceID: testSourceID,
			Flags: receipt.SelectFlags(decided, decided, entry.IsFromCopy, f.config.options),
		}
		if decision.Recording.Contains(decided.Action) {
			written.Checksum = entry.Checksum
			written.DestinationVersion = decided.Version
		} else {
			content, _ := f.source.GetContent(entry.Key)
			written.Checksum = checksum.HashObject([]byte(content))
			written.DestinationVersion = destination.PutObject(entry.Key, content).Version
			sentKeys = append(sentKeys, entry.Key)
		}
		receipts = append(receipts, written)
	}
	if len(receipts) > 0 {
		require.NoError(f.t, receipt.WriteFile(f.t.Context(), destination.Store, id, receipts))
	}
	return sentKeys
}

// failOperation returns an interceptor that fails one method for one key, or for all keys if key is empty.
func failOperation(method, key string, err error) func(string, string) error {
	return func(actualMethod, actualKey string) error {
		if actualMethod == method && (key == "" || actualKey == key) {
			return err
		}
		return nil
	}
}

func getKeys(entries []manifest.Entry) (keys []string) {
	for _, entry := range entries {
		keys = append(keys, entry.Key)
	}
	return keys
}

func (*testDestination) RecordExpectations(context.Context, *wire.RecordExpectationsRequest) error {
	return nil
}

// runListing is Run for a listing of one shard, with what the source role adds to it.
func runListing(ctx context.Context, config Config) error {
	config.Attempt.Number = uint64(time.Now().UnixNano())
	config.PreviousPasses = shard.NewPreviousPasses(
		migration.OpenManifest(config.Work, config.JobID, len(config.Destinations)), config.Pass)
	if _, err := Run(ctx, config); err != nil {
		return err
	}
	return shard.RecordListingEnd(ctx, config.Work, config.JobID, config.Pass)
}
