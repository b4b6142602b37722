package manifest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/decision"
)

func buildDeletion(key string) Entry {
	return BuildKeyEntry(key, RoleAbsent,
		decision.Decision{Action: decision.Delete, Reason: decision.RemovedAtSource}, decision.Decision{})
}

func TestFilesOfANewDirectoryWaitForTheDeletionOfItsName(t *testing.T) {
	entries := []Entry{buildDeletion("run")}
	for _, directory := range []string{"run-other", "run", "run2"} {
		for index := range 4000 {
			entries = append(entries, BuildKeyEntry(fmt.Sprintf("%s/%04d", directory, index), RoleWhole, buildDecisions(1)...))
		}
	}
	waitingCount := 0
	for _, output := range buildOutputs(t, directoryLayout, nil, entries)[1:] {
		if output.Entries[len(output.Entries)-1].Key > "run/" && output.Entries[0].Key < "run0" {
			require.Equal(t, []uint64{0}, output.OriginIndexes)
			waitingCount++
		} else {
			require.Empty(t, output.OriginIndexes)
		}
	}
	require.Greater(t, waitingCount, 1)
}
