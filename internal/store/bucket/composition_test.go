package bucket_test

import (
	"bytes"
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestCompositionOfTwoLevelsWorksWithKeyOrClass(t *testing.T) {
	for name, settings := range map[string]store.Settings{
		"ManagedKey": {EncryptionKey: "key"}, "StorageClass": {StorageClass: "COLDLINE"},
	} {
		t.Run(name, func(t *testing.T) {
			b := openProxiedBucket(t, "gs", store.Options{Settings: settings})
			writer := storetest.OpenWriter(t, b.store, "gateway")
			large := storetest.SplitObject(storetest.GenerateObject("key", 40*units.KiB), units.KiB)
			for index := range 40 {
				large.PutParts(t, writer, index)
			}
			large.CompleteUpload(t, writer)
			storetest.RequireObject(t, b.store, large.Object)
			require.NoError(t, writer.WriteRevocableMetadata(t.Context(), "marker", []byte("content")))
		})
	}
}

func TestRejectedCompositionDiscardsOnlyTheAlteredPart(t *testing.T) {
	b := openProxiedBucket(t, "gs", store.Options{Settings: store.Settings{EncryptionKey: "key"}})
	writer := storetest.OpenWriter(t, b.store, "gateway")
	large := storetest.SplitObject(storetest.GenerateObject("key", 2*units.KiB), units.KiB)
	large.PutParts(t, writer, 0, 1)
	name := storetest.CollectItems(t, b.store.ListMetadata(t.Context(), "staging"))[0]
	require.NoError(t, b.direct.PutObject(t.Context(), "copy/.hopcopy/"+name, make([]byte, units.KiB), nil))
	b.interceptOnce(isComposition, func(e *bucketserver.Exchange) { // fake-gcs-server ignores the checksum.
		e.Status = http.StatusBadRequest
		e.Body = []byte(`{"error": {"code": 400, "message": "the provided CRC32C does not match"}}`)
	})
	_, _, err := writer.CompleteUpload(t.Context(), large.Upload)
	require.ErrorIs(t, err, store.ErrIncomplete)
	large.PutParts(t, writer, 0)
	large.CompleteUpload(t, writer)
	storetest.RequireObject(t, b.store, large.Object)
}

func TestDiscardedPartPaysForTheMinimumDurationOfItsClass(t *testing.T) {
	var fee atomic.Int64
	b := openProxiedBucket(t, "gs", store.Options{Admit: func(_ context.Context, usage store.Usage) error {
		fee.Add(int64(usage.RetrievalFee))
		return nil
	}})
	writer := storetest.OpenWriter(t, b.store, "gateway")
	large := storetest.SplitObject(storetest.GenerateObject("key", 2*units.MiB), units.MiB)
	large.PutParts(t, writer, 1)
	b.interceptOnce((*bucketserver.Exchange).IsListing, func(e *bucketserver.Exchange) {
		e.ForwardRequest()
		assert.Contains(t, string(e.Body), `"STANDARD"`)
		e.Body = bytes.ReplaceAll(e.Body, []byte(`"STANDARD"`), []byte(`"NEARLINE"`))
	})
	require.NoError(t, writer.AbortUpload(t.Context(), large.Upload))
	require.InDelta(t, 20_972, fee.Load(), 1, "nanodollars for 1 MiB at $0.02/GB")
}
