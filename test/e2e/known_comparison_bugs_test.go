package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each test of this file passes only while its bug exists.

// The expected content is "new".
func TestKnownBug018CopyWithoutItsMetadataDirectoryReplacesOriginals(t *testing.T) {
	f := newFixture(t)
	original, _ := f.copyOriginals()
	exported := filepath.Join(t.TempDir(), "run")
	require.NoError(t, os.Rename(filepath.Join(f.destinations[0], "run"), exported))
	f.writeSourceFile("run/first", []byte("new"))
	f.copyLocations(0, sourceRegion+"="+exported, original+"/run")
	requireContent(t, "old", f.source, "run/first")
}
