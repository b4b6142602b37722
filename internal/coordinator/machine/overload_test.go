package machine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/test/simulation"
)

const (
	relayedVMCount            = 12
	relayedRate    units.Gbps = relayedVMCount
)

var (
	sourceLink = profile.LinkKey{Src: "source", Dst: "relay"}
	eastLink   = profile.LinkKey{Src: "relay", Dst: "east"}
	westLink   = profile.LinkKey{Src: "relay", Dst: "west"}
)

// newRelayedScenario returns a job under a loose cap whose only route needs every VM of four regions. VMs boot at once.
func newRelayedScenario(t *testing.T, vmPrice units.USDPerHour) *scenario {
	t.Parallel()
	network := profiletest.Mesh{
		Names:  []string{"source", "relay", "east", "west"},
		Region: profile.Region{MaxVMs: relayedVMCount, VMEgress: 1, VMIngress: 1, VMPrice: vmPrice},
		Link:   profile.Link{RatePerVM: 1, Price: 0.05, RTT: 40 * time.Millisecond},
		EditRegion: func(region *profile.Region) {
			if region.Name == "relay" {
				region.VMEgress = 2
			}
		},
		EditLink: func(link *profile.Link) {
			if link.Src != "relay" && link.Dst != "relay" {
				link.RatePerVM, link.Price = 1e-6, 1
			}
		},
	}.BuildProfile()
	s := &scenario{simulator: newSimulator(t, 1, network)}
	s.Conditions = simulation.NewRealisticConditions("source")
	s.Conditions.ComputeHeaderOverhead, s.Conditions.MaxListingAge, s.Conditions.EmptyListingRate = 0, 0, 0
	s.data, s.spec = s.addDataset(units.TB, 500, 1e6*units.Dollar)
	return s
}

func TestFleetOutlastsCongestionAtItsStart(t *testing.T) {
	for name, factors := range map[string]map[profile.LinkKey]float64{
		"relay egress":  {eastLink: 0.1, westLink: 0.2},
		"relay ingress": {sourceLink: 0.1},
		"all links":     {sourceLink: 0.4, eastLink: 0.3, westLink: 0.35},
	} {
		t.Run(name, func(t *testing.T) {
			s := newRelayedScenario(t, 0.16)
			s.Network.LinkFactors = factors
			s.startJob(35 * time.Second)
			s.Check(len(s.Provider.Running) == 4*relayedVMCount, "%d VMs run", len(s.Provider.Running))
			clear(factors)
			s.requireRateAfter(5*time.Second, relayedRate)
			assert.Equal(t, 4*relayedVMCount, s.countStartedVMs())
			assert.Zero(t, s.CountEvents("separated"))
		})
	}
}

func TestDestinationsThatAreAllSlowAreNotSeparatedInTurn(t *testing.T) {
	s := newRelayedScenario(t, 0.16)
	s.Network.LinkFactors = map[profile.LinkKey]float64{eastLink: 0.1, westLink: 0.2}
	s.startJob(3 * time.Minute)
	s.Check(s.CountEvents("separated") <= 1, "the destinations were separated %d times", s.CountEvents("separated"))
}

func TestFleetThatShrankForASlowLinkGrowsOnceItRecovers(t *testing.T) {
	for _, factor := range []float64{0.1, 0.3, 0.5} {
		t.Run(fmt.Sprint(factor), func(t *testing.T) {
			s := newRelayedScenario(t, 5)
			s.Network.LinkFactors[sourceLink] = factor
			s.startJob(90 * time.Second)
			assert.Less(t, len(s.Provider.Running), 4*relayedVMCount)
			clear(s.Network.LinkFactors)
			s.requireRateAfter(20*time.Second, relayedRate)
		})
	}
}

func TestKeepalivesSaveABusyGatewayButNotADeadlockedOne(t *testing.T) {
	s := newRelayedScenario(t, 0.16)
	s.startJob(10 * time.Second)
	relays := s.Provider.ListRunning("relay")
	relays[0].BusyUntil = s.Now.Add(20 * time.Second)
	relays[1].BusyUntil = s.Now.Add(time.Hour)
	s.RunFor(25 * time.Second)
	assert.Zero(t, s.CountEvents("gateway_suspected"))
	s.RunFor(20 * time.Second)
	assert.Contains(t, s.Provider.Running, relays[0])
	assert.NotContains(t, s.Provider.Running, relays[1])
}

// saturatedRate is 90% of what the eight source VMs send. Random shares of the routes waste the rest.
const saturatedRate units.Gbps = 0.9 * 8 * 2.7

// newSaturatedScenario has four relay regions, and a profile that states over three times what its VMs carry.
func newSaturatedScenario(t *testing.T, seed uint64) *scenario {
	t.Parallel()
	network := profiletest.Mesh{
		Names:  []string{"source", "east", "west", "relay1", "relay2", "relay3", "relay4"},
		Region: profile.Region{MaxVMs: 8, VMEgress: 10, VMIngress: 10, VMPrice: 1.5},
		Link:   profile.Link{RatePerVM: 2.8, Price: 0.09, RTT: 80 * time.Millisecond},
		EditLink: func(link *profile.Link) {
			switch isToRelay := strings.HasPrefix(link.Dst, "relay"); {
			case isToRelay == strings.HasPrefix(link.Src, "relay"):
				link.RatePerVM = 0.5
			case link.Src == "source":
				link.Price = 0.02
			}
		},
	}.BuildProfile()
	s := &scenario{simulator: newSimulator(t, seed, network)}
	s.Conditions = simulation.NewRealisticConditions("source")
	s.Conditions.ComputeHeaderOverhead, s.Conditions.MaxListingAge, s.Conditions.EmptyListingRate = 0, 0, 0
	s.data, s.spec = s.addDataset(4*units.TB, 1000, 1e6*units.Dollar)
	s.Network.VMTrafficRate = 2.7
	return s
}

func TestJobSettlesAtWhatItsVMsCarryIfTheProfileOverstatesThemAll(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newSaturatedScenario(t, seed)
			s.startJob(5 * time.Second)
			vmCount := s.countStartedVMs()
			for range 12 {
				s.requireRateAfter(0, saturatedRate)
			}
			s.Check(s.countStartedVMs() == vmCount, "%d more VMs were started", s.countStartedVMs()-vmCount)
			s.Check(s.CountEvents("replanned") <= 3, "the job was replanned %d times", s.CountEvents("replanned"))
			s.Network.VMTrafficRate = 0
			s.requireRateAfter(10*time.Second, 80)
		})
	}
}

func TestSlowLinkIsFoundAmongSaturatedVMs(t *testing.T) {
	s := newSaturatedScenario(t, 1)
	s.startJob(30 * time.Second)
	s.Network.LinkFactors[profile.LinkKey{Src: "relay1", Dst: "east"}] = 0.01
	s.requireRateAfter(recoveryTime, saturatedRate)
	// A link that the plan has left is tested again, and then reported again.
	s.Check(s.CountEvents("link_slow") == 1+s.CountEvents("link_retried"), "another link was reported as slow")
	s.Check(s.CountEvents("link_retried") <= 1, "the link was tested %d times", s.CountEvents("link_retried"))
	for _, event := range s.Events {
		s.Check(event.Kind != "link_slow" || strings.Contains(event.Message, "relay1 -> east"), "%s", event.Message)
	}
}
