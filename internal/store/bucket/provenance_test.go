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
