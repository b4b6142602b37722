package simulation

import (
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
)

const (
	// utilizationPeriod is the time over which a key range's load is averaged.
	utilizationPeriod = time.Minute
	// storeQueueTime is the traffic of a source gateway that may wait in buffers for store requests.
	storeQueueTime = time.Second
	// pacedQueueTime is how long a real gateway lets a paced task's objects wait for a store.
	pacedQueueTime = 300 * time.Millisecond
)

// keyRange is the segments from firstIndex up to the next range, which share one request limit.
type keyRange struct {
	firstIndex uint64
	// windowCount covers the current utilizationPeriod, and countsByIndex the time since the range became busy.
	windowCount   float64
	countsByIndex map[uint64]float64
	busyTime      time.Duration
	// pendingCount and servedShare describe one step.
	pendingCount, servedShare float64
}

// store is a bucket with limits. It serves the requests of a chunk after the chunk is sent, and its backlog holds
// back the task's result and, through the buffers, the source gateway.
type store struct {
	scenario.Store
	ranges       []*keyRange
	windowTime   time.Duration
	hasFixedRate bool
	// bandwidth and isBacklogged describe one step.
	bandwidth    resource
	isBacklogged bool
}

// SetStoreLimits limits the source, and then each destination.
func (d *Dataset) SetStoreLimits(limits []scenario.Store) {
	for _, limit := range limits {
		d.stores = append(d.stores, &store{
			Store: limit, hasFixedRate: d.HasFixedStoreRates, ranges: []*keyRange{{countsByIndex: map[uint64]float64{}}},
		})
	}
}

func (s *store) findRange(segmentIndex uint64) *keyRange {
	return s.ranges[sort.Search(len(s.ranges), func(index int) bool {
		return s.ranges[index].firstIndex > segmentIndex
	})-1]
}

// serveRequests advances the store, which is at storeIndex in its dataset, by step.
func (s *store) serveRequests(storeIndex int, tasks []*Task, step time.Duration) {
	s.bandwidth = resource{remaining: math.Inf(1)}
	if s.Bandwidth > 0 {
		s.bandwidth.remaining = float64(s.Bandwidth.BytesIn(step))
	}
	s.isBacklogged = false
	for _, task := range tasks {
		s.findRange(task.GetSegment().Index).pendingCount += task.pendingRequests[storeIndex]
	}
	for _, r := range s.ranges {
		r.servedShare = 1
		if capacity := s.RequestsPerSecond * step.Seconds(); capacity > 0 && r.pendingCount > capacity {
			r.servedShare = capacity / r.pendingCount
			s.isBacklogged = true
		}
		r.pendingCount = 0
	}
	for _, task := range tasks {
		r := s.findRange(task.GetSegment().Index)
		count := task.pendingRequests[storeIndex] * r.servedShare
		task.pendingRequests[storeIndex] -= count
		r.windowCount += count
		r.countsByIndex[task.GetSegment().Index] += count
	}
	s.windowTime += step
	if s.windowTime >= utilizationPeriod {
		s.splitBusyRanges()
	}
}

func (s *store) splitBusyRanges() {
	var ranges []*keyRange
	for _, r := range s.ranges {
		isBusy := s.RequestsPerSecond > 0 && !s.hasFixedRate &&
			r.windowCount > scenario.SplitUtilization*s.RequestsPerSecond*s.windowTime.Seconds()
		r.windowCount = 0
		r.busyTime += s.windowTime
		ranges = append(ranges, r)
		if isBusy && r.busyTime < scenario.SplitTime {
			continue
		}
		if median := r.findMedianIndex(); isBusy && median > r.firstIndex {
			ranges = append(ranges, &keyRange{firstIndex: median, countsByIndex: map[uint64]float64{}})
		}
		r.busyTime = 0
		clear(r.countsByIndex)
	}
	s.ranges = ranges
	s.windowTime = 0
}

func (r *keyRange) findMedianIndex() uint64 {
	indexes := slices.Sorted(maps.Keys(r.countsByIndex))
	var remainingCount float64
	for _, index := range indexes {
		remainingCount += r.countsByIndex[index] / 2
	}
	for _, index := range indexes {
		remainingCount -= r.countsByIndex[index]
		if remainingCount < 0 {
			return index
		}
	}
	return r.firstIndex
}

func (t *Task) queueRequests(mask uint32, payloadBytes int64) {
	count := float64(payloadBytes) * float64(t.segment.countRequests()) / float64(t.segment.getSize())
	for index := range t.pendingRequests {
		if index == 0 || mask&(1<<(index-1)) != 0 {
			t.pendingRequests[index] += count
		}
	}
}

// countPendingRequests returns the task's whole requests at the store that is furthest behind.
func (t *Task) countPendingRequests() (count float64) {
	for _, pending := range t.pendingRequests {
		count = max(count, math.Floor(pending))
	}
	return count
}

// computeStoreCredit returns the payload that a source gateway may send before the stores' backlog blocks it.
func (g *Gateway) computeStoreCredit() float64 {
	credit := float64(g.Region.VMEgress.BytesIn(storeQueueTime))
	for _, task := range g.Tasks {
		if count := task.countPendingRequests(); count > 0 && task.segment.object.Placement == Absent {
			credit -= count * float64(task.segment.getSize()) / float64(task.segment.countRequests())
		}
	}
	return max(credit, 0)
}

func (t *Task) isPaced() bool { return t.objectsPerSecond > 0 }

// computePacedBytes returns what the task's rate and its window of unacknowledged objects allow in one step.
func (t *Task) computePacedBytes(conditions *Conditions) int64 {
	objectBytes := float64(t.segment.getSize()) / float64(t.segment.countRequests())
	bytesPerSecond := t.objectsPerSecond * objectBytes
	window := bytesPerSecond*(conditions.InFlightTime+pacedQueueTime).Seconds() - t.countPendingRequests()*objectBytes
	for _, sent := range t.inFlight {
		window -= float64(sent.size)
	}
	return int64(max(min(window, bytesPerSecond*conditions.Step.Seconds()), 0))
}
