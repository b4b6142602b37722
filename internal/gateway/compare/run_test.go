package compare

import (
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestStalledListingDoesNotFinish(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const objectCount = 2 * batchEntryCount
		f := newFixture(t)
		f.addObjects(objectCount)
		resume := make(chan struct{})
		result := make(chan error, 1)
		f.source.Intercept = func(_, key string) error {
			if key == formatKey(objectCount/2) {
				<-resume
			}
			return nil
		}
		go func() { result <- runListing(t.Context(), f.config) }()
		synctest.Wait()
		require.Empty(t, result)
		require.Len(t, f.readEntries(), objectCount/2)
		close(resume)
		require.NoError(t, <-result)
		require.Len(t, f.readEntries(), objectCount)
	})
}

func TestListingResumesFromTheCommittedCheckpoint(t *testing.T) {
	f := newFixture(t)
	f.addObjects(2 * batchEntryCount)
	f.source.Intercept = failOperation("List", formatKey(batchEntryCount+1), errInjected)
	require.ErrorIs(t, runListing(t.Context(), f.config), errInjected)

	// Only three batches were committed, and the source changes before the listing resumes.
	f.batches = f.batches[:3]
	f.config.Checkpoint = f.batches[2].Checkpoint
	// The search for a metadata directory beside the checkpoint reads the first key of that directory, and no other.
	f.source.Intercept = failOperation("List", formatKey(1), errInjected)
	f.source.DeleteObject(formatKey(1000))
	require.NoError(t, runListing(t.Context(), f.config))

	keys := getKeys(f.readEntries())
	require.Len(t, keys, 2*batchEntryCount-1)
	require.IsIncreasing(t, keys)
	var storedKeys []string
	for segment, err := range f.streamPass(1).Iterate(t.Context()) {
		require.NoError(t, err)
		storedKeys = append(storedKeys, getKeys(segment.Entries)...)
	}
	require.Equal(t, keys, storedKeys)
}

func TestNoBatchIsEmittedBeforeItsSegmentIsDurable(t *testing.T) {
	f := newFixture(t)
	f.addObjects(1)
	f.config.Work = f.source
	f.source.Intercept = failOperation("WriteMetadata", "", store.ErrUnavailable)
	require.ErrorIs(t, runListing(t.Context(), f.config), store.ErrUnavailable)
	require.Empty(t, f.batches)
}

func TestFailedKeysAreAllStoredButFewAreReported(t *testing.T) {
	const objectCount = recordfile.MaxRecords + 1
	f := newFixture(t)
	f.addObjects(objectCount)
	f.source.Intercept = func(_, key string) error {
		return &store.ObjectError{Key: key, Err: &fs.PathError{Op: "open", Path: "\xff", Err: fs.ErrPermission}}
	}
	for _, entry := range f.listJob() {
		require.EqualValues(t, 0b11, entry.GetMask(decision.Fail))
		require.Contains(t, entry.DescribeFailures(nil, 0b11), "permission denied")
	}
	var failedCount, reportedCount int64
	for _, batch := range f.batches {
		_, err := proto.Marshal(batch)
		require.NoError(t, err)
		require.False(t, batch.Segments[0].HasWork)
		failedCount += batch.Segments[0].Failed.Objects
		reportedCount += int64(len(batch.Failures))
	}
	require.EqualValues(t, objectCount, failedCount)
	require.EqualValues(t, maxReportedFailures, reportedCount)
}

func TestBlockedEmitBoundsTheListedEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxBufferedCount = (prefetchedBatchCount+maxPendingRangeCount+4)*batchEntryCount +
			(segmentWriteConcurrency+2)*recordfile.MaxRecords
		f := newFixture(t)
		var listedCount atomic.Int64
		f.config.Source = generatedStore{
			Store:       fakestore.New(),
			objectCount: 100 * maxBufferedCount,
			generateObject: func(index int) store.Object {
				listedCount.Add(1)
				return store.Object{Key: formatKey(index), Version: "v1"}
			},
		}
		f.config.Emit = func(*wire.ListBatch) error {
			synctest.Wait()
			return errInjected
		}
		require.ErrorIs(t, runListing(t.Context(), f.config), errInjected)
		require.LessOrEqual(t, listedCount.Load(), int64(maxBufferedCount))
	})
}

