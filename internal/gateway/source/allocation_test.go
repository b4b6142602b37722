package source

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

func TestSendersRecordReusesItsBuffers(t *testing.T) {
	const entryCount = 4096
	changes := changeList{getOutcome: func(int, int) (history.Outcome, bool) { return history.Outcome{}, true }}
	for index := range entryCount {
		object := store.Object{Key: fmt.Sprintf("directory/%05d", index)}
		changes.entries = append(changes.entries, manifest.Entry{Object: object, Decisions: buildDecisions(1)})
	}
	job := &history.Job{SourceID: "0123456789abcdef"}
	job.Destinations = make([]history.Destination, len(changes.entries[0].Decisions))
	minByteCount := ^uint64(0)
	for range 32 { // The first calls allocate the compressors, and replace the smaller buffers of other tests.
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		names, err := changes.writeFiles(t.Context(), fakestore.New(), job, changes.entries[0].ModTime)
		runtime.ReadMemStats(&after)
		require.NoError(t, err)
		require.Len(t, names, 1)
		minByteCount = min(minByteCount, after.TotalAlloc-before.TotalAlloc)
	}
	require.Less(t, minByteCount/entryCount, uint64(16), "bytes per entry")
}
