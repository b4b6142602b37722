package scan

import (
	"context"
	"sort"

	"github.com/hopcopy/hopcopy/internal/store"
)

// KeysPerName is the number of keys that take about as long as the read of one metadata file.
const KeysPerName = 1024

// Names is the Space of a step whose keys are the names of metadata files. They ascend.
type Names []string

// SelectRange returns the names in keys.
func (n Names) SelectRange(keys store.KeyRange) Names {
	n = n[:sort.Search(len(n), func(i int) bool { return keys.EndsBefore(n[i]) })]
	return n[sort.Search(len(n), func(i int) bool { return n[i] > keys.StartAfter }):]
}

// SplitRange implements Space.
func (n Names) SplitRange(_ context.Context, keys store.KeyRange, count int) ([]Piece, error) {
	var points []Point
	for _, name := range n.SelectRange(keys) {
		points = append(points, Point{name, KeysPerName})
	}
	return SplitAtPoints(keys, points, count), nil
}

// FindLimit implements Space.
func (n Names) FindLimit(_ context.Context, keys store.KeyRange, keyCount int64) (string, error) {
	nameCount := max(int(keyCount/KeysPerName), 1)
	if n = n.SelectRange(keys); len(n) > nameCount {
		return n[nameCount-1], nil
	}
	return keys.LastKey, nil
}

// A Point is a key of a sample, which stands for Weight keys.
type Point struct {
	Key    string
	Weight float64
}

// SplitAtPoints divides keys into at most count pieces of similar weight. points ascend, and are in keys.
func SplitAtPoints(keys store.KeyRange, points []Point, count int) (pieces []Piece) {
	var remainingWeight, weight float64
	for _, point := range points {
		remainingWeight += point.Weight
	}
	for i, point := range points {
		weight += point.Weight
		isBoundary := i+1 < len(points) && points[i+1].Key != point.Key
		if remainingCount := count - len(pieces); isBoundary && remainingCount > 1 &&
			weight+points[i+1].Weight/2 >= remainingWeight/float64(remainingCount) {
			pieces = append(pieces, Piece{store.KeyRange{StartAfter: keys.StartAfter, LastKey: point.Key}, int64(weight)})
			keys.StartAfter = point.Key
			remainingWeight, weight = remainingWeight-weight, 0
		}
	}
	return append(pieces, Piece{keys, int64(weight)})
}
