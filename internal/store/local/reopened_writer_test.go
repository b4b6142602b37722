package local

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

func TestWriterOfAnEmptiedRootStaysFencedAfterItsGatewayOpensAnother(t *testing.T) {
	s := openTestStore(t)
	openWriter := func() store.Writer {
		writer, err := s.OpenWriter(t.Context(), "job", "gateway")
		require.NoError(t, err)
		t.Cleanup(func() { writer.Close() })
		return writer
	}
	stale := openWriter()
	require.NoError(t, os.RemoveAll(s.resolvePath(store.MetadataDirectory)))
	current := openWriter()
	require.ErrorIs(t, stale.WriteMetadata(t.Context(), "receipt", nil), store.ErrFenced)
	require.NoError(t, current.WriteMetadata(t.Context(), "receipt", nil))
}
