package bucket_test

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/bucketusage"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

var serverTests = []struct {
	name string
	run  func(*testing.T, *fixture)
}{
	{"WrongRegionOrMissingRootIsRefused", testOpenErrors},
	{"GzipEncodedObjectKeepsBytesAndAttributes", testAttributes},
	{"EmptyDirectoryIsCopiedAndSymlinkFailsByName", testKinds},
	{"NewObjectNeedsOneRequest", testPutUsage},
	{"EstimateCoversUploadRequests", testUploadUsage},
	{"OverlappingPartsShareReadsAndCleanup", testOverlappingParts},
	{"OverlappingPartsAreAllRecorded", testSharedRecord},
	{"RefusedRequestIsNotSent", testRefusedAdmission},
	{"FailedRequestsAreRepeatedAndMetered", testTransientFailures},
	{"ContentCorruptedInTransitIsSentAgain", testProviderChecksum},
	{"TruncatedResponseRestartsItsBlocks", testTruncatedBlocks},
	{"DeniedObjectFailsByName", testDeniedRead},
	{"RejectedListingIsNotAnEmptyListing", testRejectedListing},
	{"FrozenPutDoesNotReplaceNewerObject", testFrozenPut},
	{"FrozenCompletionDoesNotReplaceNewerObject", testFrozenCompletion},
	{"FrozenPutDoesNotReplaceUnchangedObject", testRevokedReplacement},
	{"WokenWriterSendsNoFurtherWrite", testStaleFenceCheck},
	{"AbortKeepsCommittedObjectAndOtherUploads", testSelectiveAbort},
	{"FinishedJobLeavesNoUpload", testAbandonedUploads},
}

func selectAll(*http.Request) bool { return true }

func respondWithStatus(status int) interceptor {
	return func(response http.ResponseWriter, _ *http.Request, _ http.HandlerFunc) { response.WriteHeader(status) }
}

func getListingError(t *testing.T, s store.Store) error {
	for _, err := range s.List(t.Context(), store.KeyRange{}) {
		return err
	}
	return nil
}

func testOpenErrors(t *testing.T, f *fixture) {
	_, err := backend.Open(t.Context(), f.location, store.Options{Region: "cloud:east", Admit: f.admitUsage})
	require.ErrorIs(t, err, bucket.ErrWrongRegion)
	for _, path := range []string{"missing-bucket", "", "bucket/../other", "bucket?x=1"} {
		_, err = backend.Open(t.Context(), f.scheme+"://"+path, store.Options{Admit: f.admitUsage})
		require.Error(t, err, path)
	}
	require.ErrorIs(t, getListingError(t, f.store), store.ErrNotFound)
}

func testAttributes(t *testing.T, f *fixture) {
	writer := storetest.OpenWriter(t, f.store, "gateway")
	partSize := getMinPartSize(f.scheme)
	for _, size := range []units.Bytes{100, partSize + 100} {
		var compressed bytes.Buffer
		compressor := gzip.NewWriter(&compressed)
		_, err := compressor.Write(storetest.GenerateObject("content", size).Content)
		require.NoError(t, errors.Join(err, compressor.Close()))
		object := storetest.NewObject(fmt.Sprint(size), compressed.Bytes())
		object.Attributes = bucket.ParseAttributes(http.Header{
			"Content-Type": {"text/x-vcf"}, "Content-Encoding": {"gzip"}, "Content-Language": {"de"},
			"Content-Disposition": {"inline"},
			"Meta-Sample-Id":      {"NA 12878"}, "Meta-Lane": {"3"}, "Meta-Hopcopy_61": {"b"},
		}, "meta-")
		if size < partSize {
			storetest.PutObjects(t, writer, object)
		} else {
			large := storetest.SplitObject(object, partSize)
			large.PutParts(t, writer, 1, 0)
			large.Upload.Attributes = nil
			large.CompleteUpload(t, storetest.OpenWriter(t, f.store, "other"))
		}
		attributes, err := f.store.ReadRange(t.Context(), storetest.RequireObject(t, f.store, object), 1, make([]byte, 10))
		require.NoError(t, err)
		require.Equal(t, object.Attributes, attributes)
	}
}

