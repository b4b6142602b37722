package machine_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/test/simulation"
)

const (
	// billingScale divides the size of a 100 TB job and the volume tiers.
	billingScale      = 16
	billingJobSize    = 100 * units.TB / billingScale
	meanFaultInterval = 10 * time.Minute
)

var billingSeedCount = flag.Int("billing-seeds", 2, "number of simulations with volume tiers and a month's end")

// buildBillingProfile returns the built-in profile with lower tiers and quotas.
func buildBillingProfile() *profile.Profile {
	return profiletest.BuildBuiltinWithLowerTiers(billingScale).EditRegions(func(region *profile.Region) {
		region.MaxVMs = 2
		region.ProviderMaxVMs = min(region.ProviderMaxVMs, 5)
	})
}

// submitRelayedJob submits a job between random regions, with a cap 0-6% above the stated minimum.
func (s *simulator) submitRelayedJob(random *rand.Rand) string {
	regions := s.Profile.Regions
	order := random.Perm(len(s.Profile.KeepGeneralRegions().Regions))
	data, spec := s.AddDataset(regions[order[0]].Name, regions[order[1]].Name, regions[order[2]].Name)
	const objectCount = 2000
	data.SegmentsPerStep = 500
	for range objectCount {
		data.AddObject(billingJobSize/objectCount, 1, 1)
	}
	spec.RelayProviders = []string{"akamai"}
	const partCount = int64(billingJobSize / (8 * units.MiB))
	demand := &wire.Demand{
		DestinationMask: allDestinations, Payload: &wire.Volume{Bytes: int64(billingJobSize)},
		ReadRequests: partCount, WriteRequests: partCount,
	}
	cheapest, err := quote.ComputeCheapest(
		quote.Request{Profile: s.Profile, Spec: spec, Demands: []*wire.Demand{demand}, Now: s.Now})
	require.NoError(s.t, err)
	spec.MaxCostNanodollars = new(int64(cheapest.RequiredCost.Scale(1 + 0.06*random.Float64())))
	return s.submitJob(spec)
}

// injectBillingFault kills a gateway, freezes one, or kills the leader.
func (s *simulator) injectBillingFault(random *rand.Rand) {
	g := s.Provider.Running[random.IntN(len(s.Provider.Running))]
	switch kind := random.IntN(5); {
	case kind == 0 && s.Machine != nil:
		s.KillLeader(2 * time.Second)
	case kind == 1:
		g.Freeze(20 * time.Second)
	default:
		g.Terminate()
	}
}

// The simulator checks after every step that no invoice exceeds its job's cap.
func TestBillStaysWithinTheCapAcrossAMonthsEnd(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*billingSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 7))
			conditions := simulation.NewRealisticConditions("aws:us-east-1")
			conditions.Step = 250 * time.Millisecond
			config := machine.Config{Profile: buildBillingProfile()}
			s := &simulator{Simulator: simulation.New(config, conditions, seed, func(err error) { t.Fatal(err) }), t: t}
			s.Provider.Tiers.UTCOffset = []time.Duration{0, -8 * time.Hour}[seed%2]
			monthEnd := time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC).Add(-s.Provider.Tiers.UTCOffset)
			s.Now = monthEnd.Add(-time.Duration(random.Int64N(int64(45 * time.Minute))))
			s.Step()
			ids := []string{s.submitRelayedJob(random)}
			if seed%3 == 1 {
				ids = append(ids, s.submitRelayedJob(random))
			}
			s.Timeout = 48 * time.Hour
			for _, id := range ids {
				s.Step()
				s.RunUntil(func() bool {
					if len(s.Provider.Running) > 0 && random.Int64N(int64(meanFaultInterval/conditions.Step)) == 0 {
						s.injectBillingFault(random)
					}
					return !s.Jobs[id].State.IsActive()
				})
				job := s.WaitForJob(id)
				bill := s.Provider.ComputeBill(id)
				t.Logf("%s after %.0f s: invoice %.4f and ledger %.4f of the cap; %s", job.State.Name(), job.ElapsedSeconds,
					float64(bill)/float64(job.MaxCostNanodollars),
					float64(job.SpentNanodollars)/float64(job.MaxCostNanodollars), job.Reason)
				require.LessOrEqual(t, bill, job.SpentNanodollars)
				require.LessOrEqual(t, job.SpentNanodollars, job.MaxCostNanodollars)
			}
		})
	}
}

func TestLedgerCoversTheInvoiceIfABillingPeriodStartsMidMonth(t *testing.T) {
	t.Parallel()
	network := buildBillingProfile()
	files, err := network.FormatFiles()
	require.NoError(t, err)
	directory := t.TempDir()
	for name, content := range files { // The result has no calendar_month column.
		content = bytes.Replace(content, []byte("calendar_month"), []byte("note"), 1)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	network, err = profile.LoadOrBuiltin(directory)
	require.NoError(t, err)
	s := newSimulator(t, 0, network)
	s.Conditions = simulation.NewRealisticConditions("aws:us-east-1")
	s.Conditions.Step = 250 * time.Millisecond
	s.Provider.Tiers.UTCOffset = -14 * 24 * time.Hour
	s.Now = time.Date(2027, time.January, 14, 23, 45, 0, 0, time.UTC)
	s.Timeout = 48 * time.Hour
	s.Step()
	job := s.WaitForJob(s.submitRelayedJob(rand.New(rand.NewPCG(0, 7))))
	require.Equal(t, done, job.State, job.Reason)
	require.LessOrEqual(t, s.Provider.ComputeBill(job.Id), job.SpentNanodollars)
}
