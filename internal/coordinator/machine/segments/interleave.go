package segments

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/hopcopy/hopcopy/internal/plan/solver"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// A demand with less than 1/minorDivisor of the largest one's unassigned bytes is minor. Its routes are so slow that
	// one of its segments would fill a gateway's backlog for long, so it is sent by background tasks.
	minorDivisor         = 4
	minorTasksPerGateway = 2
	// A task stays open until its last chunk is confirmed, so the routes of a demand with one task idle in between. Each
	// gateway keeps one task per segmentsPerMinTask unassigned segments of a demand, up to its share of minTaskBudget.
	// Several are background tasks, because the gateway would return those that exceed its backlog.
	segmentsPerMinTask = 256
	minTaskBudget      = 10
	// From minCrowdedGroupCount demands on, one segment of each fills a gateway's backlog, which returns any further one.
	// Background tasks then keep the routes of all demands busy, until minCrowdedSegmentCount of their segments are left.
	minCrowdedGroupCount   = 4
	minCrowdedSegmentCount = 32
	// Of more than maxOwnGroupCount demands, only the largest are sent at all times, like those that a plan gives routes
	// of their own. The others share routes, whose links have their planned loads only if the tasks are a fair sample.
	maxOwnGroupCount      = solver.MaxDestinations
	minOwnGroupShare      = solver.MinDedicatedShare
	sharedTasksPerGateway = 16
	// The groups are classified again after one change per groupsPerChange of them.
	groupsPerChange = 8
)

// demandGroups holds the assignable segments by the destination mask of most of their bytes.
type demandGroups struct {
	// byMask has no empty group.
	byMask map[uint32]*demandGroup
	// own holds the groups with payload that were the largest at the last classification, and shared all others.
	own         []*demandGroup
	shared      demandGroup
	changeCount int
}

type demandGroup struct {
	mask    uint32
	indexes roaring64.Bitmap
	bytes   int64
	isOwn   bool
}

func (g *demandGroup) adjustSegment(s *segment, sign int64) {
	if sign > 0 {
		g.indexes.Add(s.record.Segment.Index)
	} else {
		g.indexes.Remove(s.record.Segment.Index)
	}
	g.bytes += sign * s.computePayloadBytes()
}

// findMainMask returns the destination mask of the largest demand of s, or zero if s has no payload.
func (s *segment) findMainMask() (mask uint32) {
	var largestBytes int64
	for _, demand := range s.record.Segment.Demands {
		if demand.DestinationMask&s.servedMask != 0 && demand.Payload.GetBytes() > largestBytes {
			largestBytes = demand.Payload.GetBytes()
			mask = demand.DestinationMask & s.servedMask
		}
	}
	return mask
}

// adjustSegment adds (sign 1) or removes (sign -1) s.
func (g *demandGroups) adjustSegment(s *segment, sign int64) {
	mask := s.findMainMask()
	if g.byMask == nil {
		g.byMask = map[uint32]*demandGroup{}
	}
	if g.byMask[mask] == nil {
		g.byMask[mask] = &demandGroup{mask: mask}
	}
	group := g.byMask[mask]
	if group.adjustSegment(s, sign); group.indexes.IsEmpty() {
		delete(g.byMask, mask)
	}
	if !group.isOwn && mask != 0 {
		g.shared.adjustSegment(s, sign)
	}
	g.changeCount++
}

func (g *demandGroups) classifyGroups() {
	groups := slices.DeleteFunc(
		slices.Collect(maps.Values(g.byMask)),
		func(group *demandGroup) bool { return group.mask == 0 },
	)
	slices.SortFunc(groups, func(a, b *demandGroup) int {
		return cmp.Or(cmp.Compare(b.bytes, a.bytes), cmp.Compare(a.mask, b.mask))
	})
	var totalBytes int64
	for _, group := range groups {
		totalBytes += group.bytes
	}
	g.own, g.shared, g.changeCount = nil, demandGroup{}, 0
	for rank, group := range groups {
		group.isOwn = len(groups) <= maxOwnGroupCount ||
			rank < maxOwnGroupCount && float64(group.bytes) > minOwnGroupShare*float64(totalBytes)
		if group.isOwn {
			g.own = append(g.own, group)
		} else {
			g.shared.indexes.Or(&group.indexes)
			g.shared.bytes += group.bytes
		}
	}
}

// listConcurrent returns the groups with payload that are sent at the same time, or nil if there is only one demand.
func (g *demandGroups) listConcurrent() []*demandGroup {
	if g.changeCount > 0 && (len(g.byMask) <= maxOwnGroupCount || g.changeCount*groupsPerChange >= len(g.byMask)) {
		g.classifyGroups()
	}
	groups := slices.DeleteFunc(append(slices.Clone(g.own), &g.shared), func(group *demandGroup) bool {
		return group.bytes == 0
	})
	if len(groups) < 2 && g.shared.bytes == 0 {
		return nil
	}
	return groups
}

