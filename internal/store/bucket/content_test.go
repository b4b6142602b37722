package bucket

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

func TestBodyIsReadableUntilRevoked(t *testing.T) {
	expected := make(store.Bytes, store.BlockBytes+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	content := &revocableContent{content: expected}
	require.NoError(t, iotest.TestReader(newBlockReader(content, expected.GetLength()), expected))

	reader := newBlockReader(content, expected.GetLength())
	content.revokeAccess()
	_, err := io.ReadAll(reader)
	require.ErrorIs(t, err, fs.ErrClosed)
}
