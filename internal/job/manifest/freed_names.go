package manifest

import (
	"maps"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/job/decision"
)

// freedNames maps the name of each deleted file, with a final "/", to the index of the segment that deletes it.
// A task orders only its own segment's deletions before its objects.
type freedNames map[string]uint64

// addSegment makes the next segment wait for the deletions of the files whose names are directories of its objects.
func (n freedNames) addSegment(output *Output) {
	for i := 0; i < len(output.Entries) && len(n) > 0; i++ {
		entry := &output.Entries[i]
		for prefix := entry.Key; prefix != "" && entry.GetNeedMask() != 0; prefix = GetParentPrefix(prefix) {
			if index, isFreed := n[prefix]; isFreed && !slices.Contains(output.OriginIndexes, index) {
				output.OriginIndexes = append(output.OriginIndexes, index)
			}
		}
	}
	for i := 0; i < len(output.Entries) && !output.IsWithdrawal; i++ {
		if entry := &output.Entries[i]; entry.GetMask(decision.Delete) != 0 {
			n[entry.Key+"/"] = output.Index
		}
	}
}

// dropPassed forgets the names below which no key can follow lastKey.
func (n freedNames) dropPassed(lastKey string) {
	maps.DeleteFunc(n, func(name string, _ uint64) bool { return name < lastKey && !strings.HasPrefix(lastKey, name) })
}
