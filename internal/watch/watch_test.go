package watch

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// countDeliveries returns how often each "DIRECTORY to PARTNER" occurs in submissions.
func countDeliveries(submissions []string) map[string]int {
	counts := map[string]int{}
	for _, submission := range submissions {
		directories, partners, _ := strings.Cut(submission, " to ")
		for directory := range strings.FieldsSeq(directories) {
			for partner := range strings.FieldsSeq(partners) {
				counts[directory+" to "+partner]++
			}
		}
	}
	return counts
}

func TestWeekWithKillsSubmitsEachRunOnceAndWithinOnePoll(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		f.restartWatch()
		for index := range 100 {
			run := fmt.Sprintf("%s%d", []string{"", "2027/"}[index%2], index)
			f.source.PutObject(run+"/lane/reads", "x")
			require.Empty(t, f.takeSubmissions(time.Duration(random.IntN(3)*random.IntN(6000))*time.Second+testInterval))
			f.finishRuns(1, run)
			if random.IntN(2) == 0 {
				f.restartWatch()
			}
			f.requireSubmissions(testInterval, run+"/ to a b")
			if random.IntN(2) == 0 {
				f.restartWatch()
			}
		}
		f.requireSubmissions(time.Hour)
		f.update(func() { f.jobs = nil }) // The index outlasts the jobs.
		f.restartWatch()
		f.requireSubmissions(time.Hour)
	})
}

func TestIdlePollLooksOnlyIntoUndeliveredDirectories(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		for index := range 1500 {
			f.finishRuns(1, fmt.Sprintf("270110_A00123_%04d_BHXXXXXXXX_RESEQUENCED_BATCH_OF_THE_YEAR_2027", index))
		}
		f.source.PutObject("unfinished/lane/too/deep/done", "")
		f.restartWatch()
		first := f.takeSubmissions(0)
		require.Len(t, first, maxBacklogJobCount)
		f.finishRuns(1, "new")
		f.requireSubmissions(testInterval, "new/ to a b")
		counts := countDeliveries(append(first, f.takeSubmissions(3*jobDuration)...))
		require.Len(t, counts, 2*1500)
		require.Equal(t, 1, slices.Max(slices.Collect(maps.Values(counts))))

		f.source.requestCount.Store(0)
		readCount := f.stateReadCount
		f.requireSubmissions(testInterval)
		require.EqualValues(
			t,
			4,
			f.source.requestCount.Load(),
			"the root, the run's sentinel and children, its lane's sentinel",
		)
		require.Equal(t, readCount, f.stateReadCount)
	})
}

func TestOnlySmallDirectoriesShareAJob(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		f.finishRuns(1000, "small1", "small2", "small3")
		f.finishRuns(5000, "large1", "large2")
		f.restartWatch()
		f.requireSubmissions(0, "large1/ to a b", "large2/ to a b", "small1/ small2/ small3/ to a b")
	})
}

func TestNewPartnerOrFilterGetsOnlyWhatItSelectsAndLacks(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		f.finishRuns(1, "x", "y")
		f.restartWatch()
		f.requireSubmissions(time.Hour, "x/ y/ to a b")
		f.addPartner("c", "/y/")
		f.restartWatch()
		f.requireSubmissions(time.Minute, "y/ to c")

		f.spec.Destinations[2].Rules[0].Glob = "/x/"
		f.restartWatch()
		f.requireSubmissions(time.Hour, "x/ to c")
		require.Equal(t, stateCanceled, f.jobs[1].State, "the job with the old filter")
	})
}

