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

func TestReportOfOneDestinationHasItsOwnState(t *testing.T) {
	const (
		done, failed    = hopcopyv1.JobState_JOB_STATE_DONE, hopcopyv1.JobState_JOB_STATE_FAILED
		paused, running = hopcopyv1.JobState_JOB_STATE_PAUSED, hopcopyv1.JobState_JOB_STATE_RUNNING
		failedKeyReason = `1 of 2 objects failed; the first is "key": denied`
		uncheckedReason = "1 of 2 objects failed, and the final check of a destination found no gateway in time"
	)
	type counts = hopcopyv1.ObjectCounts
	for name, test := range map[string]struct {
		state      hopcopyv1.JobState
		reason     string
		counts     *counts
		isComplete bool
		expected   hopcopyv1.JobState
	}{
		"a key failed elsewhere":     {failed, failedKeyReason, &counts{Copied: 2}, false, done},
		"a final check timed out":    {failed, uncheckedReason, &counts{Copied: 2}, false, failed},
		"a key failed here":          {failed, failedKeyReason, &counts{Copied: 1, Failed: 1}, false, failed},
		"a sentinel is withheld":     {failed, failedKeyReason, &counts{Copied: 1, Deferred: 1}, false, failed},
		"an earlier release":         {failed, failedKeyReason, nil, false, failed},
		"the listing failed":         {failed, "the source is missing", &counts{Unchanged: 1}, false, failed},
		"complete before a pause":    {paused, "", &counts{Copied: 2}, true, done},
		"incomplete before a pause":  {paused, "", &counts{Copied: 2}, false, paused},
		"complete while others copy": {running, "", &counts{Copied: 2}, true, running},
	} {
		job := &hopcopyv1.Job{
			State: test.state, Reason: test.reason,
			Spec: &hopcopyv1.JobSpec{
				Destinations: []*hopcopyv1.Location{{}, {}}, Selection: &hopcopyv1.Selection{PublishLast: []string{"DONE"}},
			},
			Destinations: []*hopcopyv1.DestinationProgress{{Counts: test.counts, IsComplete: test.isComplete}, {}},
		}
		shown := HideOtherDestinations(job, []int{0})
		require.Equal(t, test.expected, shown.GetState(), name)
		require.False(t, test.expected == done && shown.GetReason() != "", name)
	}
}
