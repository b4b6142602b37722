package topology

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
)

const (
	testSourceRate    units.Gbps = 0.1
	testSourceCount              = 8
	testNetworkBytes             = 12 * units.MiB
	testMaxChunkBytes            = 256 * units.KiB
)

func buildInFlightInput(url string, maxChunkBytes units.Bytes) *Input {
	buildPlan := func() *hopcopyv1.Plan {
		return &hopcopyv1.Plan{
			ThroughputGbps: float64(testSourceCount * testSourceRate), Vms: map[string]int32{"source": testSourceCount},
		}
	}
	return &Input{
		Network: Network{SourceRegion: "source"},
		Spec:    &hopcopyv1.JobSpec{Source: &hopcopyv1.Location{Url: url}, Destinations: []*hopcopyv1.Location{{Url: url}}},
		Plan:    &replan.Plan{Message: buildPlan(), MaxInFlightBytes: testNetworkBytes}, AdmittedPlan: buildPlan(),
		ChunkBytes: testMaxChunkBytes, MaxChunkBytes: maxChunkBytes,
	}
}

func TestDirectoriesAddNothingToTheInFlightLimit(t *testing.T) {
	require.Equal(t, testNetworkBytes, computeInFlightLimit(buildInFlightInput("/data", testMaxChunkBytes)))
}

func TestInFlightLimitCoversBucketRequestsAndOpenParts(t *testing.T) {
	const partBytes = 8 * units.MiB
	// At 200 ms a request, a part takes 0.3 s to read and 1.2 s to commit.
	expected := testNetworkBytes + testSourceRate.BytesIn(1500*time.Millisecond) + 4*partBytes
	require.InEpsilon(t, int64(expected), int64(computeInFlightLimit(buildInFlightInput("s3://data", partBytes))), 0.05)
}

func TestSlowerPlanKeepsTheInFlightBytesOfBuckets(t *testing.T) {
	in := buildInFlightInput("s3://data", testMaxChunkBytes)
	expected := computeInFlightLimit(in)
	in.Plan.Message.ThroughputGbps /= 2
	require.Equal(t, expected, computeInFlightLimit(in))
}