// selectNextIndex returns the highest index of an own group. From the shared group it draws one of the upper half,
// because neighboring segments tend to have the same demand.
func (g *demandGroup) selectNextIndex() uint64 {
	if g.isOwn {
		return g.indexes.Maximum()
	}
	count := g.indexes.GetCardinality()
	index, _ := g.indexes.Select(count - 1 - rand.NewPCG(count, 0).Uint64()%((count+1)/2))
	return index
}

// getMinTaskCount returns how many tasks keep the routes of g, one of groupCount groups, busy at one gateway.
func (g *demandGroup) getMinTaskCount(isBackground bool, groupCount int) int {
	count := min(int(g.indexes.GetCardinality()/segmentsPerMinTask), minTaskBudget/groupCount)
	switch {
	case !g.isOwn:
		return sharedTasksPerGateway
	case isBackground:
		return max(minorTasksPerGateway, count)
	default:
		return max(1, count)
	}
}

// groupLoad is the part of a gateway's tasks that serves one group.
type groupLoad struct {
	*demandGroup
	// isBackground is set if background tasks make up minTaskCount. A minor group has no others.
	isMinor, isBackground bool
	minTaskCount          int
	// foregroundCount and foregroundBytes omit background tasks.
	taskCount, foregroundCount int
	foregroundBytes            int64
}

// listGroupLoads returns the load of each concurrent group of order.
func (r *Ready) listGroupLoads(order *dispatchOrder, tasks []*wire.Task) (loads []groupLoad) {
	groups := order.groups.listConcurrent()
	if groups == nil {
		return nil
	}
	groupCount := len(groups)
	if order.groups.shared.bytes > 0 {
		groupCount = len(order.groups.byMask)
	}
	largest := slices.MaxFunc(groups, func(a, b *demandGroup) int { return cmp.Compare(a.bytes, b.bytes) })
	for _, group := range groups {
		isMinor := largest.bytes > minorDivisor*group.bytes
		isCrowded := len(groups) >= minCrowdedGroupCount && group.indexes.GetCardinality() > minCrowdedSegmentCount
		isBackground := isMinor || group.isOwn && (isCrowded || group.getMinTaskCount(false, groupCount) > 1)
		loads = append(loads, groupLoad{
			demandGroup: group, isMinor: isMinor, isBackground: isBackground,
			minTaskCount: group.getMinTaskCount(isBackground, groupCount),
		})
	}
	for _, task := range tasks {
		assigned := task.GetSegment()
		mask := assigned.GetDemandMask() &^ r.separatedMask
		// The shared group is last.
		index := slices.IndexFunc(groups, func(group *demandGroup) bool { return group.mask == mask || !group.isOwn })
		if index < 0 || mask == 0 {
			continue
		}
		loads[index].taskCount++
		if !assigned.GetIsBackground() {
			loads[index].foregroundCount++
			loads[index].foregroundBytes += assigned.GetPayloadBytes()
		}
	}
	return loads
}

// FindLaggingSegment returns the next segment of the demand that is least represented in a gateway's tasks, relative
// to its unassigned bytes. Each demand has its own routes, which idle unless the gateway works on all at once.
// isIdle is set if too few tasks serve that demand. isFound is false unless destinations lack different data.
func (r *Ready) FindLaggingSegment(limit SentinelLimit, tasks []*wire.Task) (index uint64, isIdle, isFound bool) {
	order := r.getCurrentOrder(limit)
	loads := r.listGroupLoads(order, tasks)
	if empty := order.groups.byMask[0]; loads != nil && empty != nil {
		return empty.indexes.Maximum(), false, true // Completions belong to no demand.
	}
	lowestShare := math.Inf(1)
	for _, load := range loads {
		if load.isMinor {
			continue
		}
		lacksTasks := !load.isBackground && load.foregroundCount < load.minTaskCount
		share := float64(1+load.foregroundBytes) / float64(load.bytes)
		if isIdle && !lacksTasks {
			continue
		}
		if next := load.selectNextIndex(); lacksTasks && !isIdle || share < lowestShare ||
			share == lowestShare && next > index {
			lowestShare, index, isIdle = share, next, lacksTasks
		}
	}
	return index, isIdle, !math.IsInf(lowestShare, 1)
}

// FindMinorSegment returns the next segment of a demand for which a gateway needs another background task.
func (r *Ready) FindMinorSegment(limit SentinelLimit, tasks []*wire.Task) (index uint64, isFound bool) {
	for _, load := range r.listGroupLoads(r.getCurrentOrder(limit), tasks) {
		if load.isBackground && load.taskCount < load.minTaskCount {
			index = max(index, load.selectNextIndex())
			isFound = true
		}
	}
	return index, isFound
}
