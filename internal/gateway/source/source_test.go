package source

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/dataplane/overlay"
	"github.com/hopcopy/hopcopy/internal/gateway/destination"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const testChunkBytes = 64 << 10

var testPass = &wire.Pass{Number: 1}

// A fixture connects a Source to two destinations through a network whose deliveries the test scripts.
type fixture struct {
	t            *testing.T
	source       *Source
	objects      *fakestore.Store
	directories  []string
	stores       []store.Store
	destinations []*destination.Destination
	// deliver runs synchronously for each chunk.
	deliver   func(overlay.Delivery)
	callCount atomic.Int64
}

func createFixture(t *testing.T) *fixture {
	key, err := chunk.NewKey(make([]byte, chunk.KeySize))
	require.NoError(t, err)
	f := &fixture{t: t, objects: fakestore.New(), directories: []string{t.TempDir(), t.TempDir()}}
	assignment := &wire.Assignment{ChunkBytes: testChunkBytes, Spec: &hopcopyv1.JobSpec{}}
	heldParts := destination.NewHeldPartPool(2 * units.MiB)
	for index, directory := range f.directories {
		assignment.Spec.Destinations = append(assignment.Spec.Destinations, &hopcopyv1.Location{Url: directory})
		target, err := backend.Open(t.Context(), directory, store.Options{})
		require.NoError(t, err)
		served, err := destination.New(destination.Config{
			JobID: "job", GatewayID: "gateway", Index: index, Assignment: assignment, Key: key, MemoryLimit: units.MiB,
			GetStore: func() (store.Store, error) { return target, nil }, Logger: slog.Default(), HeldParts: heldParts,
			OpenAncestor: func(context.Context, string) (store.Store, error) { return nil, store.ErrUnavailable },
		})
		require.NoError(t, err)
		served.UpdateTopology(&wire.Topology{Pass: testPass.GetNumber(), Peers: []*wire.Peer{{Id: "source"}}})
		t.Cleanup(func() { assert.NoError(t, served.Close()); assert.NoError(t, target.Close()) })
		f.stores = append(f.stores, target)
		f.destinations = append(f.destinations, served)
	}
	getStore := func() (store.Store, error) { return f.objects, nil }
	f.source = New(Config{
		JobID:          "job",
		GatewayID:      "source",
		Assignment:     assignment,
		Key:            key,
		Network:        f,
		GetSourceStore: getStore,
		GetWorkStore:   getStore,
		RequestReport:  func() {},
	})
	return f
}

func (*fixture) HasSurplus() bool     { return false }
func (*fixture) IsCPUSaturated() bool { return false }

func (f *fixture) StartDelivery(_ context.Context, delivery overlay.Delivery) error {
	f.deliver(delivery)
	delivery.OnDone(nil)
	return nil
}

func (f *fixture) Call(ctx context.Context, destinationIndex int, _ uint64, request []byte) ([]byte, error) {
	f.callCount.Add(1)
	return f.destinations[destinationIndex].HandleCall(ctx, request)
}

// commitChunk loads the chunk, and returns the acknowledgement of one destination.
func (f *fixture) commitChunk(delivery overlay.Delivery, destinationIndex int) []byte {
	sealed, err := delivery.Load(f.t.Context())
	require.NoError(f.t, err)
	defer sealed.Release()
	reply, err := f.destinations[destinationIndex].HandleChunk(f.t.Context(), sealed.Bytes())
	require.NoError(f.t, err)
	return reply
}

// buildDecisions returns the decisions of two destinations. Those of needMask lack the key, and the others have it.
func buildDecisions(needMask uint32) []decision.Decision {
	decisions := []decision.Decision{{Action: decision.Keep}, {Action: decision.Keep}}
	for index := range bitmask.IterateIndexes(needMask) {
		decisions[index] = decision.Decision{Action: decision.Send, IsNew: true}
	}
	return decisions
}

func (f *fixture) acceptSegment(index uint64, objects ...store.Object) *Transfer {
	var segment manifest.Segment
	for _, object := range objects {
		segment.Entries = append(segment.Entries,
			manifest.Entry{Object: object, Length: object.Size, Decisions: buildDecisions(3)})
	}
	return f.acceptEntries(index, segment.Entries...)
}

func (f *fixture) acceptEntries(index uint64, entries ...manifest.Entry) *Transfer {
	segment := manifest.Segment{Entries: entries}
	digest, err := manifest.WriteSegment(f.t.Context(), f.objects, "job", testPass.GetNumber(), index, nil, segment)
	require.NoError(f.t, err)
	task := &wire.SegmentTask{Index: index, Digest: digest}
	if len(entries) == 1 && entries[0].Role == manifest.RoleCompletion {
		task.DependencyCount = uint32(index)
	}
	return f.source.AcceptSegment(testPass, task)
}

func (f *fixture) listVerifiedKeys(destinationIndex int) (keys []string) {
	_, err := receipt.Verify(f.t.Context(), f.stores[destinationIndex], receipt.Scope{}, 4,
		func(result receipt.Result) error {
			assert.Equal(f.t, receipt.StatusVerified, result.Status)
			keys = append(keys, result.Key)
			return nil
		})
	require.NoError(f.t, err)
	return keys
}

