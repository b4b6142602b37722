package overlay

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var testRelayKey = computeGatewayKey("relay-1")

func newTestHeader() header {
	root := &tree{localMask: 0b001}
	root.addChild("gcp:europe-west1").localMask = 0b010
	root.addChild("aws:ap-northeast-2").addChild("azure:koreacentral").localMask = 0b100
	return header{origin: computeGatewayKey("source-1"), chunkID: 1000, watermark: 990, laneGroup: 40_001, tree: root}
}

func TestHeaderDecoderAcceptsOnlyWholeHeaders(t *testing.T) {
	data := newTestHeader().encode(testRelayKey)
	decoded, err := decodeHeader(data, testRelayKey)
	require.NoError(t, err)
	require.Equal(t, newTestHeader(), decoded)
	for length := range data {
		_, err := decodeHeader(data[:length], testRelayKey)
		require.Error(t, err, "length %d", length)
	}
	_, err = decodeHeader(append(data, 0), testRelayKey)
	require.Error(t, err)

	subtree := decoded.tree
	for range maxTreeNodes {
		subtree = subtree.addChild("region")
	}
	_, err = decodeHeader(decoded.encode(testRelayKey), testRelayKey)
	require.Error(t, err)
}

func TestHeaderOmitsAnOriginThatIsTheSender(t *testing.T) {
	h := newTestHeader()
	require.Len(t, h.encode(h.origin), len(h.encode(testRelayKey))-8)
	decoded, err := decodeHeader(h.encode(h.origin), h.origin)
	require.NoError(t, err)
	require.Equal(t, h, decoded)
}

func TestPrunedTreesOfOneHeightShareTheLaneOfTheirGroup(t *testing.T) {
	computeLane := func(laneGroup uint16, mask uint32) uint32 {
		return header{laneGroup: laneGroup, tree: newTestHeader().tree.prune(mask)}.computeLane()
	}
	require.Equal(t, computeLane(1, 0b100), computeLane(1, 0b111))
	require.Less(t, computeLane(1, 0b011), computeLane(1, 0b100))
	require.NotEqual(t, computeLane(1, 0b100), computeLane(3, 0b100))
	require.NotEqual(t, computeLane(0, 0b100), computeLane(0, 0b111))
}

func FuzzDecodeHeader(f *testing.F) {
	f.Add(newTestHeader().encode(testRelayKey))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodeHeader(data, testRelayKey)
		if err != nil {
			return
		}
		require.LessOrEqual(t, decoded.watermark, decoded.chunkID)
		redecoded, err := decodeHeader(decoded.encode(testRelayKey), testRelayKey)
		require.NoError(t, err)
		require.Equal(t, decoded, redecoded)
	})
}
