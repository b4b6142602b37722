package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDerivedCapIsReportedAfterAStateLossWithoutANewMark(t *testing.T) {
	s := newBucketScenario(t, 0)
	s.spec.MaxCostNanodollars = nil
	s.spec.DeadlineSeconds = 60
	s.startJob(2 * time.Second)
	maxCost := s.Jobs[s.id].MaxCostNanodollars
	require.Positive(t, maxCost)
	s.IsWorkStoreReadOnly = true
	s.RestoreBackup(map[string][]byte{})
	s.RunUntil(func() bool { return s.CountEvents("recovered") > 0 })
	require.Equal(t, maxCost, s.requireEnd(paused).MaxCostNanodollars)
}
