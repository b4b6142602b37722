package hopcopyv1

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCostIsDividedByTheDirectCostOfTheSentBytes(t *testing.T) {
	for _, test := range []struct {
		name             string
		byteCounts       []int64
		prices           []float64
		amount           int64
		expectedDivision []int64
	}{
		{"prices and bytes", []int64{100, 100, 200}, []float64{0.09, 0.02, 0.02}, 1500, []int64{900, 200, 400}},
		{"nothing sent to one", []int64{5, 0}, []float64{0.09, 0.09}, math.MaxInt64, []int64{math.MaxInt64, 0}},
		{"free links", []int64{1, 3}, []float64{0, 0}, 100, []int64{25, 75}},
		{"job of an earlier release", []int64{1, 3}, nil, 100, []int64{25, 75}},
		{"nothing sent", []int64{0, 0, 0}, []float64{0.09, 0.02, 0}, 100, []int64{33, 34, 33}},
		{"verification", nil, nil, 100, nil},
	} {
		job := &Job{Spec: &JobSpec{}, DirectUsdPerGb: test.prices}
		for _, byteCount := range test.byteCounts {
			job.Spec.Destinations = append(job.Spec.Destinations, &Location{})
			job.Destinations = append(job.Destinations, &DestinationProgress{Counts: &ObjectCounts{BytesCopied: byteCount}})
		}
		require.Equal(t, test.expectedDivision, job.DivideCost(test.amount), test.name)
	}
}