func testKinds(t *testing.T, f *fixture) {
	directory := storetest.NewObject("empty/", nil)
	link := storetest.NewObject("link", []byte("target"))
	directory.Source.Kind = store.KindDirectory
	link.Source.Kind = store.KindSymlink
	results, err := storetest.OpenWriter(t, f.store, "gateway").PutObjects(t.Context(),
		[]store.WholeObject{directory, link})
	require.NoError(t, errors.Join(err, results[0].Err))
	storetest.RequireObjectError(t, results[1].Err, "link")
	require.Equal(t, store.KindDirectory, storetest.RequireObject(t, f.store, directory).Kind)
	require.Equal(t, []string{"empty/"}, storetest.ListKeys(t, f.store, ""))
}

func testPutUsage(t *testing.T, f *fixture) {
	writer := storetest.OpenWriter(t, f.store, "gateway")
	generateObjects := func(size units.Bytes) (objects []store.WholeObject) {
		for index := range 50 {
			objects = append(objects, storetest.GenerateObject(fmt.Sprint(index), size))
		}
		return objects
	}
	f.takeUsage()
	storetest.PutObjects(t, writer, generateObjects(10)...)
	require.Equal(t, store.Usage{Writes: 50, Reads: 1}, f.takeUsage())
	storetest.PutObjects(t, writer, generateObjects(11)[0])
	var freeDeletionCount int64
	if f.scheme != "az" {
		freeDeletionCount = 1
	}
	require.Equal(t, store.Usage{Writes: 3, Reads: 4 - freeDeletionCount}, f.takeUsage(),
		"the first replacement wastes a write")
	objects := generateObjects(12)
	storetest.PutObjects(t, writer, objects...)
	expected := bucketusage.EstimatePutUsage(50, 1)
	expected.Reads -= freeDeletionCount
	require.Equal(t, expected, f.takeUsage())
	storetest.RequireObject(t, f.store, objects[0])
	require.Equal(t, store.Usage{Reads: 2}, f.takeUsage(), "one stat and one read")
}

func testUploadUsage(t *testing.T, f *fixture) {
	partCount := int64(70)
	partSize := getMinPartSize(f.scheme) // Cloud Storage composes these in two levels.
	if f.scheme == "s3" {
		partCount = 3
	}
	large := storetest.SplitObject(storetest.GenerateObject("large", units.Bytes(partCount)*partSize), partSize)
	var writers []store.Writer
	for index := range 8 {
		writers = append(writers, storetest.OpenWriter(t, f.store, fmt.Sprint("gateway-", index)))
	}
	f.takeUsage()
	var group errgroup.Group
	for index := range int(partCount) {
		part, content := large.GetPart(index)
		group.Go(func() error {
			return writers[index%len(writers)].PutPart(t.Context(), large.Upload, part, store.Bytes(content))
		})
	}
	require.NoError(t, group.Wait())
	large.CompleteUpload(t, writers[0])
	actual := f.takeUsage()
	parts := bucketusage.EstimatePartUsage(partCount, storeurl.GetFeatures(f.location).HasPartRecords)
	upload := bucketusage.EstimateUploadUsage(partCount)
	require.LessOrEqual(t, actual.Writes, parts.Writes+upload.Writes)
	require.LessOrEqual(t, actual.Reads, parts.Reads+upload.Reads)
	storetest.RequireObject(t, f.store, large.Object)
	require.Empty(t, storetest.CollectItems(t, f.store.ListMetadata(t.Context(), "staging")))
}

// testSharedRecord writes parts while another one is open, so S3 may record them together.
func testSharedRecord(t *testing.T, f *fixture) {
	writer := storetest.OpenWriter(t, f.store, "gateway")
	large := f.generateMultipart()
	large.PutParts(t, writer, 0)
	putPart := func(index int) error {
		part, content := large.GetPart(index)
		return writer.PutPart(t.Context(), large.Upload, part, store.Bytes(content))
	}
	require.NoError(t, f.freezeWrite(isWrite, func() error { return putPart(0) }, func() {
		var group errgroup.Group
		for index := range large.Upload.CountParts() {
			group.Go(func() error { return putPart(index) })
		}
		require.NoError(t, group.Wait())
	}))
	large.CompleteUpload(t, storetest.OpenWriter(t, f.store, "other"))
	storetest.RequireObject(t, f.store, large.Object)
	require.Empty(t, storetest.CollectItems(t, f.store.ListMetadata(t.Context(), "staging")))
}

