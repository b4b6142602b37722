package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerificationOfANestedRootAcceptsOnlyTheNewestWriteAboveIt(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("run/key")
	f.copyLocations(0, f.formatRootPair("run")...)
	nestedRoot := filepath.Join(f.destinations[0], "run")
	for _, content := range []string{"second", "third version"} {
		f.writeSourceFile("run/key", []byte(content))
		f.copyLocations(0, f.formatRootPair("")...)
		fetchDocument[verification](f, 0, "verify", f.destinations[0])
		verified := fetchDocument[verification](f, 0, "verify", nestedRoot)
		require.EqualValues(t, 1, verified.ObjectsVerified)
		require.EqualValues(t, len(content), verified.BytesVerified)
	}

	// The first write corrupts the content under the same size and modification time. The second is a rollback.
	path := filepath.Join(nestedRoot, "key")
	info, err := os.Stat(path)
	require.NoError(t, err)
	for _, content := range []string{"third versioX", "second"} {
		f.editCopy("run/key", content)
		require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
		require.Equal(t, []objectStatus{{Key: "key", Status: "altered"}},
			fetchDocument[verification](f, 1, "verify", nestedRoot).Problems)
	}
}
