package compare

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

// Release 6294ea30 delivered such keys, so they have receipts.
func TestKeyThatTheListingSkipsDoesNotCountAsRemoved(t *testing.T) {
	policy, err := NewPolicy(&hopcopyv1.JobSpec{
		Source: &hopcopyv1.Location{Url: "/source"}, Destinations: []*hopcopyv1.Location{{Url: "/copy"}},
		Selection: &hopcopyv1.Selection{DeleteRemoved: true},
	}, 0)
	require.NoError(t, err)
	require.False(t, policy.CoversKey("run/.hopcopy/displaced/name"))
	require.True(t, policy.CoversKey("run/.hopcopy/complete.json"))
}
