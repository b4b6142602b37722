package overlay

import (
	"cmp"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/codec"
	"github.com/hopcopy/hopcopy/internal/dataplane/pacing"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// Concurrent loads finish together, so too many delay the first chunk. Their bytes start at initialLoadingBytes,
	// and may grow by the bytes loaded so far.
	initialLoadingBytes = 136 * units.MiB
	// The base window holds baseLoadAheadBytes, but minBaseLoadAheadCount to maxBaseLoadAheadCount chunks, and no more
	// than the planned rate sends in baseLoadAheadDuration.
	baseLoadAheadBytes    = 264 * units.MiB
	minBaseLoadAheadCount = 8
	maxBaseLoadAheadCount = 32
	baseLoadAheadDuration = 4 * time.Second
	// unplannedLoadAheadBytes applies until the routes arrive, or the first gateway would take the others' share.
	unplannedLoadAheadBytes = 16 * units.MiB
)

// A loadWindow bounds the bytes that are loading or ready. It exceeds its base only by what the measured rate and
// delay of the loads require, because a chunk that waits occupies memory and cannot move to an idle gateway.
type loadWindow struct {
	// Window takes the delay of each load when its chunk gets a route, so it follows the rate of the routes.
	pacing.Window
	// plannedBytes is what the routes send in baseLoadAheadDuration.
	plannedBytes     units.Bytes
	totalLoadedBytes units.Bytes
	// transcodingBytes may be loading as well, to occupy every core.
	transcodingBytes units.Bytes
}

func (w *loadWindow) applyPlan(topology *wire.Topology, sourceCount int) {
	w.plannedBytes = 0
	w.transcodingBytes = 0
	if topology.GetTranscodedShare() > 0 {
		w.transcodingBytes = units.Bytes(codec.ComputeBacklogSize())
	}
	for _, planned := range topology.GetRoutes() {
		rate := units.Gbps(max(planned.GetGbps(), planned.GetMaxGbps()) / float64(sourceCount))
		w.plannedBytes += rate.BytesIn(baseLoadAheadDuration)
	}
}

// computeMaxCount returns how many chunks of size may be loading or ready. Each core of the transcoder needs one.
func (w *loadWindow) computeMaxCount(size units.Bytes) int {
	return max(maxBaseLoadAheadCount, int(w.transcodingBytes/codec.PieceSize), int(w.PredictBytes()/max(size, 1)))
}

// admitsLoad reports whether size more bytes fit beside chunkCount chunks, which have loadingBytes and readyBytes.
func (w *loadWindow) admitsLoad(size, loadingBytes, readyBytes units.Bytes, chunkCount int) bool {
	loadingBytes = max(loadingBytes-w.transcodingBytes, 0)
	limit := w.PredictBytes() + size
	if baseCount := w.computeMaxCount(size); units.Bytes(chunkCount) < w.ScaleBytes(units.Bytes(baseCount)) {
		limit = max(limit,
			min(cmp.Or(w.plannedBytes, unplannedLoadAheadBytes), max(baseLoadAheadBytes, minBaseLoadAheadCount*size)))
	}
	return hasCapacity(loadingBytes, size, initialLoadingBytes+w.totalLoadedBytes) &&
		hasCapacity(loadingBytes+readyBytes, size, max(w.ScaleBytes(limit), 1))
}
