package store_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/store/synthetic"
)

func openSingleObject(t *testing.T, size units.Bytes) (store.Store, store.Object) {
	source, err := synthetic.Open(fmt.Sprintf("synthetic://?objects=1&spread=0&size=%d", size))
	require.NoError(t, err)
	return source, storetest.CollectItems(t, source.List(t.Context(), store.KeyRange{}))[0]
}

func TestHashObjectMatchesSequentialHash(t *testing.T) {
	for _, size := range []units.Bytes{0, 1, 2 * units.MiB, 2*units.MiB + 1, 4 * units.MiB, 21 * units.MiB} {
		source, object := openSingleObject(t, size)
		content := make([]byte, size)
		_, err := source.ReadRange(t.Context(), object, 0, content)
		require.NoError(t, err)
		digest, err := store.HashObject(t.Context(), source, object)
		require.NoError(t, err)
		require.Equal(t, checksum.HashObject(content), digest)
	}
}

type failingRangeStore struct {
	store.Store
	failingOffset units.Bytes
}

func (s failingRangeStore) ReadRange(
	ctx context.Context, object store.Object, offset units.Bytes, buffer []byte,
) (store.Attributes, error) {
	if offset <= s.failingOffset && s.failingOffset < offset+units.Bytes(len(buffer)) {
		return nil, syscall.EIO
	}
	return s.Store.ReadRange(ctx, object, offset, buffer)
}

func TestReadErrorDuringHashingReturnsNoChecksum(t *testing.T) {
	source, object := openSingleObject(t, 9*units.MiB)
	digest, err := store.HashObject(t.Context(), failingRangeStore{source, 5 * units.MiB}, object)
	require.ErrorIs(t, err, syscall.EIO)
	require.Zero(t, digest)
}

func TestCanceledHashingReturnsNoChecksum(t *testing.T) {
	source, object := openSingleObject(t, 9*units.MiB)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	digest, err := store.HashObject(ctx, source, object)
	require.ErrorIs(t, err, context.Canceled)
	require.Zero(t, digest)
}
