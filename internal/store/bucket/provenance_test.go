package bucket_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestProvenanceOfAnotherDestinationShowsNoOwnWrite(t *testing.T) {
	b := openProxiedBucket(t, "s3", store.Options{})
	object := storetest.GenerateObject("key", 10)
	provenances := make(chan string, 1)
	b.interceptOnce(isKeyUpload, func(e *bucketserver.Exchange) {
		provenances <- e.Request.Header.Get("X-Amz-Meta-" + bucket.ProvenanceName)
		e.ForwardRequest()
	})
	storetest.PutObjects(t, storetest.OpenWriter(t, b.store, "gateway"), object)
	provenance := <-provenances
	digest := checksum.HashObject(fmt.Appendf(nil, "%x %x 10", "key", object.Source.Version))
	periods := []store.Period{{Start: time.Unix(1, 0), End: time.Now().Add(time.Hour)}}

	for name, test := range map[string]struct {
		prefix, provenance string
		isOwn              bool
	}{
		"same prefix":  {"copy", provenance, true},
		"other prefix": {"other", provenance, false},
		"version 1":    {"copy", fmt.Sprintf("1-%x", digest[:16]), false},
	} {
		metadata := map[string]string{bucket.ProvenanceName: test.provenance}
		require.NoError(t, b.direct.PutObject(t.Context(), test.prefix+"/key", object.Content, metadata))
		opened, err := backend.Open(t.Context(), "s3://data/"+test.prefix, store.Options{})
		require.NoError(t, err)
		copied := storetest.RequireObject(t, opened, object)
		isCopy, err := opened.(store.CopyRecognizer).IsCopyOf(t.Context(), copied, object.Source)
		require.NoError(t, err)
		require.True(t, isCopy, name)
		isOwn, err := opened.(store.WriteRecognizer).IsWrittenDuring(t.Context(), copied, object.Source, periods)
		require.NoError(t, err)
		require.Equal(t, test.isOwn, isOwn, name)
		require.NoError(t, opened.Close())
	}
}

func TestProvenanceNamesTheJobOfTheUnmodifiedContent(t *testing.T) {
	runForEachScheme(t, func(t *testing.T, scheme string, b proxiedBucket) {
		isWrittenBy := func(key, jobID string) bool {
			object, err := b.store.Stat(t.Context(), key)
			require.NoError(t, err)
			isWritten, err := b.store.(store.ContentRecognizer).IsWrittenByJob(t.Context(), object, []string{jobID},
				func() (checksum.Digest, error) { return store.HashObject(t.Context(), b.store, object) })
			require.NoError(t, err)
			return isWritten
		}
		writer, err := b.store.OpenWriter(t.Context(), "job.2", "gateway")
		require.NoError(t, err)
		whole := storetest.NewObject("whole", []byte("content"))
		version := storetest.PutObjects(t, writer, whole)[0].Version
		require.True(t, isWrittenBy("whole", "job"))
		require.False(t, isWrittenBy("whole", "other"))

		upload := storetest.SplitObject(storetest.GenerateObject("upload", getMinPartSize(scheme)+1), getMinPartSize(scheme))
		upload.PutParts(t, writer, 0, 1)
		upload.CompleteUpload(t, writer)
		require.Equal(t, scheme != "s3", writer.(store.ProvenanceKeeper).KeepsProvenance(upload.Upload.Source, true))
		require.Equal(t, scheme != "s3", isWrittenBy("upload", "job"))

		provenance, err := b.store.(*bucket.Store).ReadProvenance(t.Context(), store.Object{Key: "whole", Version: version})
		require.NoError(t, err)
		for key, content := range map[string]string{"renamed": "content", "whole": "altered"} {
			metadata := map[string]string{bucket.ProvenanceName: provenance}
			require.NoError(t, b.direct.PutObject(t.Context(), "copy/"+key, []byte(content), metadata))
			require.False(t, isWrittenBy(key, "job"), key)
		}
	})
}