func TestFailedRunIsRetriedAloneWithABackoffUntilItIsRemoved(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		f.endJob = func(job *hopcopyv1.Job) {
			last := job.Destinations[len(job.Destinations)-1]
			if slices.Contains(job.Spec.Selection.Directories, "bad/") && last.Partner == "b" {
				job.State, job.ObjectsFailed, last.Counts = stateFailed, 1, &hopcopyv1.ObjectCounts{Failed: 1}
				job.Failures = []*hopcopyv1.ObjectFailure{{Key: []byte("bad/reads"), Cause: "denied"}}
			}
		}
		f.finishRuns(1, "bad", "good")
		f.restartWatch()
		f.requireSubmissions(0, "bad/ good/ to a b")
		f.requireSubmissions(jobDuration+testInterval, "bad/ good/ to a", "good/ to b")
		require.Contains(t, f.log, `job-0 has not delivered "bad/" to b, which is retried in 2m0s: "bad/reads": denied`)
		// The delays are 2, 4, ... 256 minutes, and then 6 hours.
		f.requireSubmissions(24*time.Hour, slices.Repeat([]string{"bad/ to b"}, 10)...)
		require.Equal(t, []string{"bad/"}, f.stopWatch().PendingDirectories)

		f.restartWatch()
		f.source.DeleteObject("bad/done")
		f.requireSubmissions(24*time.Hour, "bad/ to b")
	})
}

func TestBatchAboveTheCapIsDivided(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		f.endJob = func(job *hopcopyv1.Job) {
			if required := 4 * units.Dollar * units.Money(len(job.Spec.Selection.Directories)); required > 10*units.Dollar {
				job.State, job.StopCause, job.RequiredCostNanodollars = stateRefused, "cap", int64(required)
			}
		}
		f.finishRuns(1, "p", "q", "r", "s")
		f.restartWatch()
		f.requireSubmissions(time.Hour, "p/ q/ r/ s/ to a b", "p/ to a b", "q/ to a b", "r/ s/ to a b")
	})
}

func TestWatchWaitsWhileTheBudgetIsSpent(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		f.available = 0
		f.endJob = func(job *hopcopyv1.Job) {
			if f.available < 5*units.Dollar {
				job.State, job.StopCause, job.RequiredCostNanodollars = stateRefused, "monthly_budget", int64(5*units.Dollar)
			}
		}
		f.finishRuns(1, "run")
		f.restartWatch()
		f.requireSubmissions(24 * time.Hour)
		f.update(func() { f.available = units.Dollar })
		f.requireSubmissions(24*time.Hour, "run/ to a b")
		f.update(func() { f.available = 5 * units.Dollar })
		f.requireSubmissions(blockedPollCount*testInterval+testInterval, "run/ to a b")
		f.requireSubmissions(24 * time.Hour)
	})
}

func TestPausedJobIsResumedUnlessItNeedsAnOperator(t *testing.T) {
	for cause, isResumed := range map[string]bool{"other": true, "monthly_budget": true, "request": false, "cap": false} {
		runInBubble(t, func(f *fixture) {
			f.endJob = func(job *hopcopyv1.Job) {
				job.State, job.StopCause, job.Destinations[0].IsComplete, f.endJob = statePaused, cause, true, nil
			}
			f.finishRuns(1, "run")
			f.restartWatch()
			f.requireSubmissions(0, "run/ to a b")
			if !isResumed {
				f.requireSubmissions(24 * time.Hour)
				f.restartWatch()
			}
			f.requireSubmissions(time.Hour, "run/ to a b")
			require.Len(t, f.jobs, 1, cause)
			require.Equal(t, stateDone, f.jobs[0].State, cause)
		})
	}
}

func TestDeferredOrCanceledRunIsNotDelivered(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		f.endJob = func(job *hopcopyv1.Job) {
			job.Destinations[1].Omissions = &hopcopyv1.Omissions{ObjectsDeferred: 1}
			f.endJob = func(job *hopcopyv1.Job) { job.State, f.endJob = stateCanceled, nil }
		}
		f.finishRuns(1, "run")
		f.restartWatch()
		f.requireSubmissions(24*time.Hour, "run/ to a b", "run/ to b", "run/ to b")
	})
}

func TestRestoredFilterIsDeliveredAgain(t *testing.T) {
	for _, prunesJobs := range []bool{false, true} {
		runInBubble(t, func(f *fixture) {
			f.finishRuns(1, "run")
			f.restartWatch()
			f.requireSubmissions(time.Hour, "run/ to a b")
			for _, glob := range []string{"done", "**"} {
				if prunesJobs {
					f.update(func() { f.jobs = nil })
				}
				f.spec.Destinations[1].Rules[0].Glob = glob
				f.restartWatch()
				f.requireSubmissions(time.Hour, "run/ to b")
			}
		})
	}
}