func TestMisdirectedAcknowledgementsAreNotCounted(t *testing.T) {
	f := createFixture(t)
	var staleReply []byte
	round := 0
	f.deliver = func(delivery overlay.Delivery) {
		round++
		switch round {
		case 1:
			reply := f.commitChunk(delivery, 0)
			delivery.OnAcknowledge(0, reply)
			delivery.OnAcknowledge(1, reply)
			staleReply = f.commitChunk(delivery, 1)
			require.NoError(t, os.Remove(filepath.Join(f.directories[1], "a")))
		case 2:
			f.commitChunk(delivery, 0)
			delivery.OnAcknowledge(1, staleReply)
		default:
			require.EqualValues(t, 2, delivery.Mask)
			require.EqualValues(t, 3, delivery.DemandMask)
			delivery.OnAcknowledge(1, f.commitChunk(delivery, 1))
		}
	}
	_, err := f.acceptSegment(0, f.objects.PutObject("a", "content")).Run(t.Context(), t.Context())
	require.NoError(t, err)
	require.Equal(t, 3, round)
	require.Equal(t, []string{"a"}, f.listVerifiedKeys(1))
}

func TestReloadDetectsContentChangedUnderTheSameVersion(t *testing.T) {
	f := createFixture(t)
	f.deliver = func(delivery overlay.Delivery) {
		firstReply := f.commitChunk(delivery, 0)
		f.objects.CorruptObject("a", "new")
		delivery.OnAcknowledge(1, f.commitChunk(delivery, 1))
		delivery.OnAcknowledge(0, firstReply)
	}
	result, err := f.acceptSegment(0, f.objects.PutObject("a", "old"), f.objects.PutObject("b", "old")).
		Run(t.Context(), t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, result.GetFailedObjects())
	require.Equal(t, errContentChanged.Error(), result.GetFailures()[0].GetCause())
	require.Equal(t, []string{"a", "b"}, f.listVerifiedKeys(0))
	require.Equal(t, []string{"b"}, f.listVerifiedKeys(1))
}

func TestObjectAcknowledgedEverywhereSurvivesAFailedReload(t *testing.T) {
	f := createFixture(t)
	f.deliver = func(delivery overlay.Delivery) {
		replies := [][]byte{f.commitChunk(delivery, 0), f.commitChunk(delivery, 1)}
		f.objects.DeleteObject("a")
		_, err := delivery.Load(t.Context())
		require.ErrorIs(t, err, errEmptyChunk)
		for index, reply := range replies {
			delivery.OnAcknowledge(index, reply)
		}
	}
	result, err := f.acceptSegment(0, f.objects.PutObject("a", "content")).Run(t.Context(), t.Context())
	require.NoError(t, err)
	require.Zero(t, result.GetFailedObjects())
	require.Equal(t, []string{"a"}, f.listVerifiedKeys(1))
}

func TestChunksStartInTaskOrder(t *testing.T) {
	f := createFixture(t)
	var sizes []units.Bytes
	f.deliver = func(delivery overlay.Delivery) {
		sizes = append(sizes, delivery.Size)
		for index := range f.destinations {
			delivery.OnAcknowledge(index, f.commitChunk(delivery, index))
		}
	}
	var transfers []*Transfer
	for index := range 9 {
		transfers = append(transfers,
			f.acceptSegment(uint64(index), f.objects.PutObject(fmt.Sprint(index), strings.Repeat("x", 100*index))))
	}
	errs := make(chan error)
	for index := range transfers {
		go func() {
			_, err := transfers[len(transfers)-1-index].Run(t.Context(), t.Context())
			errs <- err
		}()
	}
	for range transfers {
		require.NoError(t, <-errs)
	}
	require.Len(t, sizes, len(transfers))
	require.IsIncreasing(t, sizes)
}

func TestPackerBoundsBytesAndObjectCount(t *testing.T) {
	var counts []int
	packer := newPacker(units.MiB, func(plan chunkPlan) error {
		counts = append(counts, len(plan.entryIndexes))
		return nil
	})
	for index, size := range append(make([]units.Bytes, chunk.MaxObjectCount+1), units.MiB, units.MiB/2, units.MiB/2, 1) {
		require.NoError(t, packer.addObject(index, &store.Object{Size: size}, 1))
	}
	require.NoError(t, packer.flushPacks())
	require.Equal(t, []int{chunk.MaxObjectCount, 1, 1, 1, 2}, counts)
}

func TestBacklogFollowsTheDispatchRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requestCount := 0
		b := newBacklog(testChunkBytes, func() { requestCount++ })
		require.Equal(t, workload{testChunkBytes, minBacklogSegmentCount}, b.publishLimit())
		b.recordAccepted(workload{units.GB, 1})
		for requestCount == 0 {
			time.Sleep(10 * time.Millisecond)
			b.recordDispatched(workload{bytes: units.MB})
		}
		require.InEpsilon(t, 100e6*baseBacklogDuration.Seconds(), float64(units.GB-b.dispatched.bytes), 0.05)

		require.Greater(t, b.publishLimit().bytes, units.GB)
		b.recordDispatched(workload{bytes: units.MB})
		require.Equal(t, 1, requestCount, "a request that the leader has not met was repeated")
	})
}

