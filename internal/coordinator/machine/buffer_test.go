package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

func TestDestinationBuffersCoverARoundTripAndACommit(t *testing.T) {
	const commitTime = 350 * time.Millisecond
	s := newScenario(t, mainJobBytes, 2)
	s.startJob(3 * time.Second)
	region, err := s.Profile.LookupRegion("east")
	require.NoError(t, err)
	link, _ := s.Profile.LookupLink("source", "east")
	checkedCount := 0
	for _, g := range s.Provider.Running {
		if g.Region.Name == "east" {
			assert.GreaterOrEqual(t, units.Bytes(g.Assignment.BufferBytes*3/8), region.VMIngress.BytesIn(link.RTT+commitTime))
			checkedCount++
		}
	}
	require.Positive(t, checkedCount)
}

func TestBucketPartsGrowWithTheBuffersAndTheCap(t *testing.T) {
	for _, test := range []struct {
		vmRate             units.Gbps
		scale              float64
		jobBytes, expected units.Bytes
	}{
		{10, 1, units.TB, 8 * units.MiB}, {10, 4, units.TB, 16 * units.MiB}, {10, 40, units.TB, 64 * units.MiB},
		{400, 1, units.TB, 8 * units.MiB}, {10, 40, 5 * units.GB, 8 * units.MiB},
		{10, 1, 100 * units.TB, 16 * units.MiB},
	} {
		network := buildProfile(func(region *profile.Region) {
			region.VMEgress = test.vmRate
			region.VMIngress = test.vmRate
			region.StoreWrite.USDPerThousandRequests = 0.005
		})
		s := newSimulator(t, 1, network.Scale(test.scale))
		_, spec := s.addDataset(test.jobBytes, 200, computeCap(test.jobBytes, 2))
		spec.Destinations[0].Url = "s3://copy"
		s.submitJob(spec)
		s.RunFor(time.Second)
		checkedCount := 0
		for _, g := range s.Provider.Running {
			if g.Assignment != nil {
				assert.EqualValues(t, test.expected, g.Assignment.MinPartBytes, test)
				checkedCount++
			}
		}
		require.Positive(t, checkedCount)
	}
}

func TestSourceBufferHoldsPartsForEveryTargetThatItsRateNeeds(t *testing.T) {
	const targetCount = 30
	s := newSimulator(t, 1, buildProfile(func(region *profile.Region) {
		region.MaxVMs = targetCount
		region.VMIngress = 0.02
		if region.Name == "source" {
			region.MaxVMs = 1
			region.VMEgress = targetCount * 0.02
		}
	}))
	_, spec := s.addDataset(100*units.GB, 200, computeCap(100*units.GB, 100))
	spec.Destinations[0].Url = "s3://copy"
	s.submitJob(spec)
	s.RunFor(time.Second)
	assignment := s.Provider.ListRunning("source")[0].Assignment
	require.GreaterOrEqual(t, assignment.BufferBytes, 4*targetCount*assignment.MinPartBytes)
}
