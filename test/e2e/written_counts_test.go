package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedObjectsCountNeitherAsReusedNorAsNew(t *testing.T) {
	type counts struct {
		Reused   int `json:"objects_reused"`
		Replaced int `json:"objects_replaced"`
		New      int `json:"objects_new"`
	}
	f := newFixture(t)
	f.writeSourceFile("edited", []byte("old"))
	f.runCopy(0, "--max-cost", "1")

	f.writeSourceFile("edited", []byte("newer"))
	content := generateBytes(2 << 20)
	for _, key := range []string{"a", "b", "c"} {
		f.writeSourceFile(key, content)
	}
	require.NoError(t, os.MkdirAll(filepath.Join(f.destinations[0], "c", "notes"), 0o755))
	job := fetchDocument[struct{ Destinations []counts }](f, 1, f.buildCopyArguments("--max-cost", "1")...)
	require.Equal(t, []counts{{Reused: 1, Replaced: 1, New: 2}, {Reused: 2, Replaced: 1, New: 3}}, job.Destinations)
}
