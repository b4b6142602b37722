package overlay

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestHeader() header {
	root := &tree{localMask: 0b001}
	root.addChild("gcp:europe-west1").localMask = 0b010
	root.addChild("aws:ap-northeast-2").addChild("azure:koreacentral").localMask = 0b100
	return header{origin: computeGatewayKey("source-1"), chunkID: 1000, watermark: 990, tree: root}
}

func TestHeaderDecoderAcceptsOnlyWholeHeaders(t *testing.T) {
	data := newTestHeader().encode()
	decoded, err := decodeHeader(data)
	require.NoError(t, err)
	require.Equal(t, newTestHeader(), decoded)
	for length := range data {
		_, err := decodeHeader(data[:length])
		require.Error(t, err, "length %d", length)
	}
	_, err = decodeHeader(append(data, 0))
	require.Error(t, err)

	subtree := decoded.tree
	for range maxTreeNodes {
		subtree = subtree.addChild("region")
	}
	_, err = decodeHeader(decoded.encode())
	require.Error(t, err)
}

func FuzzDecodeHeader(f *testing.F) {
	f.Add(newTestHeader().encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeHeader(data)
		if err != nil {
			return
		}
		require.LessOrEqual(t, decoded.watermark, decoded.chunkID)
		redecoded, err := decodeHeader(decoded.encode())
		require.NoError(t, err)
		require.Equal(t, decoded, redecoded)
	})
}
