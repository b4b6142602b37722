package compare

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestResumedListingCountsTheMatchesOfEachDestinationsRules(t *testing.T) {
	f := newFixture(t)
	f.addObjects(2 * batchEntryCount)
	f.source.PutObject("!dropped", "x")
	f.source.PutObject("!log", "x")
	spec := &hopcopyv1.JobSpec{
		Selection: &hopcopyv1.Selection{Rules: []*hopcopyv1.FilterRule{{Glob: "!log", Exclude: true}}},
		Destinations: []*hopcopyv1.Location{
			{Rules: []*hopcopyv1.FilterRule{{Glob: "absent"}, {Glob: "*", Exclude: true}}},
			{Rules: []*hopcopyv1.FilterRule{{Glob: "!dropped", Exclude: true}, {Glob: "*"}}},
		},
	}
	require.NoError(t, f.config.ApplySelection(spec))
	require.NoError(t, runListing(t.Context(), f.config))
	f.batches = f.batches[:3]
	f.config.Checkpoint = f.batches[2].Checkpoint
	require.NoError(t, f.config.ApplySelection(spec))
	require.NoError(t, runListing(t.Context(), f.config))
	report, err := f.config.BuildSelectionReport()
	require.NoError(t, err)
	require.Equal(t, []int64{1, 0, 2*batchEntryCount + 1, 1, 2 * batchEntryCount}, report.GetRuleMatchCounts())
}
