package compare

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// listAfterInterruptedPass returns the vanished keys of a pass that follows an interrupted second listing.
// If hasListingRecords is false, that listing leaves no record of its start, as in release 36b45491.
func listAfterInterruptedPass(t *testing.T, hasListingRecords bool) []string {
	f := newFixture(t)
	f.enableRetirement()
	f.addObjects(1000)
	f.source.PutObject("z/reads", "x")
	f.listJob()
	f.source.DeleteObject("z/reads")

	interrupted := f.config
	interrupted.Pass = 2
	interrupted.Emit = func(*wire.ListBatch) error { return context.Canceled }
	require.ErrorIs(t, Run(t.Context(), interrupted), context.Canceled)
	deleteMetadata := func(directory, retainedPrefix string) {
		for name, err := range f.config.Work.ListMetadata(t.Context(), directory) {
			require.NoError(t, err)
			if retainedPrefix == "" || !strings.HasPrefix(name, directory+"/"+retainedPrefix) {
				require.NoError(t, f.config.Work.DeleteMetadata(t.Context(), name))
			}
		}
	}
	// Segments are written concurrently. Only the first remains.
	deleteMetadata(manifest.FormatPassDirectory(f.config.JobID, interrupted.Pass), "0000000000-")
	if !hasListingRecords {
		deleteMetadata(manifest.FormatJobDirectory(f.config.JobID)+"/listings", "")
	}
	return f.listVanishedKeys(t, 8) // A loss of coordinator state skips five numbers.
}

// This test passes only while its bug exists.
func TestKnownBug393InterruptedListingOfAnEarlierReleaseHidesAKeyThatLeftTheSource(t *testing.T) {
	require.Equal(t, []string{"z/reads"}, listAfterInterruptedPass(t, true))
	require.Empty(t, listAfterInterruptedPass(t, false))
}
