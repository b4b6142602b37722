package machine_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/test/simulation"
)

// The simulator also fails the test if committed spend exceeds the cap or reported spend decreases.
func TestInvalidReportReleasesOnlyItsRelay(t *testing.T) {
	for name, corruptReport := range map[string]func(*wire.Report){
		"spend above the grant": func(report *wire.Report) { report.Spent = int64(1e6 * units.Dollar) },
		"overflowing spend":     func(report *wire.Report) { report.Spent = math.MaxInt64 },
		"too many links": func(report *wire.Report) {
			for index := range 40_000 {
				report.Links = append(report.Links, &wire.LinkReport{Region: fmt.Sprint(index)})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, mainJobBytes, 2)
			s.startJob(5 * time.Second)
			relay := s.Provider.ListRunning("cheap")[0]
			report := proto.CloneOf(relay.Counters)
			corruptReport(report)
			require.False(t, s.Machine.HandleReport(relay.Launch.GatewayId, relay.StreamID, report))
			requireOnlyLoss(t, s, relay.Launch.GatewayId)
		})
	}
}

func TestRelayCannotDeclareADestinationEmpty(t *testing.T) {
	s := newSampledScenario(t, 1.2, 2*time.Second)
	s.startJob(0)
	hasRelay := false
	for ; s.Jobs[s.id].State == hopcopyv1.JobState_JOB_STATE_LISTING; s.Step() {
		for _, g := range s.Provider.Running {
			if !g.Launch.NeedsStoreAccess {
				g.Counters.EmptyDestinationMask = allDestinations
				hasRelay = true
			}
			require.Zero(t, g.Topology.GetEmptyDestinationMask())
		}
	}
	require.True(t, hasRelay)
}

func TestRelayIsReplacedIfASourceReportsItAsFaulty(t *testing.T) {
	s := newScenario(t, mainJobBytes, 2)
	s.startJob(5 * time.Second)
	relay := s.Provider.ListRunning("cheap")[0]
	source := s.Provider.ListRunning(s.Jobs[s.id].Spec.Source.Region)[0]
	isLoss := func(event *hopcopyv1.Event) bool { return event.Kind == "gateway_lost" }
	for _, reporter := range []*simulation.Gateway{relay, source} {
		require.False(t, slices.ContainsFunc(s.Jobs[s.id].Events, isLoss))
		report := proto.CloneOf(reporter.Counters)
		report.FaultyRelayIds = []string{relay.Launch.GatewayId, source.Launch.GatewayId, "unknown"}
		s.Machine.HandleReport(reporter.Launch.GatewayId, reporter.StreamID, report)
		s.Step()
	}
	requireOnlyLoss(t, s, relay.Launch.GatewayId)
}

func TestRelayThatReportsEveryGrantAsSpentIsReplaced(t *testing.T) {
	s := newScenario(t, mainJobBytes, 2)
	s.startJob(5 * time.Second)
	relay := s.Provider.ListRunning("cheap")[0]
	for s.Jobs[s.id].State == running {
		relay.Counters.Spent = max(relay.Counters.Spent, relay.Counters.Grant.Limit)
		s.Step()
	}
	requireOnlyLoss(t, s, relay.Launch.GatewayId)
}

// runWithOverstatingRelay runs a job with a tight cap until it stops running. One relay adds the cost of three times
// its VM's rate to its spend and, if overstatesBytes, as many bytes to its most expensive link.
func runWithOverstatingRelay(t *testing.T, overstatesBytes bool) (s *scenario, relayID string) {
	s = newScenario(t, mainJobBytes, 1.2)
	s.startJob(5 * time.Second)
	relay := s.Provider.ListRunning("cheap")[0]
	falseRate := 3 * relay.Region.VMEgress.BytesPerSecond()
	price := s.Profile.HighestPrice("cheap")
	index := slices.IndexFunc(s.Profile.Regions, func(region profile.Region) bool {
		return s.Profile.CeilingPrice("cheap", region.Name) == price
	})
	for s.Jobs[s.id].State == running {
		start := s.Now
		s.Step()
		size := units.Bytes(falseRate * s.Now.Sub(start).Seconds())
		cost := max(min(int64(price.ComputeCost(size)), relay.Counters.Grant.Limit-relay.Counters.Spent), 0)
		relay.Counters.Spent += cost
		if overstatesBytes && cost > 0 {
			relay.GetLink(s.Profile.Regions[index].Name).BilledBytes += int64(size)
		}
	}
	return s, relay.Launch.GatewayId
}

func TestRelayThatReportsMoreSpendThanItsBytesCostIsReplaced(t *testing.T) {
	s, relayID := runWithOverstatingRelay(t, false)
	requireOnlyLoss(t, s, relayID)
}

// requireOnlyLoss runs the job until it is done, and requires that it lost only gatewayID.
func requireOnlyLoss(t *testing.T, s *scenario, gatewayID string) {
	s.requireEnd(done)
	var losses []string
	for _, event := range s.Jobs[s.id].Events {
		if event.Kind == "gateway_lost" {
			losses = append(losses, event.Message)
		}
	}
	require.Len(t, losses, 1)
	require.Contains(t, losses[0], gatewayID)
}

func TestRelayThatReportsAPlausibleFalseSpendPausesTheJobWithinItsCap(t *testing.T) {
	s, _ := runWithOverstatingRelay(t, true)
	s.requireEnd(paused)
}