func TestDeletionByAnotherJobInvalidatesItsDirectoriesOnce(t *testing.T) {
	for _, test := range []struct {
		url          string
		directories  []string
		deletedCount int64
		expected     []string
	}{
		{"/b", nil, 1, []string{"x/ y/ to b"}},
		{"/b", []string{"y/lane/"}, 1, []string{"y/ to b"}},
		{"/b/y", []string{"lane/"}, 1, []string{"x/ y/ to b"}},
		{"/b", nil, 0, nil},
		{"/b2", nil, 1, nil},
	} {
		runInBubble(t, func(f *fixture) {
			// The deletion starts hours before the delivery, and stops after it.
			deletion := &hopcopyv1.Job{
				State: stateRunning, SubmitTime: timestamppb.Now(),
				Spec: &hopcopyv1.JobSpec{
					Destinations: []*hopcopyv1.Location{{Url: test.url}},
					Selection:    &hopcopyv1.Selection{DeleteRemoved: true, Directories: test.directories},
				},
				Destinations: []*hopcopyv1.DestinationProgress{{Counts: &hopcopyv1.ObjectCounts{Deleted: test.deletedCount}}},
			}
			f.jobs = append(f.jobs, deletion)
			time.Sleep(5 * time.Hour)
			f.finishRuns(1, "x", "y")
			f.restartWatch()
			f.requireSubmissions(time.Hour, "x/ y/ to a b")
			f.update(func() { deletion.State, deletion.ElapsedSeconds = stateDone, (6 * time.Hour).Seconds() })
			f.restartWatch()
			f.requireSubmissions(time.Hour, test.expected...)
			f.restartWatch()
			f.requireSubmissions(time.Hour)
		})
	}
}

func TestPartnerThatFailsWholeJobsIsIsolatedUntilItSucceeds(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		f.addPartner("c", "**")
		f.endJob = func(job *hopcopyv1.Job) {
			if slices.ContainsFunc(job.Spec.Destinations, func(l *hopcopyv1.Location) bool { return l.Partner == "b" }) {
				job.State, job.Reason = stateFailed, "no such bucket"
			}
		}
		f.finishRuns(1, "x")
		f.restartWatch()
		f.requireSubmissions(4*jobDuration, "x/ to a", "x/ to a b c", "x/ to b", "x/ to b c", "x/ to c")
		f.finishRuns(1, "y")
		f.requireSubmissions(testInterval, "y/ to a c", "y/ to b")
		f.update(func() { f.endJob = nil })
		f.requireSubmissions(time.Hour, "x/ to b")
		f.finishRuns(1, "z")
		f.requireSubmissions(testInterval, "z/ to a b c")
	})
}

func TestLaterWithdrawalStopsTheDeliveriesToItsPartnerUntilARestart(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		f.finishRuns(1, "x")
		f.restartWatch()
		f.requireSubmissions(time.Hour, "x/ to a b")
		f.update(func() {
			f.jobs = append(f.jobs, &hopcopyv1.Job{
				State: stateDone, SubmitTime: timestamppb.Now(),
				Spec: &hopcopyv1.JobSpec{
					Destinations: []*hopcopyv1.Location{{Url: "/b", Rules: []*hopcopyv1.FilterRule{{Glob: "done"}}}},
					Selection:    &hopcopyv1.Selection{DeleteRemoved: true, DeleteExcluded: true},
				},
				Destinations: []*hopcopyv1.DestinationProgress{{Counts: &hopcopyv1.ObjectCounts{Deleted: 1}}},
			})
		})
		f.finishRuns(1, "y")
		f.requireSubmissions(24*time.Hour, "y/ to a")
		f.spec.Destinations[1].Rules[0].Glob = "done"
		f.restartWatch()
		f.requireSubmissions(time.Hour, "x/ y/ to b")
	})
}

func TestPartnerThatIsDownGetsOneJobOfItsOwn(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		f.endJob = func(job *hopcopyv1.Job) {
			if last := job.Destinations[len(job.Destinations)-1]; last.Partner == "b" {
				job.State, last.Separation = stateRunning, "down"
			}
		}
		f.restartWatch()
		for index, expected := range [][]string{{"0/ to a b"}, {"1/ to a", "1/ to b"}, {"2/ to a"}, {"3/ to a"}} {
			f.finishRuns(1, fmt.Sprint(index))
			f.requireSubmissions(time.Hour, expected...)
		}
		f.update(func() {
			f.endJob = nil
			for _, job := range f.jobs {
				job.State = stateDone
			}
		})
		f.requireSubmissions(time.Hour, "2/ 3/ to b")
	})
}

