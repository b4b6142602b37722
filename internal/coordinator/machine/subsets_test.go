package machine_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/test/simulation"
)

const (
	subsetBytes = 3 * units.TB
	// subsetSourceRate is the egress of the source's quota, which limits the job.
	subsetSourceRate units.Gbps = 40
	// fastForwardingRate is a rate per VM between destinations that does not limit it.
	fastForwardingRate units.Gbps = 10
	// tightSubsetCap times the cheapest egress pays for no catch-up.
	tightSubsetCap = 1.035
)

// newSubsetScenario returns a job of four subsets, of which only the last goes to "weak". Its cheapest trees leave the
// source once.
func newSubsetScenario(t *testing.T, forwardingRate units.Gbps, capFactor float64) *scenario {
	t.Parallel()
	names := []string{"source", "a", "b", "c", "weak"}
	network := profiletest.Mesh{
		Names:  names,
		Region: profile.Region{MaxVMs: 8, VMEgress: 10, VMIngress: 5, VMPrice: 1.5, VMBootTime: slowBoot},
		Link:   profile.Link{RatePerVM: forwardingRate, Price: 0.02, RTT: 50 * time.Millisecond},
		EditRegion: func(region *profile.Region) {
			if region.Name == "source" {
				region.MaxVMs = 4
			}
		},
		EditLink: func(link *profile.Link) {
			if link.Src == "source" {
				link.RatePerVM, link.Price = 10, 0.2
			}
		},
	}.BuildProfile()
	s := &scenario{simulator: newSimulator(t, 1, network)}
	s.Conditions = simulation.NewRealisticConditions("source")
	s.Conditions.ComputeHeaderOverhead = 0
	s.Conditions.Step, s.Conditions.BacklogTime = 500*time.Millisecond, 1500*time.Millisecond
	s.Timeout = 3 * time.Hour
	s.data, s.spec = s.AddDataset(names[0], names[1:]...)
	for _, mask := range []uint32{0b0011, 0b0110, 0b0101, 0b1001} {
		for range 1000 {
			s.data.AddObject(subsetBytes/1000, 1, 1).VerifiedMask = 0b1111 &^ mask
		}
	}
	s.spec.MaxCostNanodollars = new(int64(units.RoundUpUSD(capFactor * 0.22 * 4 * subsetBytes.Gigabytes())))
	return s
}

func (s *scenario) requireSubsetsDone() {
	s.t.Helper()
	s.requireEnd(done)
	require.EqualValues(s.t, 4*subsetBytes, s.data.SentBytes, "a subset was sent to its destinations piecemeal")
}

func (s *scenario) cutOffWeakDestination() {
	for _, region := range []string{"source", "a", "b", "c"} {
		s.Network.LinkFactors[profile.LinkKey{Src: region, Dst: "weak"}] = 0
	}
}

func TestEverySubsetKeepsItsRoutesBusy(t *testing.T) {
	s := newSubsetScenario(t, fastForwardingRate, tightSubsetCap)
	s.startJob(4 * slowBoot)
	require.Greater(t, s.measureRate(2*time.Minute), 0.97*subsetSourceRate)
	s.requireSubsetsDone()
}

func TestOtherSubsetsRunAheadWhileADestinationLacksVMs(t *testing.T) {
	for survivorCount := range 2 {
		t.Run(strconv.Itoa(survivorCount), func(t *testing.T) {
			s := newSubsetScenario(t, fastForwardingRate, tightSubsetCap)
			s.startJob(4 * slowBoot)
			s.Provider.StartErrors["weak"] = provision.ErrNoCapacity
			for _, g := range s.Provider.ListRunning("weak")[survivorCount:] {
				g.Terminate()
			}
			s.RunFor(slowBoot)
			require.Greater(t, s.measureRate(10*time.Minute), 0.9*subsetSourceRate)
			clear(s.Provider.StartErrors)
			s.requireSubsetsDone()
		})
	}
}

func TestSubsetsWaitForADestinationWhoseCatchUpWouldSlowThem(t *testing.T) {
	s := newSubsetScenario(t, fastForwardingRate/100, 1.45)
	s.startJob(4 * slowBoot)
	s.cutOffWeakDestination()
	s.RunFor(6 * slowBoot)
	require.Positive(t, s.measureRate(slowBoot))
	require.Zero(t, s.CountEvents("separated"))
}

func TestOtherSubsetsRunAheadWhileADestinationIsCutOff(t *testing.T) {
	s := newSubsetScenario(t, fastForwardingRate, tightSubsetCap)
	s.startJob(4 * slowBoot)
	s.cutOffWeakDestination()
	s.RunFor(slowBoot)
	require.Greater(t, s.measureRate(10*time.Minute), 0.7*subsetSourceRate)
	clear(s.Network.LinkFactors)
	s.requireSubsetsDone()
}

func TestFleetShrinksOnceOnlyPostponedSubsetsAreLeft(t *testing.T) {
	s := newSubsetScenario(t, fastForwardingRate, tightSubsetCap)
	s.startJob(4 * slowBoot)
	s.cutOffWeakDestination()
	s.RunFor(time.Hour)
	require.LessOrEqual(t, len(s.Provider.Running), 5)
	clear(s.Network.LinkFactors)
	s.requireEnd(done)
}
