package manifest

import "pgregory.net/rapid"

// These serve the tests that need package shard, which imports this one.
var (
	DrawTree        = drawTree
	NewEntry        = newEntry
	IsSentinel      = isSentinel
	DirectoryLayout = directoryLayout
)

func BuildOutputs(t *rapid.T, entries []Entry) []Output {
	return buildOutputs(t, directoryLayout, nil, entries)
}

func NewTestSegmenter(outputs *[]Output) *Segmenter {
	return NewSegmenter(directoryLayout, func(output Output) error {
		*outputs = append(*outputs, output)
		return nil
	})
}
