package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestKnownBug130AdmittedDeadlineIsMissedWithoutAFault(t *testing.T) {
	const deadlineSeconds = 156
	s := newCloudScenario(t, looseCap, nil)
	s.Profile = s.Profile.Scale(0.001)
	s.ElectLeader()
	s.data, s.spec = s.addDataset(300*units.MB, 200, computeCap(100*units.GB, looseCap))
	s.spec.DeadlineSeconds = deadlineSeconds
	require.Greater(t, s.runJob(done).ElapsedSeconds, float64(deadlineSeconds))
}
