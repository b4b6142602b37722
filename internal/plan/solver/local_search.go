package solver

import (
	"math"
	"slices"
)

const (
	noRegion = -1
	// maxSweepCount bounds one local search. Most end after two or three sweeps.
	maxSweepCount = 6
)

// treeEditor builds and shortens one tree of a commodity, by attaching subtrees over their shortest paths.
// All slices are indexed by region.
type treeEditor struct {
	*steinerSolver
	commodityIndex int
	commodity      *modelCommodity
	regions        []int
	// parents holds noRegion for the source, for a detached subtree's root and for a region outside the tree.
	parents []int
	// masks holds the destinations at and below a region. It is zero outside the tree.
	masks []uint32

	attachLengths, distances []float64
	successors               []int
	attached, unused         []int
}

func newTreeEditor(s *steinerSolver) *treeEditor {
	count := len(s.model.regions)
	return &treeEditor{
		steinerSolver: s, parents: make([]int, count), masks: make([]uint32, count),
		attachLengths: make([]float64, count), distances: make([]float64, count), successors: make([]int, count),
	}
}

// resetTree leaves only the source.
func (e *treeEditor) resetTree(commodity int, regions []int) {
	e.commodityIndex, e.commodity, e.regions = commodity, e.model.commodities[commodity], regions
	for region := range e.parents {
		e.parents[region], e.masks[region] = noRegion, 0
	}
}

func (e *treeEditor) getOwnMask(region int) uint32 {
	return e.model.regions[region].destinationMask & e.commodity.mask
}

func (e *treeEditor) getPrice(src, dst int) float64 { return e.prices[e.model.getLinkIndex(src, dst)] }

// buildGreedyTree attaches terminals in order. It returns nil if one is unreachable.
func (e *treeEditor) buildGreedyTree(commodity int, terminals, regions []int) *tree {
	e.resetTree(commodity, regions)
	for _, terminal := range terminals {
		if e.masks[terminal] != 0 || terminal == e.model.source {
			continue
		}
		e.masks[terminal] = e.getOwnMask(terminal)
		if math.IsInf(e.attachSubtree(terminal), 1) {
			return nil
		}
	}
	return e.extractTree()
}

// improveTree moves each subtree of start to its best position, until no move shortens the tree.
func (e *treeEditor) improveTree(start *tree, regions []int) *tree {
	e.resetTree(start.commodity, regions)
	for _, link := range slices.Backward(start.edges) {
		e.parents[link.dst] = link.src
		e.masks[link.dst] |= e.getOwnMask(link.dst)
		e.masks[link.src] |= e.masks[link.dst]
	}
	for sweep, hasImproved := 0, true; hasImproved && sweep < maxSweepCount; sweep++ {
		hasImproved = false
		for _, region := range regions {
			if e.parents[region] != noRegion {
				savedLength := e.detachSubtree(region)
				hasImproved = e.attachSubtree(region) < savedLength-reducedCostTolerance || hasImproved
			}
		}
	}
	return e.extractTree()
}

// detachSubtree removes the link into root and the relays that only led to it. It returns the length that this saves.
func (e *treeEditor) detachSubtree(root int) (savedLength float64) {
	removedMask := e.masks[root]
	for region := root; region != e.model.source; {
		parent := e.parents[region]
		remainingMask := e.masks[region] &^ removedMask
		savedLength += e.getPrice(parent, region) *
			(e.commodity.getLoadFactor(e.masks[region]) - e.commodity.getLoadFactor(remainingMask))
		if remainingMask == 0 {
			e.parents[region] = noRegion
		}
		e.masks[region] = remainingMask
		region = parent
	}
	e.masks[root] = removedMask
	return savedLength
}

// computeAttachLength returns what the path from the source to region gains in length if it also carries addedMask.
// It is infinite if region is detached.
func (e *treeEditor) computeAttachLength(region int, addedMask uint32) float64 {
	if e.attachLengths[region] < 0 {
		e.attachLengths[region] = math.Inf(1)
		if parent := e.parents[region]; parent != noRegion {
			addedLoad := e.commodity.getLoadFactor(e.masks[region]|addedMask) - e.commodity.getLoadFactor(e.masks[region])
			e.attachLengths[region] = e.computeAttachLength(parent, addedMask) + addedLoad*e.getPrice(parent, region)
		}
	}
	return e.attachLengths[region]
}

// attachSubtree connects the detached root to the tree through unused regions, by Dijkstra's algorithm on reversed
// links. It returns the length that this adds, which is infinite if there is no path.
func (e *treeEditor) attachSubtree(root int) float64 {
	const operationsPerRegion = 20
	mask := e.masks[root]
	e.attached, e.unused = e.attached[:0], e.unused[:0]
	for _, region := range e.regions {
		e.attachLengths[region], e.distances[region] = -1, math.Inf(1)
	}
	e.attachLengths[e.model.source] = 0
	for _, region := range e.regions {
		if e.masks[region] == 0 && region != e.model.source {
			e.unused = append(e.unused, region)
		} else if !math.IsInf(e.computeAttachLength(region, mask), 1) {
			e.attached = append(e.attached, region)
		}
	}
	e.operationCount += operationsPerRegion * int64(len(e.regions))
	load := e.commodity.getLoadFactor(mask)
	bestLength, bestParent, bestChild := math.Inf(1), noRegion, noRegion
	e.distances[root] = 0
	for dst := root; dst != noRegion && e.distances[dst] < bestLength; dst = e.settleNearest(dst, load) {
		prices := e.prices[e.model.getLinkIndex(0, dst):]
		for _, src := range e.attached {
			if length := e.attachLengths[src] + load*prices[src] + e.distances[dst]; length < bestLength {
				bestLength, bestParent, bestChild = length, src, dst
			}
		}
		e.operationCount += 2 * int64(len(e.regions))
	}
	if bestParent == noRegion {
		return bestLength
	}
	for e.parents[bestChild] = bestParent; bestChild != root; bestChild = e.successors[bestChild] {
		e.parents[e.successors[bestChild]] = bestChild
	}
	for region := root; region != e.model.source; region = e.parents[region] {
		mask |= e.getOwnMask(region)
		e.masks[region] |= mask
	}
	return bestLength
}

// settleNearest relaxes the links from the unused regions into dst. It removes and returns the nearest one, or noRegion.
func (e *treeEditor) settleNearest(dst int, load float64) int {
	prices := e.prices[e.model.getLinkIndex(0, dst):]
	nearestIndex, nearestDistance := -1, math.Inf(1)
	for index, src := range e.unused {
		if distance := e.distances[dst] + load*prices[src]; distance < e.distances[src] {
			e.distances[src], e.successors[src] = distance, dst
		}
		if e.distances[src] < nearestDistance {
			nearestIndex, nearestDistance = index, e.distances[src]
		}
	}
	if nearestIndex < 0 {
		return noRegion
	}
	nearest := e.unused[nearestIndex]
	e.unused[nearestIndex] = e.unused[len(e.unused)-1]
	e.unused = e.unused[:len(e.unused)-1]
	return nearest
}

// extractTree lists the edges in breadth-first order, so that equal trees have equal edges.
func (e *treeEditor) extractTree() *tree {
	var edges []edge
	appendChildren := func(parent int) {
		for _, region := range e.regions {
			if e.parents[region] == parent {
				edges = append(edges, edge{src: parent, dst: region})
			}
		}
	}
	appendChildren(e.model.source)
	for index := 0; index < len(edges); index++ {
		appendChildren(edges[index].dst)
	}
	e.operationCount += int64(len(edges) * len(e.regions))
	return e.model.newTree(e.commodityIndex, edges)
}