func testOverlappingParts(t *testing.T, f *fixture) {
	writer := storetest.OpenWriter(t, f.store, "gateway")
	large := f.generateMultipart()
	large.PutParts(t, writer, 1)
	part, content := large.GetPart(1)
	err := f.freezeWrite(isWrite, func() error {
		return writer.PutPart(t.Context(), large.Upload, part, store.Bytes(content))
	}, func() {
		f.takeUsage()
		large.PutParts(t, writer, 1, 1, 1)
		require.EqualValues(t, 1, f.takeUsage().Reads)
		require.NoError(t, f.store.FinishJob(t.Context(), storetest.JobID))
		large.PutParts(t, writer, 1)
	})
	require.ErrorIs(t, err, store.ErrFenced)
	require.Empty(t, storetest.CollectItems(t, f.store.ListMetadata(t.Context(), "staging")))
}

func testRefusedAdmission(t *testing.T, f *fixture) {
	f.takeUsage()
	f.admissionErr = errors.New("the lease has expired")
	require.ErrorIs(t, f.store.WriteMetadata(t.Context(), "name", nil), f.admissionErr)
	require.Zero(t, f.takeUsage())
}

func testTransientFailures(t *testing.T, f *fixture) {
	writer := storetest.OpenWriter(t, f.store, "gateway")
	dropResponse := func(_ http.ResponseWriter, request *http.Request, forward http.HandlerFunc) {
		forward(httptest.NewRecorder(), request)
		panic(http.ErrAbortHandler)
	}
	for index, fail := range []interceptor{
		dropResponse, respondWithStatus(429), respondWithStatus(500), respondWithStatus(503),
	} {
		object := storetest.GenerateObject(fmt.Sprint(index), 100)
		f.interceptRequests(2, isWrite, fail)
		version := storetest.PutObjects(t, writer, object)[0].Version
		f.takeUsage()
		f.interceptRequests(2, selectAll, fail)
		require.Equal(t, version, storetest.RequireObject(t, f.store, object).Version)
		require.Equal(t, store.Usage{Reads: 4}, f.takeUsage())
	}
}

func testProviderChecksum(t *testing.T, f *fixture) {
	writer := storetest.OpenWriter(t, f.store, "gateway")
	object := storetest.NewObject("key", []byte("original"))
	f.interceptRequests(1, isWrite, func(response http.ResponseWriter, request *http.Request, forward http.HandlerFunc) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(bytes.Replace(body, object.Content, []byte("modified"), 1)))
		forward(response, request)
	})
	storetest.PutObjects(t, writer, object)
	storetest.RequireObject(t, f.store, object)
}

func testTruncatedBlocks(t *testing.T, f *fixture) {
	const start, length = store.BlockBytes, 2*store.BlockBytes + 1
	object := storetest.GenerateObject("key", start+length)
	object.Attributes = store.Attributes{bucket.ContentType: "text/x-vcf"}
	storetest.PutObjects(t, storetest.OpenWriter(t, f.store, "gateway"), object)
	pinned := storetest.RequireObject(t, f.store, object)
	f.interceptRequests(1, selectAll, func(response http.ResponseWriter, request *http.Request, forward http.HandlerFunc) {
		recorder := httptest.NewRecorder()
		forward(recorder, request)
		maps.Copy(response.Header(), recorder.Header())
		response.WriteHeader(recorder.Code)
		_, _ = response.Write(recorder.Body.Bytes()[:length-2])
	})
	var offsets []units.Bytes
	attributes, err := f.store.(store.BlockReader).ReadBlocks(t.Context(), pinned, start, length,
		func(offset units.Bytes, block []byte) {
			offsets = append(offsets, offset)
			assert.True(t, bytes.Equal(object.Content[offset:min(offset+store.BlockBytes, start+length)], block))
		})
	require.NoError(t, err)
	require.Equal(t, []units.Bytes{start, start, 2 * start, 3 * start}, offsets)
	require.Equal(t, object.Attributes, attributes)
}

