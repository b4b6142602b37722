package chunk

import "github.com/hopcopy/hopcopy/internal/base/buffer"

// A splitFrame is a sealed chunk in the consecutive pieces in which it has arrived.
type splitFrame [][]byte

func (f splitFrame) sumLengths() (size int) {
	for _, piece := range f {
		size += len(piece)
	}
	return size
}

// visitRange passes size bytes from offset to visit, which may not keep them. It copies them only if they span pieces.
// The range must be within the frame, and not empty.
func (f splitFrame) visitRange(offset, size int, visit func(content []byte) error) error {
	for offset >= len(f[0]) {
		offset -= len(f[0])
		f = f[1:]
	}
	if offset+size <= len(f[0]) {
		return visit(f[0][offset : offset+size])
	}
	joined := buffer.Get(size)
	defer joined.Release()
	for copiedSize := 0; copiedSize < size; f, offset = f[1:], 0 {
		copiedSize += copy(joined.Bytes()[copiedSize:], f[0][offset:])
	}
	return visit(joined.Bytes())
}
