package machine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
)

// newCheapScenario returns a job whose limit records cost more than its VMs and its bytes.
func newCheapScenario(t *testing.T, maxCost units.Money) *scenario {
	t.Parallel()
	s := &scenario{simulator: newSimulator(t, 1, buildProfile(nil).Scale(0.001))}
	s.useBucketWorkStore()
	s.data, s.spec = s.addDataset(units.KB, 10, maxCost)
	return s
}

func TestCapThatDoesNotCoverTheRequestsOfASubmitIsRefusedWithASufficientOne(t *testing.T) {
	for limitRecordCount := range units.Money(40) {
		t.Run(fmt.Sprint(int(limitRecordCount)), func(t *testing.T) {
			s := newCheapScenario(t, limitRecordCount*limitRecordPrice)
			s.spec.Destinations[0].Url = "s3://bucket/copy"
			job := s.runJob(refused)
			if job.IsRequiredCostPartial {
				s.spec.MaxCostNanodollars = new(job.RequiredCostNanodollars)
				s.startJob(0)
				if job = s.WaitForJob(s.id); job.State == done {
					return
				}
				require.False(t, s.requireEnd(refused).IsRequiredCostPartial)
			}
			s.spec.MaxCostNanodollars = new(job.RequiredCostNanodollars)
			s.runJob(done)
		})
	}
}

func TestJobWithAnExplicitReserveFinishesAtItsStatedCap(t *testing.T) {
	for _, size := range []units.Bytes{100 * units.MB, units.GB, 100 * units.GB} {
		for _, fraction := range []float64{0, 0.05, 0.5} {
			t.Run(fmt.Sprint(size, fraction), func(t *testing.T) {
				s := newScenario(t, size, 1)
				s.Conditions.ComputeHeaderOverhead = s.Profile.ComputeHeaderOverhead()
				s.spec.MaxCostNanodollars = new(int64(max(computeCap(size, 0.9), units.Dollar/75)))
				s.spec.ReserveFraction = &fraction
				statedCap := s.runJob(refused).RequiredCostNanodollars
				require.Greater(t, statedCap, int64(computeCap(size, 0.98+fraction)))
				s.spec.MaxCostNanodollars = &statedCap
				s.runJob(done)
			})
		}
	}
}

func TestReasonOfARefusalStatesTheRequiredCost(t *testing.T) {
	for name, configure := range map[string]func(*scenario){
		"source bucket": func(s *scenario) {
			s.spec.Source.Url = "gs://data/run"
			s.Datasets[s.spec.Source.Url] = s.data
		},
		"rented coordinator": func(s *scenario) {
			s.Rental.Coordinator = funding.CoordinatorRental{
				Name: "coordinator", StartTime: s.Now, PauseTime: s.Now.Add(s.Timeout),
				ComputeNextCost: func(units.Money) units.Money { return units.Dollar },
			}
			s.ElectLeader()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, units.GB, 0.5)
			configure(s)
			job := s.runJob(refused)
			require.Contains(t, job.Reason, fmt.Sprintf("a cap of %v would", units.Money(job.RequiredCostNanodollars)))
		})
	}
}
