package checksum

import (
	"encoding/binary"
	"math/bits"
	"runtime"

	"lukechampine.com/blake3/guts"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// vectorBytes is the input of one SIMD call, which hashes guts.MaxSIMD BLAKE3 chunks.
	vectorBytes = guts.MaxSIMD * guts.ChunkSize
	// groupBytes is the input whose chaining values are merged by one SIMD call.
	groupBytes = guts.MaxSIMD * vectorBytes
)

// HashObject returns the BLAKE3 hash of content. It runs on the calling goroutine and does not allocate.
func HashObject(content []byte) Digest { return finalizeRoot(hashSubtree(content, 0)) }

// HashPart returns the chaining value of the part at offset in an object of at least two parts.
// The part size must be a power of two of at least 1 KiB that divides offset. Only the last part may be shorter.
func HashPart(content []byte, offset units.Bytes) Digest {
	return encodeWords(guts.ChainingValue(hashSubtree(content, uint64(offset)/guts.ChunkSize)))
}

// A PartHasher computes HashPart one block at a time. Its zero value is ready to use.
type PartHasher struct{ digests []Digest }

// AddBlock adds the next block, which is at offset in the object. The rules for the size of a part apply to it.
func (h *PartHasher) AddBlock(offset units.Bytes, block []byte) {
	h.digests = append(h.digests, HashPart(block, offset))
}

// ComputeDigest returns the chaining value of the blocks, of which there must be at least one.
func (h *PartHasher) ComputeDigest() Digest { return CombineRanges(h.digests) }

// CombineRanges returns the chaining value of a part from the HashPart results of its ranges, in offset order.
// The rules for the size of a part apply to them.
func CombineRanges(ranges []Digest) Digest { return encodeWords(reduceParts(ranges)) }

// An ObjectHasher computes HashObject one block at a time, while each is in the CPU cache.
type ObjectHasher struct {
	// Size is that of the object, and must be set before AddBlock.
	Size   units.Bytes
	blocks PartHasher
	// digest is that of an object of one block.
	digest Digest
}

// AddBlock is PartHasher.AddBlock, except that offset 0 starts again.
func (h *ObjectHasher) AddBlock(offset units.Bytes, block []byte) {
	if offset == 0 {
		h.blocks = PartHasher{}
	}
	if units.Bytes(len(block)) == h.Size {
		h.digest = HashObject(block)
	} else {
		h.blocks.AddBlock(offset, block)
	}
}

// ComputeDigest requires that all blocks were added. An empty object needs none.
func (h *ObjectHasher) ComputeDigest() Digest {
	switch {
	case h.Size == 0:
		return HashObject(nil)
	case len(h.blocks.digests) == 0:
		return h.digest
	}
	return CombineParts(h.blocks.digests)
}

// CombineParts returns the BLAKE3 hash of an object from the HashPart results of all its parts, in offset order.
// It panics if there are fewer than two parts, because the hash cannot be derived from a single chaining value.
func CombineParts(parts []Digest) Digest {
	if len(parts) < 2 {
		panic("checksum: CombineParts requires at least 2 parts")
	}
	return finalizeRoot(mergeParts(parts))
}

// hashSubtree returns the top node of the subtree over content, whose first BLAKE3 chunk has index chunkIndex.
func hashSubtree(content []byte, chunkIndex uint64) guts.Node {
	if len(content) <= vectorBytes {
		return guts.CompressSlice(content, &guts.IV, chunkIndex, 0)
	}
	if len(content) == groupBytes {
		prefetchContent(content)
		var values [guts.MaxSIMD][8]uint32
		for i := range values {
			vector := (*[vectorBytes]byte)(content[i*vectorBytes:])
			node := guts.CompressBuffer(vector, vectorBytes, &guts.IV, chunkIndex+uint64(i*guts.MaxSIMD), 0)
			values[i] = guts.ChainingValue(node)
		}
		return guts.MergeEigentree(values[:], &guts.IV, 0)
	}
	split := computeLeftLength(len(content))
	left := guts.ChainingValue(hashSubtree(content[:split], chunkIndex))
	right := guts.ChainingValue(hashSubtree(content[split:], chunkIndex+uint64(split/guts.ChunkSize)))
	return guts.ParentNode(left, right, &guts.IV, 0)
}

// prefetchContent loads content into the CPU cache in address order. The SIMD code reads 16 interleaved
// streams, which the hardware prefetcher does not follow.
func prefetchContent(content []byte) {
	const cacheLineBytes = 64
	var sum byte
	for offset := 0; offset < len(content); offset += cacheLineBytes {
		sum += content[offset]
	}
	runtime.KeepAlive(sum)
}

func mergeParts(parts []Digest) guts.Node {
	split := computeLeftLength(len(parts))
	return guts.ParentNode(reduceParts(parts[:split]), reduceParts(parts[split:]), &guts.IV, 0)
}

func reduceParts(parts []Digest) (words [8]uint32) {
	if len(parts) > 1 {
		return guts.ChainingValue(mergeParts(parts))
	}
	for i := range words {
		words[i] = binary.LittleEndian.Uint32(parts[0][4*i:])
	}
	return words
}

// computeLeftLength returns the size of a node's left subtree: the largest power of two less than length.
func computeLeftLength(length int) int { return 1 << (bits.Len(uint(length-1)) - 1) }

func finalizeRoot(node guts.Node) Digest {
	node.Flags |= guts.FlagRoot
	return encodeWords(guts.ChainingValue(node))
}

func encodeWords(words [8]uint32) (digest Digest) {
	for i, word := range words {
		binary.LittleEndian.PutUint32(digest[4*i:], word)
	}
	return digest
}
