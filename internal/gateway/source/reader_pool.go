package source

import (
	"sync/atomic"
	"time"
)

const (
	// A store whose last remoteSampleCount timed reads each took remoteReadTime, such as a network file system,
	// gets at least remoteReaderCount readers.
	remoteSampleCount = 32
	remoteReadTime    = 10 * time.Millisecond
	remoteReaderCount = 256
	// One chunk runs at most 1/chunkReaderDivisor of the readers, and at most maxChunkReaderCount, because each new
	// goroutine must grow its stack. The load window adds chunks instead.
	chunkReaderDivisor  = 8
	maxChunkReaderCount = 256
)

// A readerPool bounds the concurrent reads of the source store.
type readerPool struct {
	usualSlots, remoteSlots chan struct{}
	slowReadCount           atomic.Int64
}

func newReaderPool(readerCount int) *readerPool {
	pool := &readerPool{usualSlots: make(chan struct{}, readerCount)}
	pool.remoteSlots = pool.usualSlots
	if readerCount < remoteReaderCount {
		pool.remoteSlots = make(chan struct{}, remoteReaderCount)
	}
	return pool
}

func (p *readerPool) getSlots() chan struct{} {
	if p.slowReadCount.Load() >= remoteSampleCount {
		return p.remoteSlots
	}
	return p.usualSlots
}

func (p *readerPool) countChunkReaders() int {
	return min(cap(p.getSlots())/chunkReaderDivisor, maxChunkReaderCount)
}

func (p *readerPool) acquireSlot() (release func()) {
	slots := p.getSlots()
	slots <- struct{}{}
	return func() { <-slots }
}

func (p *readerPool) recordReadTime(duration time.Duration) {
	if duration >= remoteReadTime {
		p.slowReadCount.Add(1)
	} else {
		p.slowReadCount.Store(0)
	}
}