func TestHooksSelectHoldBackAndObserveObjects(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"a.bam", "b.done.bam", "c.bam", "d.log", "denied/", "excluded/"} {
		f.source.PutObject(key, "x")
	}
	f.source.Intercept = func(_, key string) error {
		if strings.HasSuffix(key, "/") {
			return &store.ObjectError{Key: key, Err: fs.ErrPermission}
		}
		return nil
	}
	var observedKeys []string
	f.config.ObserveNeeded = func(object store.Object) { observedKeys = append(observedKeys, object.Key) }
	require.NoError(t, f.config.ApplySelection(&hopcopyv1.JobSpec{Selection: &hopcopyv1.Selection{
		Rules:       []*hopcopyv1.FilterRule{{Glob: "excluded/", Exclude: true}, {Glob: "*.bam"}},
		PublishLast: []string{"*done*"},
	}}))
	f.runJob()
	segments := f.readSegments()
	require.Len(t, f.batches, 1)
	require.Equal(t, []string{"a.bam", "c.bam", "denied/"}, getKeys(segments[0].Entries))
	require.Equal(t, []string{"b.done.bam"}, getKeys(segments[1].Entries))
	require.True(t, f.batches[0].Segments[1].PublishLast)
	require.Equal(t, "denied/", string(f.batches[0].Failures[0].Key))

	withheld := decision.Decision{Action: decision.Defer, Reason: decision.Withheld, IsNew: true}
	require.Equal(t, []decision.Decision{withheld, withheld}, segments[1].Entries[0].Decisions)
	require.Equal(t, []string{"a.bam", "b.done.bam", "c.bam"}, observedKeys)

	f.source.DeleteObject("denied/")
	require.Equal(t, [2][]string{{"b.done.bam"}, {"b.done.bam"}}, f.runJob())

	// A failure withdraws the published sentinel.
	f.source.PutObject("denied/", "x")
	actions := map[string][]decision.Action{}
	for _, entry := range f.listJob() {
		actions[entry.Key] = append(actions[entry.Key], entry.Decisions[0].Action)
	}
	require.Equal(t, []decision.Action{decision.Withdraw, decision.Defer}, actions["b.done.bam"])
}

func TestOverheadOfOneByteObjectsCoversRecordsAndReceipts(t *testing.T) {
	const objectCount = 5000
	f := newFixture(t)
	random := rand.NewChaCha8([32]byte{})
	for i := range objectCount {
		key := make([]byte, 100) // Incompressible, which is the worst case.
		_, _ = random.Read(key)
		f.source.PutObject(string(key), string([]byte{byte(i)}))
	}
	f.config.Layout.ChunkBytes = 4 << 20
	f.runJob()

	var boundBytes, actualBytes, writeRequests int64
	for _, batch := range f.batches {
		demand := batch.Segments[0].Demands[0]
		boundBytes += demand.OverheadBytes
		writeRequests += demand.WriteRequests
		actualBytes += int64(chunk.FramingSize) * (1 + demand.Payload.Objects/chunk.MaxObjectCount)
	}
	for _, entry := range f.readEntries() {
		actualBytes += int64(chunk.EstimateRecordSize(entry.Object)) + manifest.AcknowledgementBytes
	}
	receiptNames := f.destinations[0].GetMetadataNames("receipts")
	for _, name := range receiptNames {
		content, err := f.destinations[0].ReadMetadata(t.Context(), name)
		require.NoError(t, err)
		actualBytes += int64(len(content))
	}
	require.GreaterOrEqual(t, boundBytes, actualBytes)
	require.Less(t, boundBytes, actualBytes*3/2)
	require.EqualValues(t, objectCount+3*len(receiptNames), writeRequests, "a segment has receipts and two history files")
}

func TestReusedBuffersDoNotAlterEntries(t *testing.T) {
	const objectCount = 4 * prefetchedBatchCount * batchEntryCount
	f := newFixture(t)
	f.config.Source = generatedStore{Store: fakestore.New(), objectCount: objectCount, generateObject: generateOriginal}
	require.NoError(t, runListing(t.Context(), f.config))

	entries := f.readEntries()
	require.Len(t, entries, objectCount)
	for index := range entries {
		if expected := generateOriginal(index); entries[index].Object != expected {
			require.Equal(t, expected, entries[index].Object, "entry %d", index)
		}
	}
}