func testDeniedRead(t *testing.T, f *fixture) {
	object := store.Object{Key: "key", Version: "1"}
	f.interceptRequests(1, selectAll, respondWithStatus(http.StatusForbidden))
	_, err := f.store.ReadRange(t.Context(), object, 0, nil)
	storetest.RequireObjectError(t, err, "key")
	f.interceptRequests(2, selectAll, respondWithStatus(http.StatusForbidden))
	_, err = f.store.ReadRange(t.Context(), object, 0, nil)
	require.ErrorIs(t, err, store.ErrUnavailable)
}

func testRejectedListing(t *testing.T, f *fixture) {
	f.interceptRequests(1, selectAll, respondWithStatus(http.StatusBadRequest))
	require.ErrorIs(t, getListingError(t, f.store), store.ErrUnavailable)
}

// freezeWrite runs write, delays its first selected request until duringFreeze has returned, and returns its error.
func (f *fixture) freezeWrite(isSelected func(*http.Request) bool, write func() error, duringFreeze func()) error {
	frozen := make(chan struct{})
	resumed := make(chan struct{})
	result := make(chan error, 1)
	f.interceptRequests(1, isSelected,
		func(response http.ResponseWriter, request *http.Request, forward http.HandlerFunc) {
			close(frozen)
			<-resumed
			forward(response, request)
		})
	go func() { result <- write() }()
	func() {
		defer close(resumed)
		<-frozen
		duringFreeze()
	}()
	return <-result
}

// requireNewerObjectSurvives fences the gateway and publishes key in a newer job while write is frozen.
func (f *fixture) requireNewerObjectSurvives(t *testing.T, gatewayID, key string, write func() error) {
	newer := storetest.SplitObject(storetest.GenerateObject(key, getMinPartSize(f.scheme)+1), getMinPartSize(f.scheme))
	require.Error(t, f.freezeWrite(isWrite, write, func() {
		require.NoError(t, f.store.FenceWriter(t.Context(), storetest.JobID, gatewayID))
		nextWriter, err := f.store.OpenWriter(t.Context(), "next-job", gatewayID)
		require.NoError(t, err)
		newer.PutParts(t, nextWriter, 0, 1)
		newer.CompleteUpload(t, nextWriter)
	}))
	storetest.RequireObject(t, f.store, newer.Object)
}

func testFrozenPut(t *testing.T, f *fixture) {
	// After two earlier writes, the frozen one has If-Match instead of If-None-Match.
	for key, earlierWriteCount := range map[string]int{"created": 0, "replaced": 2} {
		writer := storetest.OpenWriter(t, f.store, key)
		for range earlierWriteCount {
			storetest.PutObjects(t, writer, storetest.NewObject(key, []byte("oldest")))
		}
		f.requireNewerObjectSurvives(t, key, key, func() error {
			_, err := writer.PutObjects(t.Context(), []store.WholeObject{storetest.NewObject(key, []byte("stale"))})
			return err
		})
	}
}

func testFrozenCompletion(t *testing.T, f *fixture) {
	writer := storetest.OpenWriter(t, f.store, "gateway")
	large := f.generateMultipart()
	large.PutParts(t, writer, 0, 1)
	if f.scheme == "gs" {
		// fake-gcs-server ignores the precondition of a composition, so only its presence can be checked.
		var query atomic.Value
		f.interceptRequests(1, isWrite, func(response http.ResponseWriter, request *http.Request, forward http.HandlerFunc) {
			query.Store(request.URL.RawQuery)
			forward(response, request)
		})
		large.CompleteUpload(t, writer)
		require.Contains(t, query.Load(), "ifGenerationMatch=0")
		return
	}
	f.requireNewerObjectSurvives(t, "gateway", "key", func() error {
		_, _, err := writer.CompleteUpload(t.Context(), large.Upload)
		return err
	})
}

func testAbandonedUploads(t *testing.T, f *fixture) {
	writer := storetest.OpenWriter(t, f.store, "gateway")
	large := f.generateMultipart()
	large.PutParts(t, writer, 0)
	part, content := large.GetPart(1)
	var abortCount atomic.Int64
	isSelected := func(request *http.Request) bool {
		if request.Method == http.MethodDelete && strings.Contains(request.URL.RawQuery, "uploadId") {
			abortCount.Add(1)
		}
		return isWrite(request)
	}
	err := f.freezeWrite(isSelected, func() error {
		return writer.PutPart(t.Context(), large.Upload, part, store.Bytes(content))
	}, func() {
		require.NoError(t, f.store.FinishJob(t.Context(), storetest.JobID))
		require.Equal(t, f.scheme == "s3", abortCount.Load() == 1)
	})
	require.ErrorIs(t, err, store.ErrFenced)
	require.Empty(t, storetest.CollectItems(t, f.store.ListMetadata(t.Context(), "staging")))
	// Azurite refuses this write while the key has uncommitted blocks.
	nextWriter, err := f.store.OpenWriter(t.Context(), "next-job", "gateway")
	require.NoError(t, err)
	storetest.PutObjects(t, nextWriter, storetest.GenerateObject("key", 10))
}

