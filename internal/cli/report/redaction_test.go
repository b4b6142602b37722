package report

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
)

func TestCauseThatNamesAnotherDestinationIsHidden(t *testing.T) {
	job := &hopcopyv1.Job{Spec: &hopcopyv1.JobSpec{
		Destinations: []*hopcopyv1.Location{{Url: "s3://copy"}, {Url: "s3://copy2"}},
	}}
	causes := []string{"destination s3://copy: denied", "destination s3://copy2: denied"}
	for index, expected := range [][]string{{causes[0], hiddenCause}, {hiddenCause, causes[1]}} {
		objects := pipeline.StreamSlice([][]Result{{{Cause: causes[0]}}, {{Cause: causes[1]}}})
		var actual []string
		require.NoError(t, VisitResults(t.Context(), HideOtherCauses(objects, job, []int{index}), func(result Result) error {
			actual = append(actual, result.Cause)
			return nil
		}))
		require.Equal(t, expected, actual)
	}
}

func TestCauseThatNamesAnotherPartnerIsHidden(t *testing.T) {
	job := &hopcopyv1.Job{Spec: &hopcopyv1.JobSpec{
		Destinations: []*hopcopyv1.Location{{Url: "s3://a", Partner: "seoul-2"}, {Url: "s3://b", Partner: "seoul"}},
	}}
	for cause, isHidden := range map[string]bool{
		"partner seoul-2 has other content":          false,
		"partner seoul has other content":            true,
		"partners seoul-2, seoul have other content": true,
	} {
		objects := HideOtherCauses(pipeline.StreamSlice([][]Result{{{Cause: cause}}}), job, []int{0})
		require.NoError(t, VisitResults(t.Context(), objects, func(result Result) error {
			require.Equal(t, isHidden, result.Cause == hiddenCause, cause)
			return nil
		}))
	}
}
