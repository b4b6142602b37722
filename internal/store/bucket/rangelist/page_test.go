package rangelist

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/fieldtest"
	"github.com/hopcopy/hopcopy/internal/store"
)

func TestCompressedPageKeepsEveryField(t *testing.T) {
	object := fieldtest.FillFields[store.Object]()
	object.Class, object.Archive = store.ClassOffline, store.ArchiveDeep
	expected := []store.Object{object, {Key: "plain", ModTime: object.ModTime}}
	codec := newPageCodec()
	actual, err := codec.restorePage(codec.bufferPage(expected, true))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
