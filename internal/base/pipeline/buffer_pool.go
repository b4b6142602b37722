package pipeline

// sharedBufferCount is small because the garbage collector's goal is a multiple of the memory that a pool holds.
const sharedBufferCount = 4

// A BufferPool passes used slices back to the code that fills them. A sync.Pool would keep a slice for each
// processor, which takes much of a gateway's memory limit. See journal/listing-cpu.md.
type BufferPool[T any] chan []T

// NewSharedBufferPool returns a pool for all calls of a function that needs a large slice for a short time.
func NewSharedBufferPool[T any]() BufferPool[T] { return make(BufferPool[T], sharedBufferCount) }

// TakeBuffer returns an empty slice with at least the given capacity.
func (p BufferPool[T]) TakeBuffer(capacity int) []T {
	select {
	case buffer := <-p:
		if cap(buffer) >= capacity {
			return buffer[:0]
		}
	default:
	}
	return make([]T, 0, capacity)
}

// ReleaseBuffer takes ownership of buffer, up to its capacity.
func (p BufferPool[T]) ReleaseBuffer(buffer []T) {
	select {
	case p <- buffer:
	default:
	}
}
