package overlay

import (
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A tree is the part of a route at and below one region.
type tree struct {
	region string
	// localMask holds the destinations that a gateway of this region delivers to.
	localMask uint32
	// target, unless it is zero, is the only gateway of the region that may get the chunk.
	target   gatewayKey
	children []*tree
}

// buildTree converts a planned route to a tree.
func buildTree(topology *wire.Topology, planned *hopcopyv1.Route) *tree {
	root := &tree{region: topology.GetSourceRegion()}
	subtrees := map[string]*tree{root.region: root}
	for _, link := range planned.GetLinks() {
		if parent := subtrees[link.GetSrc()]; parent != nil {
			subtrees[link.GetDst()] = parent.addChild(link.GetDst())
		}
	}
	for index, region := range topology.GetDestinationRegions() {
		if subtree := subtrees[region]; subtree != nil {
			subtree.localMask |= planned.GetDestinationMask() & (1 << index)
		}
	}
	return root
}

func (t *tree) addChild(region string) *tree {
	child := &tree{region: region}
	t.children = append(t.children, child)
	return child
}

// computeHeight returns the number of links on the longest path from the root.
func (t *tree) computeHeight() (height int) {
	for _, child := range t.children {
		height = max(height, 1+child.computeHeight())
	}
	return height
}

// computeMask returns the destinations of the whole tree, which may be nil.
func (t *tree) computeMask() uint32 {
	if t == nil {
		return 0
	}
	mask := t.localMask
	for _, child := range t.children {
		mask |= child.computeMask()
	}
	return mask
}

// prune returns a copy with only the branches that lead to destinations in mask, or nil if none does.
func (t *tree) prune(mask uint32) *tree {
	if t.computeMask()&mask == 0 {
		return nil
	}
	pruned := &tree{region: t.region, localMask: t.localMask & mask}
	for _, child := range t.children {
		if subtree := child.prune(mask); subtree != nil {
			pruned.children = append(pruned.children, subtree)
		}
	}
	return pruned
}

// appendRegions appends the regions below the root that regions does not contain yet.
func (t *tree) appendRegions(regions []string) []string {
	for _, child := range t.children {
		if !slices.Contains(regions, child.region) {
			regions = append(regions, child.region)
		}
		regions = child.appendRegions(regions)
	}
	return regions
}

// findRelays returns the regions strictly between the root and region, if region is below the root.
func (t *tree) findRelays(region string) (relays []string, isFound bool) {
	for _, child := range t.children {
		if child.region == region {
			return nil, true
		}
		if relays, isFound := child.findRelays(region); isFound {
			return append([]string{child.region}, relays...), true
		}
	}
	return nil, false
}

// hasRegion accepts a nil tree.
func (t *tree) hasRegion(region string) bool {
	return t != nil && (t.region == region ||
		slices.ContainsFunc(t.children, func(child *tree) bool { return child.hasRegion(region) }))
}

func (t *tree) sharesFirstHop(other *tree) bool {
	return slices.ContainsFunc(t.children, func(child *tree) bool {
		return slices.ContainsFunc(other.children, func(otherChild *tree) bool { return otherChild.region == child.region })
	})
}
