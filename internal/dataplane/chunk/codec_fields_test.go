package chunk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/fieldtest"
	"github.com/hopcopy/hopcopy/internal/store"
)

func TestIndexKeepsEveryFieldOfAnObject(t *testing.T) {
	expected := store.WholeObject{
		Source: fieldtest.FillFields[store.Object](), Attributes: fieldtest.FillFields[store.Attributes](),
		Checksum: [32]byte{1}, Content: []byte{1},
	}
	body, err := decodeBody(appendIndex([]byte{1}, Body{Objects: []store.WholeObject{expected}}), 0)
	require.NoError(t, err)

	source := &expected.Source
	source.Class, source.Archive, source.IsRestoring = 0, 0, false // These concern only the reader of the source.
	source.ModTime = source.ModTime.Local()
	require.Equal(t, []store.WholeObject{expected}, body.Objects)
}
