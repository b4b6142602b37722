package throttle

import (
	"slices"
	"strings"
)

const (
	// The evidence is tested after every testInterval pairs, and holds the last maxPairCount.
	testInterval = 8
	maxPairCount = 256
	// minScore is a chi-squared value that chance reaches about once in 100,000 tests.
	minScore = 20
	// minImbalance is the least ratio of the pairs that cross a boundary in the two directions.
	minImbalance = 4
)

// A namePair holds the name of a throttled request, and that of the request that was sent just before it. Under one
// limit for all names, the two are interchangeable, however the load varies over time.
type namePair struct{ throttled, preceding string }

// splitEvidence finds a boundary that the pairs cross mostly in one direction, by McNemar's test.
type splitEvidence struct {
	pairs      []namePair
	addedCount int
}

type split struct {
	// boundary is the first name of the upper side.
	boundary      string
	isUpperBusier bool
	// busierShare is the share of the requests on the side that is throttled more.
	busierShare float64
}

func (e *splitEvidence) addPair(pair namePair) (_ split, isFound bool) {
	if pair.preceding == "" {
		return split{}, false
	}
	e.pairs = append(e.pairs[max(0, len(e.pairs)+1-maxPairCount):], pair)
	if e.addedCount++; e.addedCount%testInterval != 0 || len(e.pairs) < minScore {
		return split{}, false
	}
	var found split
	found.boundary, found.isUpperBusier = e.findBoundary()
	for _, pair := range e.pairs {
		if (pair.preceding >= found.boundary) == found.isUpperBusier {
			found.busierShare += 1 / float64(len(e.pairs))
		}
	}
	return found, found.boundary != ""
}

// A crossingChange is the start or the end of a pair in the order of names.
type crossingChange struct {
	name string
	// lowerDelta applies to the count of the pairs whose throttled name is the lower, and upperDelta to the others.
	lowerDelta, upperDelta float64
}

func (e *splitEvidence) findBoundary() (boundary string, isUpperBusier bool) {
	changes := make([]crossingChange, 0, 2*len(e.pairs))
	for _, pair := range e.pairs {
		if pair.throttled < pair.preceding {
			changes = append(changes, crossingChange{pair.throttled, 1, 0}, crossingChange{pair.preceding, -1, 0})
		} else {
			changes = append(changes, crossingChange{pair.preceding, 0, 1}, crossingChange{pair.throttled, 0, -1})
		}
	}
	slices.SortFunc(changes, func(a, b crossingChange) int { return strings.Compare(a.name, b.name) })
	var lowerCount, upperCount float64
	bestScore := float64(minScore)
	for i, change := range changes[:len(changes)-1] {
		lowerCount += change.lowerDelta
		upperCount += change.upperDelta
		score := (lowerCount - upperCount) * (lowerCount - upperCount) / max(1, lowerCount+upperCount)
		isImbalanced := max(lowerCount, upperCount) >= minImbalance*min(lowerCount, upperCount)
		if next := changes[i+1].name; next != change.name && isImbalanced && score >= bestScore {
			boundary, isUpperBusier, bestScore = next, upperCount > lowerCount, score
		}
	}
	return boundary, isUpperBusier
}
