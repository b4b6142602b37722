package watch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedAccessCheckIsolatesItsPartnerAndReachesNoJob(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		f.spec.Source.OpenFailure, f.spec.Destinations[1].OpenFailure = "503", "503"
		f.finishRuns(1, "run1")
		f.restartWatch()
		f.requireSubmissions(2*jobDuration, "run1/ to a", "run1/ to b")
		f.finishRuns(1, "run2")
		f.requireSubmissions(2*jobDuration, "run2/ to a b")
		for _, job := range f.jobs {
			for _, location := range job.Spec.ListLocations() {
				require.Empty(t, location.OpenFailure)
			}
		}
	})
}

func TestPartnerWithoutARegionGetsOnlyWhatItLacksOnceItsBucketAnswers(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		f.finishRuns(1, "run1")
		f.restartWatch()
		f.requireSubmissions(2*jobDuration, "run1/ to a b")

		f.spec.Destinations[1].Region = ""
		f.finishRuns(1, "run2")
		f.restartWatch()
		f.requireSubmissions(2*jobDuration, "run2/ to a")
		require.Equal(t, "b", f.jobs[1].Spec.OmittedDestinations[1].GetPartner())

		f.update(func() { f.answersLookups = true })
		f.requireSubmissions(2*jobDuration, "run2/ to b")
		require.Equal(t, "west", f.jobs[2].Spec.Destinations[0].Region)
	})
}

func TestUnfinishedJobOfAPartnerWithoutARegionContinues(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		f.finishRuns(1, "run1")
		f.restartWatch()
		f.requireSubmissions(2*jobDuration, "run1/ to a b")
		f.finishRuns(1, "run2")
		f.requireSubmissions(testInterval, "run2/ to a b")

		f.spec.Destinations[1].Region = ""
		f.restartWatch()
		f.requireSubmissions(2 * jobDuration)
		require.Equal(t, stateDone, f.jobs[1].State)
	})
}
