package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/units"
)

func TestDestinationBuffersCoverARoundTripAndACommit(t *testing.T) {
	const commitTime = 350 * time.Millisecond
	s := newScenario(t, mainJobBytes, 2)
	s.startJob(3 * time.Second)
	region, err := s.profile.LookupRegion("east")
	require.NoError(t, err)
	link, _ := s.profile.LookupLink("source", "east")
	checkedCount := 0
	for _, g := range s.provider.running {
		if g.region.Name == "east" {
			assert.GreaterOrEqual(t, units.Bytes(g.assignment.BufferBytes*3/8), region.VMIngress.BytesIn(link.RTT+commitTime))
			checkedCount++
		}
	}
	require.Positive(t, checkedCount)
}
