package e2e

// Each of these tests passes only while the bug that it describes exists.

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// formatRootPair returns the locations of the directory prefix in the source and in the first destination.
func (f *fixture) formatRootPair(prefix string) []string {
	return []string{
		sourceRegion + "=" + filepath.Join(f.source, prefix), relayRegion + "=" + filepath.Join(f.destinations[0], prefix),
	}
}

// The expected outcome is that the second job fails in its listing.
func TestKnownBug461JobBesideARestrictedRootNeedsNoFilter(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("run1/own/key", "run2/other/key")
	f.copyLocations(0, append(f.formatRootPair("run1"), "--destination-filter", "1="+f.writeList("+ own/\n"))...)
	f.copyLocations(0, f.formatRootPair("run2")...)
	require.FileExists(t, filepath.Join(f.destinations[0], "run2/other/key"))
}

// The expected outcome is exit code 0 for both roots.
func TestKnownBug462VerificationOfANestedRootIgnoresADeletionAboveIt(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("run/kept", "run/key")
	f.copyLocations(0, f.formatRootPair("run")...)
	f.writeSourceFile("run/key", []byte("new"))
	f.copyLocations(0, f.formatRootPair("")...)
	require.NoError(t, os.Remove(filepath.Join(f.source, "run/key")))
	f.copyLocations(0, append(f.formatRootPair(""), "--delete")...)
	fetchDocument[verification](f, 0, "verify", f.destinations[0])
	require.Equal(t, []objectStatus{{Key: "key", Status: "missing"}},
		fetchDocument[verification](f, 1, "verify", filepath.Join(f.destinations[0], "run")).Problems)
}

// The expected outcome is a notice, because no job can repair the key.
func TestKnownBug462EditedCopyOfARemovedKeyFailsVerificationAfterADoneJob(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("kept", "removed")
	f.copyLocations(0, f.formatRootPair("")...)
	f.editCopy("removed", "partner's edit")
	require.NoError(t, os.Remove(filepath.Join(f.source, "removed")))
	f.copyLocations(0, append(f.formatRootPair(""), "--delete", "--existing", "replace")...)
	require.Equal(t, []objectStatus{{Key: "removed", Status: "altered"}},
		fetchDocument[verification](f, 1, "verify", f.destinations[0]).Problems)
}
