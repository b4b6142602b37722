package machine_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
)

// startAzureRestore runs a job until it waits for its restores without a VM.
func startAzureRestore(t *testing.T) *scenario {
	t.Parallel()
	s := newArchivedScenario(t, units.GB, new(int64(50*units.Dollar)))
	s.spec.Source.Url = "az://container/runs"
	s.Datasets[s.spec.Source.Url] = s.data
	s.startJob(0)
	s.RunUntil(func() bool {
		return s.Jobs[s.id].GetWait().GetCause() == hopcopyv1.WaitCause_WAIT_CAUSE_RESTORE && len(s.Provider.Running) == 0
	})
	return s
}

func TestCancelDeletesRestoredCopiesWhileADestinationHasNoVM(t *testing.T) {
	s := startAzureRestore(t)
	s.Provider.StartErrors["west"] = errors.New("the region is down")
	require.NoError(t, s.Machine.CancelJob(s.id))
	require.NotContains(t, s.requireEnd(canceled).Reason, "restored copies")
	require.True(t, s.data.AreRestoredCopiesDeleted)
}

func TestCancelWithoutASourceVMCleansTheDestinationsAndNamesTheRestoredCopies(t *testing.T) {
	s := startAzureRestore(t)
	s.Provider.StartErrors["source"] = errors.New("the region is down")
	require.NoError(t, s.Machine.CancelJob(s.id))
	require.Contains(t, s.requireEnd(canceled).Reason, ".hopcopy/~restored-"+s.id+"-*")
	require.EqualValues(t, allDestinations, s.data.FinishedMask)
}
