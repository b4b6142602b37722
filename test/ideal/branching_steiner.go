package ideal

import (
	"iter"
	"math"
	"math/bits"
	"slices"
)

// maxRegionCount is the size of a regionSet.
const maxRegionCount = 64

type regionSet uint64

func (s regionSet) contains(region int) bool { return s>>region&1 != 0 }

func (s regionSet) iterate() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0 && yield(bits.TrailingZeros64(rest)); {
			rest &= rest - 1
		}
	}
}

// arc is a link by its ends.
type arc struct{ src, dst int }

// arcWeights is indexed by the receiver and then by the sender. A missing link is infinite.
type arcWeights [][maxRegionCount]float64

// steinerSearch finds a minimum directed Steiner tree for any number of terminals. It bounds each subproblem by Wong's
// dual ascent, which is exact once every region is a terminal or excluded, and branches on the other regions.
type steinerSearch struct {
	weights arcWeights
	source  int
	// bestTree is nil until a tree is lighter than the initial bestWeight.
	bestTree           []arc
	bestWeight         float64
	remainingNodeCount int
	slacks             arcWeights
}

// search returns a lower bound on the trees within allowed that reach terminals and required.
func (s *steinerSearch) search(terminals, required, allowed regionSet) float64 {
	const tolerance = 1e-7
	s.remainingNodeCount--
	bound, arcs := s.ascend((terminals|required)&^(1<<s.source), allowed)
	if bound >= s.bestWeight*(1-tolerance) {
		return bound
	}
	var senders, treeRegions regionSet
	for _, a := range arcs {
		senders |= 1 << a.src
	}
	tree, weight := s.pruneArcs(arcs, terminals), 0.0
	for _, a := range tree {
		weight += s.weights[a.dst][a.src]
		treeRegions |= 1 << a.dst
	}
	if weight < s.bestWeight {
		s.bestTree, s.bestWeight = append([]arc{}, tree...), weight
	}
	undecided := senders &^ (terminals | required | 1<<s.source)
	if bound >= s.bestWeight*(1-tolerance) || s.remainingNodeCount <= 0 || undecided == 0 {
		return bound
	}
	if undecided&treeRegions != 0 {
		undecided &= treeRegions
	}
	branch := undecided & -undecided
	return max(bound, min(s.search(terminals, required|branch, allowed), s.search(terminals, required, allowed&^branch)))
}

// ascend raises the dual of the smallest cut around a terminal, until the source reaches all terminals over arcs
// without slack. It returns the sum of the duals, and those arcs in order.
func (s *steinerSearch) ascend(terminals, allowed regionSet) (bound float64, arcs []arc) {
	s.slacks = append(s.slacks[:0], s.weights...)
	// ancestors holds the regions that reach a region without slack.
	var ancestors [maxRegionCount]regionSet
	for region := range allowed.iterate() {
		ancestors[region] = 1 << region
	}
	if terminals&^allowed != 0 {
		return math.Inf(1), nil
	}
	for {
		cut, size := regionSet(0), math.MaxInt
		for terminal := range terminals.iterate() {
			if set := ancestors[terminal]; !set.contains(s.source) && bits.OnesCount64(uint64(set)) < size {
				cut, size = set, bits.OnesCount64(uint64(set))
			}
		}
		if cut == 0 {
			return bound, arcs
		}
		tightest, dual := s.raiseCut(cut, allowed&^cut)
		if bound += dual; math.IsInf(dual, 1) {
			return bound, nil
		}
		arcs = append(arcs, tightest)
		for region := range allowed.iterate() {
			if ancestors[region].contains(tightest.dst) {
				ancestors[region] |= ancestors[tightest.src]
			}
		}
	}
}

// raiseCut subtracts the least slack of the arcs from senders into cut from all of them. That dual is infinite if there
// is no arc, and the slacks are then invalid.
func (s *steinerSearch) raiseCut(cut, senders regionSet) (tightest arc, dual float64) {
	dual = math.Inf(1)
	for dst := range cut.iterate() {
		for src := range senders.iterate() {
			if slack := s.slacks[dst][src]; slack < dual {
				tightest, dual = arc{src, dst}, slack
			}
		}
	}
	for dst := range cut.iterate() {
		for src := range senders.iterate() {
			s.slacks[dst][src] -= dual
		}
	}
	return tightest, dual
}

// pruneArcs deletes, in reverse order, each arc without which the source still reaches terminals.
func (s *steinerSearch) pruneArcs(arcs []arc, terminals regionSet) (tree []arc) {
	var successors [maxRegionCount]regionSet
	for _, a := range arcs {
		successors[a.src] |= 1 << a.dst
	}
	for _, a := range slices.Backward(arcs) {
		successors[a.src] &^= 1 << a.dst
		reached := regionSet(1) << s.source
		for frontier := reached; frontier != 0; reached |= frontier {
			var next regionSet
			for region := range frontier.iterate() {
				next |= successors[region]
			}
			frontier = next &^ reached
		}
		if terminals&^reached != 0 {
			successors[a.src] |= 1 << a.dst
			tree = append(tree, a)
		}
	}
	slices.SortFunc(tree, func(a, b arc) int { return a.dst - b.dst })
	return tree
}
