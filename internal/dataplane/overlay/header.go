package overlay

import (
	"encoding/binary"
	"errors"
	"hash/fnv"
	"math"

	"github.com/hopcopy/hopcopy/internal/base/varfield"
	"github.com/hopcopy/hopcopy/internal/dataplane/transport"
	"github.com/hopcopy/hopcopy/internal/wire"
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
//	header = (2 * chunkID + hasOrigin) [origin (8 bytes)] (chunkID - watermark) ^slots tree
//	tree   = localMask childCount {regionLength region tree}
//
// The root's region is the receiver's, and is not encoded. Neither is an origin that is the sender.
type header struct {
	origin  gatewayKey
	chunkID uint64
	// All of the origin's chunks with IDs below watermark are settled. It is at most chunkID.
	watermark uint64
	// Each gateway that gets the chunk covers one of slots, and therefore knows its origin.
	slots wire.SlotMask
	tree  *tree
}

func (h header) encode(sender gatewayKey) []byte {
	data := make([]byte, 0, 64)
	if h.origin == sender {
		data = binary.AppendUvarint(data, 2*h.chunkID)
	} else {
		data = binary.LittleEndian.AppendUint64(binary.AppendUvarint(data, 2*h.chunkID+1), uint64(h.origin))
	}
	data = binary.AppendUvarint(data, h.chunkID-h.watermark)
	return appendTree(binary.AppendUvarint(data, uint64(^h.slots)), h.tree)
}

// computeLane returns the flow-control lane of the chunk. Chunks share a lane only if their
// remaining trees are equal, so a stalled branch blocks no other route. A lane waits only for
// lanes with lower trees, so routes that cross cannot deadlock.
func (h header) computeLane() uint32 {
	return transport.ComposeLane(uint8(h.tree.computeHeight()), uint32(hashBytes(appendTree(nil, h.tree))))
}

func appendTree(data []byte, t *tree) []byte {
	data = binary.AppendUvarint(data, uint64(t.localMask))
	data = binary.AppendUvarint(data, uint64(len(t.children)))
	for _, child := range t.children {
		data = appendTree(varfield.AppendString(data, child.region), child)
	}
	return data
}

func decodeHeader(data []byte, sender gatewayKey) (header, error) {
	decoder := headerDecoder{Decoder: varfield.NewDecoder(data)}
	firstField := decoder.ReadInteger(math.MaxUint64)
	h := header{origin: sender, chunkID: firstField / 2}
	if firstField%2 == 1 {
		var origin [8]byte
		copy(origin[:], decoder.ReadBytes(uint64(len(origin))))
		h.origin = gatewayKey(binary.LittleEndian.Uint64(origin[:]))
	}
	h.watermark = h.chunkID - decoder.ReadInteger(h.chunkID)
	h.slots = ^wire.SlotMask(decoder.ReadInteger(math.MaxUint64))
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