func TestJobForSomePartnersNamesTheOthers(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		f.finishRuns(1, "x")
		f.restartWatch()
		f.requireSubmissions(time.Hour, "x/ to a b")
		f.spec.Destinations[0].Rules[0].Glob = "done"
		f.restartWatch()
		f.requireSubmissions(time.Hour, "x/ to a")
		all := &hopcopyv1.JobSpec{Destinations: f.jobs[1].Spec.ListAllDestinations()}
		require.EqualExportedValues(t, &hopcopyv1.JobSpec{Destinations: f.spec.Destinations}, all)
	})
}

func TestRefusedFiltersEndTheWatchWithoutDividingThePartners(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		f.expectedErr = ErrFiltersRefused
		f.endJob = func(job *hopcopyv1.Job) { job.State, job.StopCause = stateFailed, "filter_change" }
		f.finishRuns(1, "x")
		f.restartWatch()
		f.requireSubmissions(time.Hour, "x/ to a b")
	})
}

func TestRestartCancelsTheJobOfACorrectedOrRemovedDestination(t *testing.T) {
	for name, test := range map[string]struct {
		editSpec func(*hopcopyv1.JobSpec)
		expected hopcopyv1.JobState
	}{
		"corrected": {func(spec *hopcopyv1.JobSpec) {
			spec.Destinations = spec.Destinations[2:]
			spec.Destinations[0].Url = "/corrected"
		}, stateCanceled},
		"removed": {func(spec *hopcopyv1.JobSpec) { spec.Destinations = spec.Destinations[:2] }, stateCanceled},
		"another watch": {func(spec *hopcopyv1.JobSpec) {
			spec.Destinations = []*hopcopyv1.Location{{Partner: "d", Region: "west", Url: "/d"}}
		}, stateDone},
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(f *fixture) {
				f.finishRuns(1, "x")
				f.restartWatch()
				f.requireSubmissions(time.Hour, "x/ to a b")
				f.addPartner("c", "**")
				f.restartWatch()
				f.requireSubmissions(testInterval, "x/ to c")
				test.editSpec(f.spec)
				f.restartWatch()
				require.NotContains(t, f.takeSubmissions(time.Hour), "x/ to ")
				require.Equal(t, test.expected, f.jobs[1].State)
				require.Equal(t, test.expected == stateDone,
					strings.Contains(strings.Join(f.log, "\n"), "run 'hopcopy job cancel job-1'"))
			})
		})
	}
}

func TestWithdrawalHoldsBackItsPartnerOnlyUntilItIsRejected(t *testing.T) {
	runInBubble(t, func(f *fixture) {
		f.restartWatch()
		time.Sleep(time.Hour)
		withdrawal := &hopcopyv1.Job{
			State: hopcopyv1.JobState_JOB_STATE_LISTING, SubmitTime: timestamppb.Now(),
			Spec: &hopcopyv1.JobSpec{
				Destinations: []*hopcopyv1.Location{{Url: "/b", Rules: []*hopcopyv1.FilterRule{{Glob: "typo"}}}},
				Selection:    &hopcopyv1.Selection{DeleteRemoved: true, DeleteExcluded: true},
			},
		}
		f.update(func() { f.jobs = append(f.jobs, withdrawal) })
		f.finishRuns(1, "x")
		f.requireSubmissions(time.Hour, "x/ to a")
		f.update(func() {
			require.Equal(t, 1, strings.Count(strings.Join(f.log, "\n"), "Warning: partner b gets nothing while a later job"))
			withdrawal.State = stateFailed
		})
		f.requireSubmissions(time.Hour, "x/ to b")
		f.finishRuns(1, "y")
		f.requireSubmissions(time.Hour, "y/ to a b")
		f.update(func() {
			require.NotContains(t, strings.Join(f.log, "\n"), "gets nothing more")
			require.Contains(t, strings.Join(f.log, "\n"), "partner b is served again")
		})
	})
}
