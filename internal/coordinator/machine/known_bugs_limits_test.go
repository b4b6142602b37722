package machine_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/test/simulation"
)

func TestKnownBug127InvoicePassesTheLedgerIfABillingPeriodStartsMidMonth(t *testing.T) {
	t.Parallel()
	conditions := simulation.NewRealisticConditions("aws:us-east-1")
	conditions.Step = 250 * time.Millisecond
	var violations []error
	s := &simulator{t: t, Simulator: simulation.New(machine.Config{Profile: buildBillingProfile()}, conditions, 0,
		func(err error) { violations = append(violations, err) })}
	s.Provider.Tiers.UTCOffset = -14 * 24 * time.Hour
	s.Now = time.Date(2027, time.January, 14, 23, 45, 0, 0, time.UTC)
	s.Timeout = 48 * time.Hour
	s.Step()
	id := s.submitRelayedJob(rand.New(rand.NewPCG(0, 7)))
	s.Step()
	s.RunUntil(func() bool { return len(violations) > 0 || !s.Jobs[id].State.IsActive() })
	require.NotEmpty(t, violations)
	require.Greater(t, s.Provider.ComputeBill(id), s.Jobs[id].SpentNanodollars, violations[0])
}

func TestKnownBug129JobPausesAfterALossOfStateAlthoughItFits(t *testing.T) {
	const size = 10 * units.GB
	s := newScenario(t, size, 1)
	s.data, s.spec = s.AddDataset("source", "east", "west")
	s.data.SegmentsPerStep = 50
	s.data.AddObject(size, 1, 50)
	maxCost := int64(computeCap(size, 1.5))
	s.spec.MaxCostNanodollars = &maxCost
	s.spec.AllowRegions = []string{"cheap"}
	s.startJob(0)
	s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) >= size*6/10 })
	s.RestoreBackup(map[string][]byte{})
	s.RunFor(5 * time.Second)
	requiredCost := s.requireEnd(paused).RequiredCostNanodollars
	require.NoError(t, s.Machine.ResumeJob(s.id, &requiredCost))
	require.Less(t, s.requireEnd(done).SpentNanodollars, maxCost)
}

func TestKnownBug130AdmittedDeadlineIsMissedWithoutAFault(t *testing.T) {
	const deadlineSeconds = 116
	s := newCloudScenario(t, looseCap, nil)
	s.Profile = s.Profile.Scale(0.001)
	s.ElectLeader()
	s.data, s.spec = s.addDataset(100*units.MB, 20, computeCap(100*units.GB, looseCap))
	s.spec.DeadlineSeconds = deadlineSeconds
	require.Greater(t, s.runJob(done).ElapsedSeconds, float64(deadlineSeconds))
}
