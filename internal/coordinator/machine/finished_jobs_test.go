package machine_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
)

// newBatchingScenario keeps only one finished job in the machine.
func newBatchingScenario(t *testing.T) *scenario {
	s := newScenario(t, units.GB, 10)
	s.FinishedBatchSize = 1
	s.ElectLeader()
	return s
}

func (s *scenario) runSmallJob() *hopcopyv1.Job {
	job := s.WaitForJob(s.submitOtherJob(units.GB, func(*hopcopyv1.JobSpec) {}))
	s.RunFor(time.Second)
	return job
}

func (s *scenario) requireBatched(id string) {
	s.t.Helper()
	for key := range s.Records {
		require.False(s.t, strings.HasPrefix(key, storage.FormatJobPrefix(id)), key)
	}
}

// forEachRestore calls check in the present term, after a change of the leader, and after a loss of state.
func (s *scenario) forEachRestore(check func()) {
	check()
	s.ElectLeader()
	check()
	s.RestoreBackup(map[string][]byte{})
	s.RunFor(10 * time.Second)
	check()
}

func TestCommandsForABatchedJobGetTheSameAnswers(t *testing.T) {
	s := newBatchingScenario(t)
	id, err := s.Machine.SubmitJob(s.spec, "request-1")
	require.NoError(t, err)
	require.Equal(t, done, s.WaitForJob(id).State)
	canceledID := s.submitOtherJob(units.GB, func(*hopcopyv1.JobSpec) {})
	require.NoError(t, s.Machine.CancelJob(canceledID))
	s.WaitForJob(canceledID)
	s.runSmallJob()
	s.forEachRestore(func() {
		s.requireBatched(id)
		s.requireBatched(canceledID)
		repeatedID, err := s.Machine.SubmitJob(s.spec, "request-1")
		require.NoError(t, err)
		require.Equal(t, id, repeatedID)
		_, otherSpec := s.addDataset(units.GB, 1, units.Dollar)
		_, err = s.Machine.SubmitJob(otherSpec, "request-1")
		require.ErrorIs(t, err, machine.ErrConflict)
		require.ErrorContains(t, s.Machine.ResumeJobOnce(id, nil, "request-2"), "is already done")
		require.ErrorIs(t, s.Machine.PauseJob(id), machine.ErrConflict)
		require.ErrorIs(t, s.Machine.CancelJob(id), machine.ErrConflict)
		require.NoError(t, s.Machine.CancelJob(canceledID))
		require.ErrorIs(t, s.Machine.PauseJob("job-unknown"), machine.ErrNotFound)
	})
}

func TestBatchedJobsCountOnceAgainstTheMonthlyBudget(t *testing.T) {
	s := newBatchingScenario(t)
	s.MonthlyBudget = 5 * units.Dollar
	s.ElectLeader()
	for range 3 {
		s.runSmallJob()
	}
	s.forEachRestore(func() {
		remainder := int64(s.MonthlyBudget)
		for _, job := range s.Jobs {
			remainder -= job.SpentNanodollars
		}
		id := s.submitOtherJob(units.GB, func(spec *hopcopyv1.JobSpec) {
			spec.MaxCostNanodollars = new(int64(100 * units.Dollar))
		})
		require.Equal(t, remainder, s.WaitForJob(id).MaxCostNanodollars)
		s.RunFor(time.Second)
	})
}

func TestFilterOfABatchedJobStillBindsItsDestination(t *testing.T) {
	s := newBatchingScenario(t)
	s.spec.Destinations[0].Rules = []*hopcopyv1.FilterRule{{Glob: "private/**", Exclude: true}}
	filteredID := s.runJob(done).Id
	s.runSmallJob()
	s.spec.Destinations[0].Rules = nil
	s.forEachRestore(func() {
		s.requireBatched(filteredID)
		require.Contains(t, s.WaitForJob(s.submitJob(s.spec)).Reason, "follows job "+filteredID)
	})
}

func TestBatchedWithdrawalBindsItsRootAndThoseAboveAndBelow(t *testing.T) {
	s := newBatchingScenario(t)
	destination := s.spec.Destinations[0]
	destination.Url += "/inbox"
	root := destination.Url
	destination.Rules = []*hopcopyv1.FilterRule{{Glob: "S2/", Exclude: true}}
	s.spec.Selection = &hopcopyv1.Selection{DeleteRemoved: true, DeleteExcluded: true}
	withdrawalID := s.runJob(done).Id
	s.spec.Selection = nil
	s.runSmallJob()
	s.runSmallJob()
	destination.Rules = []*hopcopyv1.FilterRule{{Glob: "**"}}
	s.forEachRestore(func() {
		s.requireBatched(withdrawalID)
		for _, destination.Url = range []string{root + "/run1", strings.TrimSuffix(root, "/inbox"), root} {
			require.Contains(t, s.WaitForJob(s.submitJob(s.spec)).Reason, "job "+withdrawalID+" excluded 'S2/'")
		}
	})
	destination.ResendsWithdrawn = true
	s.runJob(done)
	destination.ResendsWithdrawn = false
	s.runJob(done)
}

func TestGatewaysLearnThatBatchedJobsHaveEnded(t *testing.T) {
	s := newBatchingScenario(t)
	endedIDs := []string{s.runSmallJob().Id, s.runSmallJob().Id, s.runSmallJob().Id}
	s.ElectLeader()
	s.startJob(300 * time.Millisecond)
	require.ElementsMatch(t, endedIDs, s.Provider.ListRunning("east")[0].Assignment.EndedJobIds)
}

func TestJobIsRestoredOnceIfItsTermEndedBetweenItsBatchAndItsDeletion(t *testing.T) {
	s := newBatchingScenario(t)
	id := s.runSmallJob().Id
	records := maps.Clone(s.Records)
	s.runSmallJob()
	s.requireBatched(id)
	maps.Copy(records, s.Records)
	s.Records = records
	s.ElectLeader()
	s.RunFor(time.Second)
	s.requireBatched(id)
	require.NotContains(t, s.Records, storage.FormatBatchKey(2))
}

func TestBatchedJobsExpire(t *testing.T) {
	s := newBatchingScenario(t)
	s.FinishedBatchSize = 2
	s.ElectLeader()
	firstID := s.runSmallJob().Id
	s.Now = s.Now.Add(10 * 24 * time.Hour)
	s.Step()
	secondID := s.runSmallJob().Id
	s.runSmallJob()
	s.runSmallJob()
	s.requireBatched(secondID)
	skipDays := func(dayCount time.Duration) {
		s.Now = s.Now.Add(dayCount * 24 * time.Hour)
		s.RunFor(time.Second)
		s.ElectLeader()
		s.RunFor(time.Second)
	}
	skipDays(380)
	require.Len(t, s.LimitRecords, 4)
	skipDays(10)
	require.NotContains(t, s.LimitRecords, firstID)
	require.ErrorIs(t, s.Machine.PauseJob(firstID), machine.ErrNotFound)
	require.ErrorIs(t, s.Machine.PauseJob(secondID), machine.ErrConflict)
	skipDays(10)
	require.Empty(t, s.LimitRecords)
	require.Empty(
		t,
		slices.DeleteFunc(slices.Collect(maps.Keys(s.Records)), func(key string) bool { return key == "barrier" }),
	)
}
