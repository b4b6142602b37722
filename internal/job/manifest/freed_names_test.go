package manifest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

func buildDeletion(key string) Entry {
	return Absence{RemovedMask: 1, RetireMask: 1, DeletesCopies: true}.BuildEntry(key)
}

func TestFilesOfANewDirectoryWaitForTheDeletionOfItsName(t *testing.T) {
	entries := []Entry{buildDeletion("run")}
	for _, directory := range []string{"run-other", "run", "run2"} {
		for index := range 4000 {
			entries = append(entries, Entry{Object: store.Object{Key: fmt.Sprintf("%s/%04d", directory, index)}, NeedMask: 1})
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
