package outage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// busyJob never releases its VMs.
type busyJob struct{ hasAnswered bool }

func (j busyJob) HasAnswered(Reason) bool            { return j.hasAnswered }
func (busyJob) IsFleetIdle() bool                    { return false }
func (busyJob) IsProviderDown(string) bool           { return false }
func (busyJob) CountAffordableProbes(string) float64 { return 0 }

func TestMonitorPausesAtTheTimeoutOfEachOutage(t *testing.T) {
	const maxDuration = 9 * time.Hour
	timers := policy.DeriveTimers(policy.TimeScales{})
	failure, known := Reason{Cause: Store, Text: "store is down"}, busyJob{hasAnswered: true}
	for name, test := range map[string]struct {
		observation      Observation
		expectedDuration time.Duration
		expectedReason   string
	}{
		"retried task": {
			Observation{TaskFailure: failure, RetryForSeconds: new(90.0), Job: known},
			90 * time.Second, "no progress for 1m30s: store is down",
		},
		"default": {Observation{TaskFailure: failure, Job: known}, 6 * time.Hour, "no progress for 6h0m0s: store is down"},
		"long job": {
			Observation{TaskFailure: failure, PlannedDuration: 8 * time.Hour, Job: known},
			8 * time.Hour, "no progress for 8h0m0s: store is down",
		},
		"unknown store": {
			Observation{TaskFailure: failure, PlannedDuration: 8 * time.Hour, Job: busyJob{}},
			time.Minute, "no progress for 1m0s: store is down",
		},
		"unaffordable limit record": {
			Observation{LimitRecordFailure: funding.ErrLimitRecordUnaffordable, Job: known},
			timers.Replacement, "the work store is not writable: " + funding.ErrLimitRecordUnaffordable.Error(),
		},
		"hang": {
			Observation{Job: known},
			6 * time.Hour, "no progress for 6h0m0s: no gateway has started a store request or received data",
		},
		"queued job": {Observation{TaskFailure: failure, IsQueued: true, Job: known}, maxDuration, ""},
	} {
		start := time.Unix(1, 0)
		o := &test.observation
		o.Clock = policy.NewClock(start)
		o.Timers = timers
		o.LastProgress = start
		monitor := NewMonitor(&wire.JobRecord{})
		decision := monitor.Update(o)
		require.Equal(t, name != "hang", decision.HasStartedWaiting, name)
		for decision.Pause.Text == "" && o.Clock.Since(start) < maxDuration {
			o.Clock.SetTime(o.Clock.Now().Add(time.Second))
			decision = monitor.Update(o)
			require.Equal(t, name == "hang" && o.Clock.Since(start) == maxHangTimeout, decision.HasStartedWaiting, name)
		}
		require.Equal(t, test.expectedReason, decision.Pause.Text, name)
		require.Equal(t, name == "unaffordable limit record", decision.Pause.IsCapTooLow, name)
		require.Equal(t, test.expectedDuration, o.Clock.Since(start), name)
	}
}

func TestSmallSlackSpacesProbesUpToTheTimeout(t *testing.T) {
	const maxAge = 6 * time.Hour
	for _, affordableCount := range []int{12, 30, 1000} {
		count := 0
		for age := 20 * time.Second; age < maxAge-time.Second; count++ {
			age += computeProbeInterval(age, maxAge, float64(affordableCount-count))
		}
		require.LessOrEqual(t, count, affordableCount)
		require.GreaterOrEqual(t, count, min(affordableCount, 70))
	}
}

func TestScheduledWaitHasNoTimeoutAndSurvivesALeaderChange(t *testing.T) {
	start, record := time.Unix(1, 0), &wire.JobRecord{}
	NewMonitor(record).WaitUntil(Reason{Cause: Store, Text: "scheduled"}, start, start.Add(12*time.Hour))
	monitor := NewMonitor(record)
	o := &Observation{Clock: policy.NewClock(start), RetryForSeconds: new(1.0)}
	require.Equal(t, Decision{IsAnnounced: true}, monitor.Update(o))
	o.Clock.SetTime(start.Add(11 * time.Hour))
	require.Zero(t, monitor.Update(o))
	require.True(t, monitor.IsDormant())
	require.Nil(t, monitor.DescribeWait(o).PauseTime)
	o.Clock.SetTime(start.Add(12 * time.Hour))
	require.True(t, monitor.Update(o).HasWoken)
	require.False(t, monitor.IsWaiting())
}

func TestStoreKeyIsThatOfTheBucketAtItsEndpoint(t *testing.T) {
	formatKey := func(url, endpoint string) string {
		return FormatStoreKey(&hopcopyv1.Location{Region: "source", Url: url, Endpoint: endpoint})
	}
	key := formatKey("s3://lab/run1", "")
	require.Equal(t, key, formatKey("s3://lab/runs/run2/", ""))
	require.Equal(t, key, formatKey("s3://lab", ""))
	require.NotEqual(t, key, formatKey("s3://lap/run1", ""))
	require.NotEqual(t, key, formatKey("s3://lab/run1", "https://mistyped.invalid"))
	require.NotEqual(t, formatKey("/data/run1", ""), formatKey("/data/run2", ""))
}
