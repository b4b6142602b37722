package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestJobFromAnotherSourceKeepsTheReceiptOfALostObject(t *testing.T) {
	f := newFixture(t)
	first, merged := f.copyOriginals()
	firstDirectory := f.source
	f.source = f.destinations[1]
	f.writeSourceKeys("other")
	require.NoError(t, os.Remove(filepath.Join(f.destinations[0], "run/first")))
	f.copyLocations(0, sourceRegion+"="+f.source, merged)
	require.Contains(t, f.readOutput(1, "verify", f.destinations[0]), "run/first")

	require.NoError(t, os.Remove(filepath.Join(firstDirectory, "run/first")))
	f.copyLocations(0, first, merged)
	f.readOutput(0, "verify", f.destinations[0])
}

func TestLostObjectIsMissingAfterAJobWithoutDeliverOnce(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSourceKeys("lost")
	f.StartCluster()
	f.runCopy(0, "--max-cost", "1", "--deliver-once")
	f.runCopy(0, "--max-cost", "1")
	f.removeMatches(f.destinations[0], "lost")
	require.Equal(t, []objectStatus{{Key: "lost", Status: "missing"}},
		harness.RequireDocument[verification](f, 1, "verify", f.destinations[0]).Problems)
}

func TestPrivateDirectoryReachesTheCopyIfItsFirstKeyIsNotUpdated(t *testing.T) {
	for name, test := range map[string]struct {
		flags          []string
		changeFirstKey func(f *fixture)
	}{
		"consumed": {[]string{"--deliver-once"}, func(f *fixture) { f.removeMatches(f.destinations[0], "run/1") }},
		"skipped":  {[]string{"--existing", "skip"}, func(f *fixture) { f.editCopy("run/1", "edit") }},
		"deferred": {[]string{"--min-age", "1h"}, func(f *fixture) { f.writeSourceFile("run/1", []byte("edit")) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.destinations = f.destinations[:1]
			for _, key := range []string{"run/1", "run/2"} {
				require.NoError(t, os.Chtimes(f.writeSourceFile(key, []byte("old")), time.Time{}, time.Now().Add(-2*time.Hour)))
			}
			flags := append([]string{"--max-cost", "1"}, test.flags...)
			f.StartCluster()
			f.runCopy(0, flags...)
			test.changeFirstKey(f)
			require.NoError(t, os.Chmod(filepath.Join(f.source, "run"), 0o700))
			f.runCopy(0, flags...)
			requirePermissions(t, 0o700, f.destinations[0], "run")
		})
	}
}
