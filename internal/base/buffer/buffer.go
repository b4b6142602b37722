// Package buffer provides pooled, reference-counted byte buffers for chunks.
package buffer

import (
	"fmt"
	"hash/crc32"
	"math/bits"
	"sync"
	"sync/atomic"
)

const (
	// ChunkFramingBytes covers what the index, the seal and the headers add to a chunk of one part. Size classes and
	// credit reservations include it, so such a chunk stays in the class and in the reservation of its part.
	ChunkFramingBytes = 4 << 10
	// stepBits gives 2^stepBits size classes per doubling, which bounds unused capacity at 12.5%.
	stepBits = 3
	// minStepShift is log2 of the smallest difference between two size classes.
	minStepShift  = 12
	hugePageBytes = 2 << 20
)

var pools [bits.UintSize << stepBits]sync.Pool

// A Buffer is a byte slice that returns to a pool when its last reference is released.
// Retain and Release are safe for concurrent use. The contents and the length must not be
// modified while the buffer is shared.
type Buffer struct {
	data           []byte
	classIndex     int
	referenceCount atomic.Int32
	// crc is nil until ComputeCRC or SetCRC is called.
	crc atomic.Pointer[uint32]
	// parent owns the memory of a slice.
	parent *Buffer
}

// Get returns a buffer of length size with one reference. Its contents are unspecified.
func Get(size int) *Buffer {
	classIndex, capacity := selectClass(size)
	b, ok := pools[classIndex].Get().(*Buffer)
	if !ok {
		b = &Buffer{data: make([]byte, capacity), classIndex: classIndex}
		if capacity >= hugePageBytes {
			adviseHugePages(b.data)
		}
	}
	b.data = b.data[:size]
	b.ForgetCRC()
	b.referenceCount.Store(1)
	return b
}

// selectClass returns the smallest size class that holds size bytes.
func selectClass(size int) (classIndex, capacity int) {
	if size <= ChunkFramingBytes {
		return 0, ChunkFramingBytes
	}
	lastOffset := size - ChunkFramingBytes - 1
	shift := max(bits.Len(uint(lastOffset))-stepBits-1, minStepShift)
	stepCount := lastOffset>>shift + 1
	return (shift-minStepShift)<<stepBits + stepCount, stepCount<<shift + ChunkFramingBytes
}

// Bytes returns the contents, which are valid until the caller releases its reference.
func (b *Buffer) Bytes() []byte { return b.data }

// Len returns the length of the contents.
func (b *Buffer) Len() int { return len(b.data) }

// Truncate shortens the contents to size bytes. It panics if size exceeds the current length.
func (b *Buffer) Truncate(size int) {
	if size > len(b.data) {
		panic(fmt.Sprintf("buffer: Truncate size %d exceeds length %d", size, len(b.data)))
	}
	b.data = b.data[:size]
	b.ForgetCRC()
}

// CRCPolynomial has a processor instruction, which is the fastest CRC without AVX-512. See journal/relay-cpu.md.
const CRCPolynomial = crc32.Castagnoli

// UpdateCRC returns the CRC of the bytes that crc covers, followed by content.
func UpdateCRC(crc uint32, content []byte) uint32 {
	return crc32.Update(crc, crc32.MakeTable(CRCPolynomial), content)
}

// ComputeCRC returns the CRC of the contents. Later calls reuse the result, so the contents must not change.
func (b *Buffer) ComputeCRC() uint32 {
	crc := b.crc.Load()
	if crc == nil {
		crc = new(UpdateCRC(0, b.data))
		b.crc.Store(crc)
	}
	return *crc
}

// SetCRC gives ComputeCRC a result that the caller has computed.
func (b *Buffer) SetCRC(crc uint32) { b.crc.Store(&crc) }

// ForgetCRC makes the next ComputeCRC read the contents again.
func (b *Buffer) ForgetCRC() { b.crc.Store(nil) }

// Slice returns the contents from start to end as a buffer with one reference, which holds one to b.
func (b *Buffer) Slice(start, end int) *Buffer {
	slice := &Buffer{data: b.data[start:end:end], parent: b.Retain()}
	slice.referenceCount.Store(1)
	return slice
}

// Retain adds a reference and returns b. The caller must already hold one.
func (b *Buffer) Retain() *Buffer {
	if b.referenceCount.Add(1) <= 1 {
		panic("buffer: Retain after the last Release")
	}
	return b
}

// Release drops one reference.
func (b *Buffer) Release() {
	switch referenceCount := b.referenceCount.Add(-1); {
	case referenceCount == 0 && b.parent != nil:
		b.parent.Release()
	case referenceCount == 0:
		pools[b.classIndex].Put(b)
	case referenceCount < 0:
		panic("buffer: Release without a reference")
	}
}
