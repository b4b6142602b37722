package e2e

// Each of these tests passes only while the bug that it describes exists.

import (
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
