package rentedcluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// buildLostLimitRecord returns the limit record of an active job that has spent $1, and may have spent $5.
func buildLostLimitRecord(outcome hopcopyv1.JobState) *wire.SpendLimitRecord {
	limitRecord := buildTestLimitRecord(hopcopyv1.JobState_JOB_STATE_RUNNING)
	limitRecord.Outcome = outcome
	limitRecord.Amount = int64(5 * units.Dollar)
	limitRecord.RemainingCost = int64(10 * units.Dollar)
	limitRecord.IsAdmitted = true
	limitRecord.Job.SpentNanodollars = int64(units.Dollar)
	limitRecord.Job.CommittedNanodollars = int64(3 * units.Dollar)
	limitRecord.Job.MonthlySpentNanodollars = map[string]int64{"2020-01": int64(units.Dollar)}
	return limitRecord
}

func readOnlyJob(t *testing.T, c *Cluster) *hopcopyv1.Job {
	jobs, err := c.ReadSavedJobs(t.Context())
	require.NoError(t, err)
	require.Len(t, jobs, 1)
	return jobs[0]
}

func TestAmountsOfALostJobAgree(t *testing.T) {
	c := newTestCluster(t)
	limitRecord := buildLostLimitRecord(0)
	writeNextLimitRecord(t, c, limitRecord)
	firstMonth := hopcopyv1.FormatMonth(time.Now())
	job := readOnlyJob(t, c)
	require.Equal(t, limitRecord.Amount, job.SpentNanodollars)
	require.Equal(t, limitRecord.Amount, job.CommittedNanodollars)
	require.Equal(t, limitRecord.Amount, job.GetBill().GetForfeitedNanodollars())
	require.EqualValues(t, 4*units.Dollar,
		max(job.MonthlySpentNanodollars[firstMonth], job.MonthlySpentNanodollars[hopcopyv1.FormatMonth(time.Now())]))
	require.Greater(t, job.RequiredCostNanodollars,
		limitRecord.Amount+limitRecord.RemainingCost+int64(computeRentalCost(minLifetime)))
	require.False(t, job.IsRequiredCostPartial)
}

func TestForfeitOfALostJobStaysInTheMonthOfItsLoss(t *testing.T) {
	c := newTestCluster(t)
	limitRecord := buildLostLimitRecord(0)
	limitRecord.Job.SubmitTime = timestamppb.New(time.Date(2020, time.January, 9, 0, 0, 0, 0, time.UTC))
	writeNextLimitRecord(t, c, limitRecord)
	require.Equal(t, map[string]int64{"2020-01": limitRecord.Amount}, readOnlyJob(t, c).MonthlySpentNanodollars)
}

func TestForfeitOnAMonthsLastDayIsCarriedOnlyWithinOneLeaseOfItsEnd(t *testing.T) {
	for hour, expectedCarried := range map[int]map[string]int64{6: nil, 23: {"2020-02": int64(4 * units.Dollar)}} {
		c := newTestCluster(t)
		limitRecord := buildLostLimitRecord(0)
		limitRecord.Job.SubmitTime = timestamppb.New(time.Date(2020, time.January, 31, 0, 0, 0, 0, time.UTC))
		limitRecord.Job.ElapsedSeconds = float64(hour) * time.Hour.Seconds()
		writeNextLimitRecord(t, c, limitRecord)
		job := readOnlyJob(t, c)
		require.Equal(t, map[string]int64{"2020-01": limitRecord.Amount}, job.MonthlySpentNanodollars, "hour %d", hour)
		require.Equal(t, expectedCarried, job.MonthlyCarriedNanodollars, "hour %d", hour)
	}
}

func TestLostJobKeepsItsFinalOutcome(t *testing.T) {
	for _, outcome := range []hopcopyv1.JobState{
		hopcopyv1.JobState_JOB_STATE_CANCELED, hopcopyv1.JobState_JOB_STATE_FAILED,
	} {
		c := newTestCluster(t)
		writeNextLimitRecord(t, c, buildLostLimitRecord(outcome))
		job := readOnlyJob(t, c)
		require.Equal(t, outcome, job.State)
		require.Contains(t, job.Reason, "staged data may remain")
		require.Empty(t, SavedJobs{job}.listEndedJobIDs(""), "its cleanup may still run")

		require.NoError(t, c.endLostCleanups(t.Context(), SavedJobs{job}, job, sourceRegion))
		require.True(t, isLost(readOnlyJob(t, c)), "the coordinator is rented for this job")
		require.NoError(t, c.endLostCleanups(t.Context(), SavedJobs{job}, nil, destinationRegion))
		ended := readOnlyJob(t, c)
		require.Equal(t, outcome, ended.State)
		require.Equal(t, job.SpentNanodollars, ended.SpentNanodollars)
		require.Equal(t, []string{job.Id}, SavedJobs{ended}.listEndedJobIDs(""))
	}
}
