package machine_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestConcurrentJobsStayWithinEachMonthsBudgetUnderFaults(t *testing.T) {
	const size = 10 * units.GB
	for seed := range uint64(9) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulator(t, seed, buildProfile(nil))
			s.MonthlyBudget = computeCap(size, 2.5)
			s.FinishedBatchSize = int(seed % 3)
			s.Now = time.Date(2027, time.January, 31, 23, 59, 0, 0, time.UTC).Add(s.DrawDuration(55 * time.Second))
			s.ElectLeader()
			bills := map[string]int64{}
			var previousTotal int64
			backup := maps.Clone(s.Records)
			for index := range 4800 {
				if index%80 == 0 && s.Machine != nil {
					applyBudgetEvent(s, size, &backup, seed >= 6)
				}
				s.Step()
				var total int64
				for id := range s.Jobs {
					total += s.Provider.ComputeBill(id)
				}
				month := hopcopyv1.FormatMonth(s.Now)
				bills[month] += total - previousTotal
				previousTotal = total
				s.Check(bills[month] <= int64(s.MonthlyBudget), "the bills %v exceed %d", bills, s.MonthlyBudget)
			}
			minBill := int64(s.MonthlyBudget) / 2
			if seed == 1 { // The reserves for the cancels of two paused jobs leave too little for the month's second job.
				minBill = max(int64(s.MonthlyBudget)/3, int64(s.MonthlyBudget)-bills["2027-01"])
			}
			assert.Greater(t, bills["2027-02"], minBill, "the second month has its own budget")
		})
	}
}

func applyBudgetEvent(s *simulator, size units.Bytes, backup *map[string][]byte, reservesQuotes bool) {
	switch choice := s.Random.IntN(16); {
	case choice < 7:
		_, spec := s.addDataset(size, 50, computeCap(size, 1.1+s.Random.Float64()))
		if choice == 0 {
			spec.MaxCostNanodollars = nil
			spec.MinGbps = 1
		} else if reservesQuotes && choice > 1 {
			spec.ReservesQuote, spec.MaxCostNanodollars = true, new(int64(2*s.MonthlyBudget))
		}
		s.submitJob(spec)
	case choice < 10 && len(s.Provider.Running) > 0:
		s.Provider.Running[s.Random.IntN(len(s.Provider.Running))].Terminate()
	case choice == 10:
		s.KillLeader(time.Second)
	case choice == 11:
		s.KillAllProcesses(time.Second)
	case choice == 12:
		s.RestoreBackup(maps.Clone(*backup))
	default:
		*backup = maps.Clone(s.Records)
	}
}

func TestMonthlyBudgetReturnsWhatAJobDoesNotSpend(t *testing.T) {
	s := newScenario(t, 10*units.GB, 100)
	s.MonthlyBudget = computeCap(10*units.GB, 3.5)
	s.ElectLeader()
	s.startJob(time.Second)
	first := s.id
	assert.EqualValues(t, s.MonthlyBudget, s.Jobs[first].MaxCostNanodollars)

	s.data, s.spec = s.addDataset(10*units.GB, 50, computeCap(10*units.GB, 1.2))
	assert.Contains(t, s.runJob(hopcopyv1.JobState_JOB_STATE_REFUSED).NextStep, "--monthly-budget")
	s.WaitForJob(first)
	s.runJob(done)
}

func TestRefusalOfAJobWithoutACapNamesTheReservedMonthlyBudget(t *testing.T) {
	s := newScenario(t, 10*units.GB, 100)
	s.MonthlyBudget = computeCap(10*units.GB, 3.5)
	s.ElectLeader()
	s.startJob(time.Second)

	s.data, s.spec = s.addDataset(10*units.GB, 50, 0)
	s.spec.MaxCostNanodollars = nil
	s.spec.DeadlineSeconds = 3600
	job := s.runJob(hopcopyv1.JobState_JOB_STATE_REFUSED)
	assert.Regexp(t, "^the monthly budget .* does not cover listing", job.Reason)
	assert.Contains(t, job.NextStep, "--monthly-budget")

	require.NoError(t, s.Machine.RecordRequiredCost(s.id, computeCap(10*units.GB, 1)))
	s.RunFor(time.Second)
	assert.Regexp(t, "monthly budget does not cover listing the source, and the job needs", s.Jobs[s.id].Reason)
}

func TestNotificationsArriveInOrderAfterAnOutageAndALeaderChange(t *testing.T) {
	s := newScenario(t, 10*units.GB, 10)
	s.WebhookURL = "https://webhook.invalid"
	s.CallWebhook = func([]byte) error { return errors.New("status 503") }
	s.ElectLeader()
	s.spec.DeadlineSeconds = 25
	s.Network.HostRate = 1
	s.startJob(20 * time.Second)
	require.Equal(t, 1, s.CountEvents("floor_missed"), "the warning precedes the deadline")
	s.RunFor(10 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	s.ElectLeader()
	var events []string
	s.CallWebhook = func(body []byte) error {
		var decoded struct{ Event string }
		require.NoError(t, json.Unmarshal(body, &decoded))
		events = append(events, decoded.Event)
		return nil
	}
	s.RunFor(time.Second)
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	s.requireEnd(done)
	s.RunFor(time.Second)
	s.ElectLeader()
	s.RunFor(time.Second)
	assert.Equal(t, []string{"will_miss_deadline", "paused", "done"}, events)
}
