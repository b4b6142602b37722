package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

type writtenCounts struct {
	Reused   int `json:"objects_reused"`
	Replaced int `json:"objects_replaced"`
	New      int `json:"objects_new"`
}

func TestFailedObjectsCountNeitherAsReusedNorAsNew(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("edited", []byte("old"))
	f.runCopy(0, "--max-cost", "1")

	f.writeSourceFile("edited", []byte("newer"))
	content := generateBytes(2 << 20)
	for _, key := range []string{"a", "b", "c"} {
		f.writeSourceFile(key, content)
	}
	require.NoError(t, os.MkdirAll(filepath.Join(f.destinations[0], "c", "notes"), 0o755))
	job := harness.RequireDocument[struct{ Destinations []writtenCounts }](f, 1, f.buildCopyArguments("--max-cost",
		"1")...)
	expected := []writtenCounts{{Reused: 1, Replaced: 1, New: 2}, {Reused: 2, Replaced: 1, New: 3}}
	require.Equal(t, expected, job.Destinations)
}

func TestCountsOfReplacedAndReusedObjectsSurviveAnotherListing(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.writeSamples(30, 1_000_000)
	require.NoError(t, os.MkdirAll(f.destinations[0], 0o755))
	f.writeSourceFile("edited", []byte("newer"))
	f.editCopy("edited", "old")
	content := generateBytes(2 << 20)
	f.writeSourceFile("a", content)
	f.writeSourceFile("b", content)
	f.StartCluster()
	process, started := f.startCopy("--max-cost", "1", "--existing", "replace")
	f.RunCommand("job", "pause", started.ID)
	f.WaitForJob(process, harness.ExitPaused)
	job := harness.RequireDocument[struct{ Destinations []writtenCounts }](f, 0, "job", "resume", started.ID)
	require.Equal(t, []writtenCounts{{Reused: 1, Replaced: 1, New: 32}}, job.Destinations)
}
