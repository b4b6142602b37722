package chunk

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
)

// createParts returns the last three parts of an object.
func createParts(content []byte) *Part {
	return &Part{
		Upload:  store.Upload{Source: store.Object{Key: "object", Size: 13}, PartSize: 4},
		Part:    store.Part{Offset: 4, Length: 4, Digest: checksum.Digest{1}},
		Extra:   []store.Part{{Offset: 8, Length: 4, Digest: checksum.Digest{2}}, {Offset: 12, Length: 1, Digest: checksum.Digest{3}}},
		Content: content,
	}
}

func TestExtraPartsRoundTrip(t *testing.T) {
	builder := NewBuilder(testKey, nil, 9, 128)
	copy(builder.Content(), "bbbbccccd")
	sent := createParts(builder.Content())
	opened, err := testKey.OpenChunk(builder.Seal(Body{Part: sent}).Frame.Bytes())
	require.NoError(t, err)
	defer opened.Release()
	expected := map[store.Part]string{sent.Part: "bbbb", sent.Extra[0]: "cccc", sent.Extra[1]: "d"}
	var visitCount atomic.Int64
	require.NoError(t, opened.VisitParts(func(part store.Part, content store.Content) error {
		visitCount.Add(1)
		assert.Equal(t, store.Bytes(expected[part]), content)
		return nil
	}))
	require.EqualValues(t, len(expected), visitCount.Load())
}

func TestInconsistentExtraPartsAreRejected(t *testing.T) {
	beyondEnd := createParts(make([]byte, 9))
	beyondEnd.Extra = append(beyondEnd.Extra, store.Part{})
	for _, part := range []*Part{createParts(make([]byte, 8)), createParts(make([]byte, 10)), beyondEnd} {
		_, err := decodeBody(appendIndex(part.Content, Body{Part: part}), 0)
		require.ErrorIs(t, err, ErrInvalid)
	}
	_, err := decodeBody(appendIndex(make([]byte, 8), Body{Part: createParts(nil)}), 1)
	require.ErrorIs(t, err, ErrInvalid, "extra parts after leading blocks")
}
