package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestRentedCoordinatorBatchesFinishedJobsButItsPayer(t *testing.T) {
	s := newScenario(t, units.GB, 10)
	s.FinishedBatchSize = 1
	s.Rental.Coordinator = buildCoordinatorRental(s.simulator)
	s.Rental.Coordinator.Cost, s.Rental.Coordinator.StartTime = units.Dollar/1000, s.Now
	s.ElectLeader()
	payer, second := s.runSmallJob(), s.runSmallJob()
	require.Len(t, payer.Bill.Vms, len(second.Bill.Vms)+1)
	s.forEachRestore(func() {
		for range 2 {
			for _, charge := range s.runSmallJob().Bill.Vms {
				require.NotEqual(t, s.Rental.Coordinator.Name, charge.Region, "the coordinator is paid for twice")
			}
		}
		s.requireBatched(second.Id)
	})
}
