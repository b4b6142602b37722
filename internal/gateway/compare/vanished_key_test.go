package compare

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/decision"
)

func TestPublishedKeyWithoutAReceiptFailsOnceItLeavesTheSource(t *testing.T) {
	f := newFixture(t)
	f.enableRetirement()
	f.source.PutObject("published", "content")
	f.listJob()
	for _, destination := range f.destinations {
		destination.PutObject("published", "content")
	}
	f.source.DeleteObject("published")

	f.config.Pass = 2
	require.NoError(t, runListing(t.Context(), f.config))
	var decisions []decision.Decision
	for segment, err := range f.streamPass(f.config.Pass).Iterate(t.Context()) {
		require.NoError(t, err)
		for _, entry := range segment.Entries {
			decisions = append(decisions, entry.Decisions...)
		}
	}
	vanished := decision.Decision{Action: decision.Fail, Reason: decision.Vanished}
	require.Equal(t, []decision.Decision{vanished, vanished}, decisions)
}