// zeroStore reads zeros from objects with the key "zeros", and random bytes from all others.
type zeroStore struct{ store.Store }

func (zeroStore) ReadRange(
	_ context.Context, object store.Object, _ units.Bytes, content []byte,
) (_ store.Attributes, err error) {
	if object.Key != "zeros" {
		_, err = rand.NewChaCha8([32]byte{}).Read(content)
	}
	return nil, err
}

func TestRatioBoundIsWeightedBySizeAndConservative(t *testing.T) {
	for seed := range uint64(10) {
		sampler := &byteSampler{drawUniform: rand.New(rand.NewPCG(seed, 0)).Float64}
		for index := range 10_000 {
			sampler.addObject(store.Object{Key: "zeros", Size: 6 * units.KB})
			if index == int(seed)*1000 {
				sampler.addObject(store.Object{Key: "random", Size: 2 * units.GB})
				sampler.addObject(store.Object{Key: "zeros", Size: 2940 * units.MB})
			}
		}
		bound := sampler.computeRatioBound(t.Context(), zeroStore{})
		require.Greater(t, bound, 0.4)
		require.Less(t, bound, 0.62)
	}
}

// randomStore serves incompressible content, and counts its reads.
type randomStore struct {
	store.Store
	readCount atomic.Int64
}

func (s *randomStore) ReadRange(
	_ context.Context, _ store.Object, _ units.Bytes, buffer []byte,
) (store.Attributes, error) {
	s.readCount.Add(1)
	_, err := rand.NewChaCha8([32]byte{}).Read(buffer)
	return nil, err
}

func TestSamplingOfIncompressibleContentEndsEarly(t *testing.T) {
	sampler := &byteSampler{drawUniform: rand.Float64}
	source := &randomStore{}
	sampler.addObject(store.Object{Key: "random", Size: 10 * units.GB})
	require.Equal(t, 1.0, sampler.computeRatioBound(t.Context(), source))
	require.EqualValues(t, firstRoundSampleCount, source.readCount.Load())
}

func TestSmallJobIsNotSampled(t *testing.T) {
	sampler := &byteSampler{drawUniform: rand.Float64}
	sampler.addObject(store.Object{Key: "zeros", Size: 10 * units.MB})
	require.Equal(t, 1.0, sampler.computeRatioBound(t.Context(), nil))
}

func TestCompletionDoesNotWaitForTheChunksOfEarlierTasks(t *testing.T) {
	f := createFixture(t)
	f.deliver = func(delivery overlay.Delivery) { delivery.OnAcknowledge(0, f.commitChunk(delivery, 0)) }
	acceptEntry := func(index uint64, entry manifest.Entry) *Transfer {
		entry.Decisions = buildDecisions(1)
		return f.acceptEntries(index, entry)
	}
	large := f.objects.PutObject("large", strings.Repeat("x", 2*testChunkBytes))
	small := f.objects.PutObject("small", "x")
	_, err := acceptEntry(0, manifest.Entry{Object: large, Role: manifest.RoleRange, Length: large.Size}).Run(t.Context(),
		t.Context())
	require.NoError(t, err)

	earlier := acceptEntry(2, manifest.Entry{Object: small, Length: small.Size})
	completion := acceptEntry(1, manifest.Entry{Object: large, Role: manifest.RoleCompletion})
	f.deliver = func(delivery overlay.Delivery) {
		assert.EventuallyWithT(t, func(collector *assert.CollectT) {
			assert.FileExists(collector, filepath.Join(f.directories[0], "large"))
		}, 10*time.Second, time.Millisecond)
		delivery.OnAcknowledge(0, f.commitChunk(delivery, 0))
	}
	completionErr := make(chan error, 1)
	go func() {
		_, err := completion.Run(t.Context(), t.Context())
		completionErr <- err
	}()
	_, err = earlier.Run(t.Context(), t.Context())
	require.NoError(t, err)
	require.NoError(t, <-completionErr)
	require.Equal(t, []string{"large", "small"}, f.listVerifiedKeys(0))
}

func TestEachTaskServesOnlyItsDestinations(t *testing.T) {
	f := createFixture(t)
	object := f.objects.PutObject("a", "content")
	for index := range f.destinations {
		require.NoFileExists(t, filepath.Join(f.directories[index], "a"))
		require.Empty(t, f.listVerifiedKeys(index))
		f.deliver = func(delivery overlay.Delivery) {
			require.EqualValues(t, 1<<index, delivery.Mask)
			delivery.OnAcknowledge(index, f.commitChunk(delivery, index))
		}
		transfer := f.acceptSegment(0, object)
		transfer.task.DestinationMask = 1 << index
		result, err := transfer.Run(t.Context(), t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1, result.Verified[index].Objects)
		require.Zero(t, result.Verified[1-index].Objects)
		require.Equal(t, []string{"a"}, f.listVerifiedKeys(index))
	}
}
