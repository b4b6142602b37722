package compare

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/manifest"
)

// The test passes only while its bug exists. A key that the job has published is expected to count as copied.
func TestKnownBug396PublishedKeyWithoutAReceiptFailsOnceItLeavesTheSource(t *testing.T) {
	f := newFixture(t)
	f.enableRetirement()
	f.source.PutObject("published", "content")
	f.listJob()
	for _, destination := range f.destinations {
		destination.PutObject("published", "content")
	}
	f.source.DeleteObject("published")

	f.config.Pass = 2
	require.NoError(t, Run(t.Context(), f.config))
	var failures []string
	for segment, err := range manifest.StreamPass(f.config.Work, f.config.JobID, f.config.Pass).Iterate(t.Context()) {
		require.NoError(t, err)
		for _, entry := range segment.Entries {
			failures = append(failures, entry.Failure)
		}
	}
	require.Equal(t, []string{manifest.VanishedFailure}, failures)
}
