package machine_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestStopDuringAnOutageOfABilledWorkStoreIsRecordedAfterIt(t *testing.T) {
	s := newBucketScenario(t, computeCap(10*units.GB, 2))
	s.spec.RetryForSeconds = new(60.0)
	s.startJob(time.Second)
	s.IsWorkStoreReadOnly = true
	s.RunUntil(func() bool { return s.CountEvents("paused") > 0 })
	limitRecordCount := s.LimitRecordCount
	s.RunFor(10 * time.Minute)
	require.Less(t, s.LimitRecordCount-limitRecordCount, int64(30), "the retries are billed, so they back off")
	s.IsWorkStoreReadOnly = false
	s.RunFor(6 * time.Minute)
	s.RestoreBackup(map[string][]byte{})
	s.RunFor(2 * time.Second)
	s.requireEnd(paused)
}

func TestReportedEndSurvivesAnImmediateStateLoss(t *testing.T) {
	for state, capFactor := range map[hopcopyv1.JobState]float64{done: 2, refused: 0.5} {
		t.Run(state.Name(), func(t *testing.T) {
			s := newScenario(t, 10*units.GB, capFactor)
			s.startJob(0)
			s.RunUntil(func() bool { return !s.Jobs[s.id].State.IsActive() })
			s.RestoreBackup(map[string][]byte{})
			s.RunUntil(func() bool { return s.CountEvents("recovered") > 0 })
			s.requireEnd(state)
			require.Equal(t, 1, s.CountEvents(state.Name()))
		})
	}
}

func TestSpendDoesNotDecreaseIfAnUnrecordedForfeitIsRolledBack(t *testing.T) {
	for name, injectFault := range map[string]func(*scenario){
		"pause":         func(s *scenario) { require.NoError(s.t, s.Machine.PauseJob(s.id)) },
		"leader change": func(s *scenario) { s.KillLeader(time.Second) },
		"leader change after a pause": func(s *scenario) {
			require.NoError(s.t, s.Machine.PauseJob(s.id))
			s.RunFor(20 * time.Second)
			s.KillLeader(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, units.MB, 1)
			s.LeaseDuration = 10 * time.Minute
			s.ElectLeader()
			s.data, s.spec = s.addDataset(units.MB, 200, 1000*units.Dollar)
			s.data.SegmentsPerStep = 0.01
			s.startJob(3 * time.Second)
			backup := maps.Clone(s.Records)
			for _, g := range s.Provider.Running {
				g.IsUnstoppable = true
			}
			s.IsWorkStoreReadOnly = true
			s.PartitionedUntil = s.Now.Add(time.Hour)
			injectFault(s)
			s.RunFor(2 * time.Minute)
			reported := s.Jobs[s.id]
			s.RestoreBackup(backup)
			s.PartitionedUntil = s.Now
			s.RunUntil(func() bool { return s.Jobs[s.id] != reported })
			require.GreaterOrEqual(t, s.Jobs[s.id].SpentNanodollars, reported.SpentNanodollars)
		})
	}
}

func TestPauseWithAnUnrecordedForfeitEndsWithTheLeaseOrTheLimitRecord(t *testing.T) {
	for name, test := range map[string]struct{ outage, expectedDuration time.Duration }{
		// The gateways are lost after 6 s, and may then write for wire.MaxAutonomy and a margin of 10 s.
		"autonomy":     {time.Minute, wire.MaxAutonomy + 16*time.Second},
		"limit record": {2 * time.Minute, 2 * time.Minute},
		"lease":        {time.Hour, 3 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 4)
			s.LeaseDuration = 3 * time.Minute
			s.ElectLeader()
			s.startJob(3 * time.Second)
			for _, g := range s.Provider.Running {
				g.IsUnstoppable = true
			}
			s.IsWorkStoreReadOnly = true
			s.Schedule(test.outage, func() { s.IsWorkStoreReadOnly = false })
			s.PartitionedUntil = s.Now.Add(time.Hour)
			require.NoError(t, s.Machine.PauseJob(s.id))
			start := s.Now
			s.Timeout = test.expectedDuration + 10*time.Second
			s.RunUntil(func() bool { return s.CountEvents("paused") > 0 })
			require.InDelta(t, test.expectedDuration.Seconds(), s.Now.Sub(start).Seconds(), 5)
			s.Timeout = test.outage
			s.requireEnd(paused)
		})
	}
}

func TestHungWorkStoreIsNamedAndPausesTheJob(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.spec.RetryForSeconds = new(60.0)
	s.startJob(time.Second)
	s.WorkStoreHungUntil = s.Now.Add(10 * time.Minute)
	s.RunFor(30 * time.Second)
	require.Contains(t, s.Jobs[s.id].Reason, "the work store is not writable")
	require.Contains(t, s.requireEnd(paused).Reason, "the work store is not writable")
	require.Equal(t, paused, s.LimitRecords[s.id].Job.State)
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	s.requireEnd(done)
}

func TestJobResumedWithAHigherCapOutlastsAStallOfItsWorkStore(t *testing.T) {
	s := newBucketScenario(t, computeCap(10*units.GB, 2))
	s.startJob(time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.requireEnd(paused)
	s.KillLeader(time.Second) // The next leader has no prepaid limit records.
	s.RunFor(time.Minute)
	s.IsWorkStoreReadOnly = true // The retries use up the cap.
	require.NoError(t, s.Machine.ResumeJob(s.id, new(s.Jobs[s.id].CommittedNanodollars+4*limitRecordPrice)))
	s.RunFor(time.Minute)
	s.requireEnd(paused)

	s.IsWorkStoreReadOnly = false
	s.WorkStoreHungUntil = s.Now.Add(9 * time.Second)
	require.NoError(t, s.Machine.ResumeJob(s.id, new(int64(100*units.Dollar))))
	s.RunFor(8 * time.Second)
	require.NotContains(t, s.Jobs[s.id].Reason, "the cap does not cover")
	s.requireEnd(done)
}
