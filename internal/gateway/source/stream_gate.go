package source

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
)

// A streamGate opens a further part only while no open one has a range for the overlay. A gateway therefore has as many
// as its rate needs, which is what a crash loses.
type streamGate struct {
	mutex   sync.Mutex
	changed concurrent.Signal
	lastID  uint64
	// streams holds the open parts, each with the destinations that have accepted every range so far.
	streams []chunk.OpenStream
	// activeCount counts the open parts that do not wait for the acknowledgement of a range.
	activeCount int
	// maxOpenCount is zero, for no limit, until a store fails a part. Each such part lowers it by one, and each other
	// raises it, so a store that refuses all parts gets one at a time.
	maxOpenCount int
}

// openPart waits for the turn of a part, which starts as an active one, and returns its stream ID.
func (g *streamGate) openPart(ctx context.Context, mask uint32) (uint64, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for ctx.Err() == nil {
		if g.activeCount == 0 && (g.maxOpenCount == 0 || len(g.streams) < g.maxOpenCount) {
			g.lastID++
			g.activeCount++
			g.streams = append(g.streams, chunk.OpenStream{ID: g.lastID, Mask: mask})
			return g.lastID, nil
		}
		changed := g.changed.WatchChange()
		g.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		g.mutex.Lock()
	}
	return 0, context.Cause(ctx)
}

func (g *streamGate) addActiveCount(delta int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.activeCount += delta
	g.changed.NotifyAll()
}

// findStream returns the index of an open part in streams. It requires mutex.
func (g *streamGate) findStream(id uint64) int {
	return slices.IndexFunc(g.streams, func(stream chunk.OpenStream) bool { return stream.ID == id })
}

func (g *streamGate) getMask(id uint64) uint32 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.streams[g.findStream(id)].Mask
}

func (g *streamGate) listOpenStreams() []chunk.OpenStream {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Clone(g.streams)
}

// dropDestinations records that err keeps an open part from the destinations in mask.
func (g *streamGate) dropDestinations(id uint64, mask uint32, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	stream := &g.streams[g.findStream(id)]
	class := outcome.ClassifyError(err)
	if stream.Mask&mask != 0 && (class == outcome.Transient || class == outcome.Outage) {
		g.maxOpenCount = max(min(cmp.Or(g.maxOpenCount, len(g.streams)), len(g.streams))-1, 1)
	}
	stream.Mask &^= mask
}

// closePart ends a part that is not active. isStaged means that all of its destinations have it.
func (g *streamGate) closePart(id uint64, isStaged bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index := g.findStream(id)
	g.streams = slices.Delete(g.streams, index, index+1)
	if isStaged && g.maxOpenCount > 0 {
		g.maxOpenCount++
	}
	g.changed.NotifyAll()
}
