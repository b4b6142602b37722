package machine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/test/simulation"
)

const (
	outlookJobBytes                = 2 * units.TB
	outlookOutage                  = 6 * time.Minute
	directPrice     units.USDPerGB = 0.06
)

// linkTerms holds the links that differ from a direct one, by "SOURCE DESTINATION".
type linkTerms map[string]profile.Link

// newOutlookScenario returns a job with direct links to both destinations, which the source's egress limits to 20 Gbps.
// Its cap is maxPrice per GB. Any other link is too expensive, unless it is in links.
func newOutlookScenario(t *testing.T, maxPrice float64, links linkTerms) *scenario {
	t.Parallel()
	network := profiletest.Mesh{
		Names:  []string{"source", "east", "west", "relay"},
		Region: profile.Region{MaxVMs: 4, VMEgress: 10, VMIngress: 16, VMPrice: 0.3, VMBootTime: slowBoot},
		Link:   profile.Link{RatePerVM: 10, Price: 0.5},
		EditLink: func(link *profile.Link) {
			if edited, exists := links[link.Src+" "+link.Dst]; exists {
				link.Price, link.RatePerVM = edited.Price, edited.RatePerVM
			} else if link.Dst != "relay" && (link.Src == "source" || link.Src == "relay") {
				link.Price = directPrice
			}
		},
	}.BuildProfile()
	s := &scenario{simulator: newSimulator(t, 1, network)}
	s.Conditions = simulation.NewRealisticConditions("source")
	s.Conditions.ComputeHeaderOverhead, s.Conditions.Step = 0, simulation.MaxStep
	s.Conditions.BacklogTime = 3 * simulation.MaxStep
	s.Timeout = 3 * time.Hour
	s.data, s.spec = s.addDataset(outlookJobBytes, 500, units.RoundUpUSD(maxPrice*outlookJobBytes.Gigabytes()))
	return s
}

// cutOffWest starts the job, cuts off its second destination, and returns the job's planned duration.
func (s *scenario) cutOffWest() (plannedSeconds float64) {
	s.startJob(3 * time.Minute)
	s.scaleLinksToWest(0)
	return s.Jobs[s.id].AdmittedPlan.GetDurationSeconds() + slowBoot.Seconds()
}

func TestOthersContinueWithoutMoneyForTheWholeCatchUpIfTheJobEndsSooner(t *testing.T) {
	s := newOutlookScenario(t, 0.1222, nil)
	plannedSeconds := s.cutOffWest()
	s.RunFor(outlookOutage)
	require.Equal(t, 1, s.CountEvents("separated"), s.FormatEvents())
	clear(s.Network.LinkFactors)
	assert.Less(t, s.requireEnd(done).ElapsedSeconds, plannedSeconds+outlookOutage.Seconds())
}

func TestSeparationEndsBeforeItsCatchUpExceedsTheCap(t *testing.T) {
	s := newOutlookScenario(t, 0.1135, linkTerms{
		"source east": {Price: directPrice, RatePerVM: 3}, "east west": {Price: 0.05, RatePerVM: 10},
		"relay east": {Price: 0.5, RatePerVM: 10},
	})
	s.cutOffWest()
	s.RunFor(3 * outlookOutage)
	require.Equal(t, 1, s.CountEvents("separated"), s.FormatEvents())
	assert.Regexp(t, `all destinations wait for .* a cap of \$[0-9.]+ would`, s.Jobs[s.id].Reason)
	assert.Zero(t, s.data.CompletedMask)
	clear(s.Network.LinkFactors)
	s.requireEnd(done)
}

func TestCatchUpRunsBesideTheOthersUnderABindingCap(t *testing.T) {
	s := newOutlookScenario(t, 0.127, linkTerms{"source relay": {Price: 0.02, RatePerVM: 10}})
	s.cutOffWest()
	s.RunFor(4 * time.Minute)
	require.Equal(t, "down", s.Jobs[s.id].Destinations[1].Separation)
	clear(s.Network.LinkFactors)
	s.RunFor(time.Minute)
	assert.Empty(t, s.Jobs[s.id].Destinations[1].Separation)
	s.requireEnd(done)
}

// newCostlySeparationScenario returns a job whose cap covers a whole catch-up, but only on the slow direct link.
func newCostlySeparationScenario(t *testing.T) *scenario {
	return newOutlookScenario(t, 0.154, linkTerms{
		"source east": {Price: directPrice, RatePerVM: 0.8}, "source west": {Price: 0.07, RatePerVM: 0.8},
		"source relay": {Price: 0.04, RatePerVM: 10},
	})
}

func TestSeparationThatDelaysTheJobIsNotAppliedInAShortOutage(t *testing.T) {
	s := newCostlySeparationScenario(t)
	s.cutOffWest()
	s.RunFor(outlookOutage)
	assert.Contains(t, s.Jobs[s.id].Reason, "a catch-up would delay the job's end")
	clear(s.Network.LinkFactors)
	s.requireEnd(done)
	assert.Zero(t, s.CountEvents("separated"))
}

func TestSeparationThatDelaysTheJobIsAppliedInALongOutage(t *testing.T) {
	for name, retryFor := range map[string]time.Duration{"default": 6 * time.Hour, "short timeout": 8 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			s := newCostlySeparationScenario(t)
			s.spec.RetryForSeconds = new(retryFor.Seconds())
			plannedSeconds := s.cutOffWest()
			for _, g := range s.Provider.ListRunning("west") {
				g.Terminate()
			}
			s.Network.LinkFactors[profile.LinkKey{Src: "west", Dst: profile.ControlRegion}] = 0
			s.RunFor(min(units.ConvertSeconds(plannedSeconds), retryFor/2) + 3*slowBoot)
			require.Equal(t, 1, s.CountEvents("separated"), s.FormatEvents())
		})
	}
}

func TestSlackOfACatchUpIsNotHeldByGateways(t *testing.T) {
	s := newOutlookScenario(t, 0.14, linkTerms{"source relay": {Price: 0.04, RatePerVM: 10}})
	s.cutOffWest()
	s.RunFor(3*time.Minute + 30*time.Second)
	job := s.Jobs[s.id]
	require.Equal(t, "down", job.Destinations[1].Separation)
	assert.Less(t, units.Money(job.CommittedNanodollars-job.SpentNanodollars), units.RoundUpUSD(1.7))
}

func TestSecondOutageDoesNotPauseASeparationThatTheCapCoversOnlyInPart(t *testing.T) {
	s := newOutlookScenario(t, 0.116, linkTerms{
		"source east": {Price: directPrice, RatePerVM: 3}, "east west": {Price: 0.05, RatePerVM: 10},
		"relay east": {Price: 0.5, RatePerVM: 10},
	})
	s.cutOffWest()
	s.RunUntil(func() bool { return s.CountEvents("separated") > 0 })
	for _, region := range []string{"source", "relay"} {
		s.Network.LinkFactors[profile.LinkKey{Src: region, Dst: "east"}] = 0
	}
	s.RunFor(outlookOutage)
	clear(s.Network.LinkFactors)
	s.requireEnd(done)
}
