package bucket_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

func TestOversizedMetadataFileIsEmptyAndNotDownloaded(t *testing.T) {
	var admittedBytes atomic.Int64
	b := openProxiedBucket(t, "s3", store.Options{Admit: func(_ context.Context, usage store.Usage) error {
		admittedBytes.Add(int64(usage.BytesRead))
		return nil
	}})
	oversized := make([]byte, store.MaxMetadataBytes+1)
	for _, test := range []struct {
		name           string
		expectedLength int
	}{{"owner.json", 0}, {store.SavedStatePrefix + "state.zip", len(oversized)}} {
		if err := b.store.WriteMetadata(t.Context(), test.name, oversized); test.expectedLength == 0 {
			require.ErrorContains(t, err, "at most")
			require.NoError(t, b.direct.PutObject(t.Context(), "copy/.hopcopy/"+test.name, oversized, nil))
		} else {
			require.NoError(t, err)
		}
		content, err := b.store.ReadMetadata(t.Context(), test.name)
		require.NoError(t, err)
		require.Equal(t, test.expectedLength, len(content))
		require.EqualValues(t, test.expectedLength, admittedBytes.Load())
	}
}
