package overlay

import (
	"cmp"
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

// A header precedes each chunk. All integers but gateway keys are unsigned varints:
//
//	header = (2 * chunkID + hasOrigin) [origin (8 bytes)] (chunkID - watermark) ^slots pieces laneGroup tree
//	pieces = (2 * pieceCount + isStreamed) [firstID - watermark]
//	tree   = (2 * localMask + hasTarget) [target (8 bytes)] childCount {regionLength region tree}
//
// The root's region is the receiver's, and is not encoded. Neither is an origin that is the sender.
type header struct {
	origin  gatewayKey
	chunkID uint64
	// All of the origin's chunks with IDs below watermark are settled. It is at most chunkID.
	watermark uint64
	// Each gateway that gets the chunk covers one of slots, and therefore knows its origin.
	slots wire.SlotMask
	pieceRange
	// laneGroup is zero, or identifies a route that is pruned for each of many demands.
	laneGroup uint16
	tree      *tree
}

// A pieceRange holds the IDs of the pieces of one chunk. It is zero for a chunk that travels whole.
type pieceRange struct {
	firstID, pieceCount uint64
	// isStreamed means that the chunk's handler may wait for the source's next chunks.
	isStreamed bool
}

// appendFlagged appends value and, in its lowest bit, flag.
func appendFlagged(data []byte, value uint64, flag bool) []byte {
	if flag {
		return binary.AppendUvarint(data, 2*value+1)
	}
	return binary.AppendUvarint(data, 2*value)
}

// appendKeyed appends value, and key unless it is zero.
func appendKeyed(data []byte, value uint64, key gatewayKey) []byte {
	if data = appendFlagged(data, value, key != 0); key == 0 {
		return data
	}
	return binary.LittleEndian.AppendUint64(data, uint64(key))
}

func (h header) encode(sender gatewayKey) []byte {
	origin := h.origin
	if origin == sender {
		origin = 0
	}
	data := appendKeyed(make([]byte, 0, 64), h.chunkID, origin)
	data = binary.AppendUvarint(data, h.chunkID-h.watermark)
	data = binary.AppendUvarint(data, uint64(^h.slots))
	if data = appendFlagged(data, h.pieceCount, h.isStreamed); h.pieceCount > 0 {
		data = binary.AppendUvarint(data, h.firstID-h.watermark)
	}
	return appendTree(binary.AppendUvarint(data, uint64(h.laneGroup)), h.tree, true)
}

// isValid reports whether a piece has an ID of its range.
func (h header) isValid() bool { return h.pieceCount == 0 || h.chunkID-h.firstID < h.pieceCount }

// computeLane returns the flow-control lane of the chunk. Chunks share a lane only if their
// remaining trees are equal, so a stalled branch blocks no other route. A lane waits only for
// lanes with lower trees, so routes that cross cannot deadlock.
//
// A new lane waits a round trip for credit. The demands of a shared route may have a new tree for each chunk, so they
// have one lane per height.
func (h header) computeLane() uint32 {
	if h.laneGroup != 0 {
		return transport.ComposeLane(uint8(h.tree.computeHeight()), uint32(h.laneGroup))
	}
	return transport.ComposeLane(uint8(h.tree.computeHeight()), uint32(hashBytes(appendTree(nil, h.tree, false))))
}

func appendTree(data []byte, t *tree, includesTargets bool) []byte {
	var target gatewayKey
	if includesTargets {
		target = t.target
	}
	data = appendKeyed(data, uint64(t.localMask), target)
	data = binary.AppendUvarint(data, uint64(len(t.children)))
	for _, child := range t.children {
		data = appendTree(varfield.AppendString(data, child.region), child, includesTargets)
	}
	return data
}

func decodeHeader(data []byte, sender gatewayKey) (header, error) {
	decoder := headerDecoder{Decoder: varfield.NewDecoder(data)}
	chunkID, origin := decoder.readKeyed(math.MaxUint64 / 2)
	h := header{origin: cmp.Or(origin, sender), chunkID: chunkID}
	h.watermark = h.chunkID - decoder.ReadInteger(h.chunkID)
	h.slots = ^wire.SlotMask(decoder.ReadInteger(math.MaxUint64))
	if field := decoder.ReadInteger(2*maxPieceCount + 1); field > 1 {
		h.pieceRange = pieceRange{h.watermark + decoder.ReadInteger(math.MaxUint64/4), field / 2, field%2 == 1}
	}
	h.laneGroup = uint16(decoder.ReadInteger(math.MaxUint16))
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

// readKeyed is the inverse of appendKeyed.
func (d *headerDecoder) readKeyed(maxValue uint64) (value uint64, key gatewayKey) {
	field := d.ReadInteger(2*maxValue + 1)
	var encodedKey [8]byte
	if field%2 == 1 {
		copy(encodedKey[:], d.ReadBytes(uint64(len(encodedKey))))
	}
	return field / 2, gatewayKey(binary.LittleEndian.Uint64(encodedKey[:]))
}

func (d *headerDecoder) readTree(t *tree) {
	localMask, target := d.readKeyed(math.MaxUint32)
	t.localMask, t.target = uint32(localMask), target
	childCount := d.ReadInteger(maxTreeNodes - d.nodeCount)
	d.nodeCount += childCount
	for range childCount {
		d.readTree(t.addChild(d.ReadString()))
	}
}
