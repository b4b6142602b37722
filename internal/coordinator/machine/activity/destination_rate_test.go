package activity

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func TestCanceledTasksDoNotHideTheRateOfADestination(t *testing.T) {
	var meter Meter
	for second, deliveredBytes := range []int64{4e9, 5e9, 6e9, 7e9, 2e9, 3e9} {
		meter.AddSample(&hopcopyv1.Job{
			ElapsedSeconds: float64(second), BytesTotal: 1e11,
			Destinations: []*hopcopyv1.DestinationProgress{{BytesDelivered: deliveredBytes}},
		}, 8)
	}
	require.InDelta(t, 6.4, float64(meter.computeDestinationRate(0)), 0.01)
}

func TestThroughputIsPositiveWhileLostTasksAreRepeated(t *testing.T) {
	var meter Meter
	for second, deliveredBytes := range []int64{9e9, 1e9, 2e9, 3e9, 4e9, 5e9, 6e9} {
		meter.AddSample(&hopcopyv1.Job{
			ElapsedSeconds: float64(second), BytesTotal: 1e11,
			Destinations: []*hopcopyv1.DestinationProgress{{BytesDelivered: deliveredBytes}},
		}, 8)
	}
	require.InDelta(t, 8, float64(meter.ComputeThroughput()), 0.01)
}
