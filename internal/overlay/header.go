package overlay

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/fnv"
	"math"

	"github.com/hopcopy/hopcopy/internal/transport"
	"github.com/hopcopy/hopcopy/internal/varfield"
)

// maxTreeNodes bounds the regions in one header.
const maxTreeNodes = 256

// A gatewayKey is the hash of a gateway ID, which it replaces on the wire.
type gatewayKey uint64

func computeGatewayKey(gatewayID string) gatewayKey {
	return gatewayKey(hashBytes([]byte(gatewayID)))
}

func hashBytes(data []byte) uint64 {
	hash := fnv.New64a()
	hash.Write(data)
	return hash.Sum64()
}

// A header precedes each chunk. All integers but origin are unsigned varints:
//
//	header = origin (8 bytes) chunkID (chunkID - watermark) tree
//	tree   = localMask childCount {regionLength region tree}
//
// The root's region is the receiver's, and is not encoded.
type header struct {
	origin  gatewayKey
	chunkID uint64
	// All of the origin's chunks with IDs below watermark are settled. It is at most chunkID.
	watermark uint64
	tree      *tree
}

func (h header) encode() []byte {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, 64), uint64(h.origin))
	data = binary.AppendUvarint(data, h.chunkID)
	data = binary.AppendUvarint(data, h.chunkID-h.watermark)
	return appendTree(data, h.tree)
}

// computeLane returns the flow-control lane of the chunk. Chunks share a lane only if their
// remaining trees are equal, so a stalled branch blocks no other route. A lane waits only for
// lanes with lower trees, so routes that cross cannot deadlock.
func (h header) computeLane() uint64 {
	return transport.ComposeLane(uint8(h.tree.computeHeight()), hashBytes(appendTree(nil, h.tree)))
}

func appendTree(data []byte, t *tree) []byte {
	data = binary.AppendUvarint(data, uint64(t.localMask))
	data = binary.AppendUvarint(data, uint64(len(t.children)))
	for _, child := range t.children {
		data = appendTree(varfield.AppendString(data, child.region), child)
	}
	return data
}

func decodeHeader(data []byte) (header, error) {
	const originBytes = 8
	if len(data) < originBytes {
		return header{}, fmt.Errorf("chunk header has %d bytes, expected at least %d", len(data), originBytes)
	}
	decoder := headerDecoder{Decoder: varfield.NewDecoder(data[originBytes:])}
	h := header{origin: gatewayKey(binary.LittleEndian.Uint64(data))}
	h.chunkID = decoder.ReadInteger(math.MaxUint64)
	h.watermark = h.chunkID - decoder.ReadInteger(h.chunkID)
	h.tree = &tree{}
	decoder.readTree(h.tree)
	if !decoder.IsConsumed() {
		return header{}, errors.New("chunk header is truncated, has trailing bytes or has a field out of range")
	}
	return h, nil
}

// A headerDecoder limits the size of the tree that it reads.
type headerDecoder struct {
	*varfield.Decoder
	nodeCount uint64
}

func (d *headerDecoder) readTree(t *tree) {
	t.localMask = uint32(d.ReadInteger(math.MaxUint32))
	childCount := d.ReadInteger(maxTreeNodes - d.nodeCount)
	d.nodeCount += childCount
	for range childCount {
		d.readTree(t.addChild(d.ReadString()))
	}
}
