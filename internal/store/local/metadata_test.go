package local

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

func TestOversizedMetadataFileIsEmpty(t *testing.T) {
	s := openTestStore(t)
	for _, test := range []struct {
		name                 string
		size, expectedLength units.Bytes
	}{
		{"largest", store.MaxMetadataBytes, store.MaxMetadataBytes},
		{"oversized", store.MaxMetadataBytes + 1, 0},
		{store.SavedStatePrefix + "state.zip", store.MaxMetadataBytes + 1, store.MaxMetadataBytes + 1},
	} {
		require.NoError(t, s.WriteMetadata(t.Context(), test.name, []byte("valid")))
		require.NoError(t, os.Truncate(s.resolvePath(metadataPrefix+test.name), int64(test.size)))
		content, err := s.ReadMetadata(t.Context(), test.name)
		require.NoError(t, err)
		require.EqualValues(t, test.expectedLength, len(content), test.name)
	}
}

func TestOversizedMetadataIsNotWritten(t *testing.T) {
	s := openTestStore(t)
	require.NoError(t, s.WriteMetadata(t.Context(), "record", []byte("valid")))
	require.ErrorContains(t, s.WriteMetadata(t.Context(), "record", make([]byte, store.MaxMetadataBytes+1)), "at most")
	content, err := s.ReadMetadata(t.Context(), "record")
	require.NoError(t, err)
	require.Equal(t, "valid", string(content))
}