// A later job may accept the previous object as current, so the frozen write must fail although nothing replaces the
// key.
func testRevokedReplacement(t *testing.T, f *fixture) {
	for _, previous := range []store.WholeObject{
		storetest.NewObject("a+b %é", []byte("previous")), storetest.NewObject("empty", nil),
		storetest.GenerateObject("large", 3*getMinPartSize(f.scheme)/2+1),
	} {
		previous.Attributes = bucket.ParseAttributes(http.Header{"Content-Type": {"text/x-vcf"}, "Meta-Lane": {"3"}}, "meta-")
		storetest.PutObjects(t, storetest.OpenWriter(t, f.store, "gateway"), previous)
		for index, fenceWriter := range []func(jobID string) error{
			func(jobID string) error { return f.store.FenceWriter(t.Context(), jobID, "gateway") },
			func(jobID string) error { return f.store.FinishJob(t.Context(), jobID) },
		} {
			jobID := fmt.Sprintf("job-%d-%d", len(previous.Content), index)
			writer, err := f.store.OpenWriter(t.Context(), jobID, "gateway")
			require.NoError(t, err)
			err = f.freezeWrite(isReplacement, func() error {
				_, err := writer.PutObjects(t.Context(),
					[]store.WholeObject{storetest.NewObject(previous.Source.Key, []byte("stale"))})
				return err
			}, func() { require.NoError(t, fenceWriter(jobID)) })
			require.ErrorIs(t, err, store.ErrFenced)
			attributes, err := f.store.ReadRange(t.Context(), storetest.RequireObject(t, f.store, previous), 0, nil)
			require.NoError(t, err)
			require.Equal(t, previous.Attributes, attributes)
			require.Empty(t, storetest.CollectItems(t, f.store.ListMetadata(t.Context(), "replacements")))
		}
	}
}

func isReplacement(request *http.Request) bool {
	return isWrite(request) &&
		(request.Header.Get("If-Match") != "" || len(request.URL.Query().Get("ifGenerationMatch")) > 1)
}

func testStaleFenceCheck(t *testing.T, f *fixture) {
	f.store.(*bucket.Store).SetMaxFenceCheckAge(time.Nanosecond)
	writer := storetest.OpenWriter(t, f.store, "gateway")
	storetest.PutObjects(t, writer, storetest.GenerateObject("before", 10))
	f.interceptRequests(1, isWrite, func(response http.ResponseWriter, _ *http.Request, _ http.HandlerFunc) {
		assert.NoError(t, f.store.FenceWriter(t.Context(), storetest.JobID, "gateway"))
		response.WriteHeader(http.StatusInternalServerError)
	})
	_, err := writer.PutObjects(t.Context(), []store.WholeObject{storetest.GenerateObject("after", 10)})
	require.ErrorIs(t, err, store.ErrFenced)
	require.Equal(t, []string{"before"}, storetest.ListKeys(t, f.store, ""))
}

func testSelectiveAbort(t *testing.T, f *fixture) {
	writer := storetest.OpenWriter(t, f.store, "gateway")
	abandoned := f.generateMultipart()
	current := f.generateMultipart()
	abandoned.Upload.Source.Version = "older"
	abortUpload := func() error { return writer.AbortUpload(t.Context(), abandoned.Upload) }
	abandoned.PutParts(t, writer, 1)
	require.NoError(t, f.freezeWrite(func(request *http.Request) bool {
		return request.Method == http.MethodDelete
	}, abortUpload, func() {
		current.PutParts(t, writer, 0, 1)
		require.NoError(t, abortUpload())
		current.CompleteUpload(t, writer)
	}))
	storetest.RequireObject(t, f.store, current.Object)
}
