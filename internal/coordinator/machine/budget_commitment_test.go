package machine_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// requireCommitmentsWithinBudget sums what the jobs may be billed without a further command.
// The simulator itself compares each job's commitment and bill with its cap.
func (s *scenario) requireCommitmentsWithinBudget() {
	s.t.Helper()
	var total int64
	for id, job := range s.Jobs {
		commitment := max(job.CommittedNanodollars, s.Provider.ComputeBill(id))
		if job.State.IsActive() && !job.Spec.ReservesQuote && job.AwaitedJobId == "" {
			commitment = max(commitment, job.MaxCostNanodollars)
		}
		total += commitment
	}
	require.LessOrEqual(s.t, total, int64(s.MonthlyBudget), s.FormatEvents())
}

func TestAttachingSubmitKeepsTheJobWithinTheMonthlyBudget(t *testing.T) {
	s := newScenario(t, 100*units.GB, 10)
	s.MonthlyBudget = computeCap(100*units.GB, 0.5)
	s.ElectLeader()
	s.spec.ReservesQuote = true
	s.startJob(0)
	s.spec.ReservesQuote = false
	require.Equal(t, s.id, s.submitJob(s.spec))
	require.Equal(t, "monthly_budget", s.requireEnd(refused).StopCause)
	s.requireCommitmentsWithinBudget()
}

func TestCommitmentsFitTheMonthlyBudgetAfterEachRandomCommand(t *testing.T) {
	const size = 20 * units.GB
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScenario(t, size, 1)
			s.MonthlyBudget = computeCap(size, 4)
			s.useBucketWorkStore()
			random := rand.New(rand.NewPCG(seed, 0))
			specs, ids := make([]*hopcopyv1.JobSpec, 4), make([]string, 4)
			requireRemainder := func() {
				// A job that is refused for lack of budget still counts its client's access check and its last limit records.
				tolerance := units.Money(len(s.Jobs)) * 16 * limitRecordPrice
				require.GreaterOrEqual(t, s.Machine.ComputeBudgetRemainder(), -tolerance, s.FormatEvents())
			}
			for range 40 {
				index := random.IntN(len(specs))
				if !s.Jobs[ids[index]].GetState().IsUnfinished() {
					_, specs[index] = s.addDataset(size, 10, 0)
				}
				maxCost := new(int64(computeCap(size, 1+9*random.Float64())))
				switch random.IntN(8) { // A command may conflict with the job's state.
				case 0:
					_ = s.Machine.PauseJob(ids[index])
				case 1:
					_ = s.Machine.ResumeJob(ids[index], nil)
				case 2:
					_ = s.Machine.ResumeJob(ids[index], maxCost)
				case 3:
					_ = s.Machine.CancelJob(ids[index])
				default:
					spec := proto.CloneOf(specs[index])
					spec.MaxCostNanodollars, spec.ReservesQuote = maxCost, random.IntN(2) == 0
					if index < 2 { // One of these two jobs waits for the other.
						spec.Destinations, spec.Selection = s.spec.Destinations, &hopcopyv1.Selection{Directories: []string{
							[]string{"a/", "a/lane/"}[index],
						}}
					}
					if id, err := s.SubmitJob(spec); err == nil {
						ids[index] = id
					}
				}
				s.Flush()
				requireRemainder()
				s.RunFor(time.Duration(random.IntN(1000)) * time.Millisecond)
				requireRemainder()
			}
			s.RunFor(time.Minute)
			s.requireCommitmentsWithinBudget()
		})
	}
}

func TestWaitingJobLeavesTheBudgetToTheJobThatItWaitsFor(t *testing.T) {
	s := newScenario(t, 10*units.GB, 10)
	s.MonthlyBudget = units.Money(s.spec.GetMaxCostNanodollars())
	s.useBucketWorkStore()
	first := s.submitRangeJob("a/")
	s.RunFor(time.Second)
	require.NoError(t, s.Machine.PauseJob(first))
	require.Equal(t, paused, s.WaitForJob(first).State)
	s.startJob(time.Second)
	require.Equal(t, first, s.Jobs[s.id].AwaitedJobId)

	require.NoError(t, s.Machine.ResumeJob(first, nil))
	require.Equal(t, done, s.WaitForJob(first).State, s.FormatEvents())
	s.RunUntil(func() bool { return s.Jobs[s.id].State == running })
	s.requireCommitmentsWithinBudget()
	require.Zero(t, s.Machine.ComputeAvailableBudget())
	s.requireEnd(done)
}

func TestDeclaredLossCountsAgainstTheMonthOfItsDeclaration(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	maxCost := units.Money(s.spec.GetMaxCostNanodollars())
	s.MonthlyBudget = 2 * maxCost
	s.ElectLeader()
	s.startJob(time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	s.RunFor(time.Second)
	records, limitRecords := maps.Clone(s.Records), maps.Clone(s.LimitRecords)
	earlierBill := s.Provider.ComputeBill(s.id)

	s.Now = s.Now.AddDate(0, 1, 0)
	s.RunFor(time.Second)
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	s.RunFor(5 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	monthlyBill := units.Money(s.Provider.ComputeBill(s.id) - earlierBill)
	s.RestoreWorkStore(limitRecords)
	s.RestoreBackup(records)
	s.RunFor(time.Minute)
	require.LessOrEqual(t, s.Machine.ComputeAvailableBudget(), s.MonthlyBudget-monthlyBill)
}

func TestRequiredCostCoversAFeeThatBlocksADestinationGateway(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	s.data.FinishCost = 10 * units.Money(s.spec.GetMaxCostNanodollars())
	job := s.runJob(paused)
	require.Greater(t, job.RequiredCostNanodollars, job.SpentNanodollars+int64(s.data.FinishCost))
}
