package machine_test

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var (
	hostsWithoutWest  = map[string]int{"source": 2, "east": 2, "cheap": 2}
	hostsWithWest     = map[string]int{"source": 2, "east": 2, "west": 2, "cheap": 2}
	separatingCapText = regexp.MustCompile(`a cap of \$([0-9.]+) would let the others continue`)
)

func (s *scenario) raiseCapAsStated(text string) {
	s.t.Helper()
	match := separatingCapText.FindStringSubmatch(text)
	require.NotNil(s.t, match, text)
	usd, err := strconv.ParseFloat(match[1], 64)
	require.NoError(s.t, err)
	require.NoError(s.t, s.Machine.ResumeJob(s.id, new(int64(units.RoundUpUSD(usd)))))
}

func TestRaisedCapLetsTheOthersContinueWithoutAnUnlistedDestination(t *testing.T) {
	s := newScenario(t, 100*units.GB, 1.2)
	s.scaleLinksToWest(0)
	s.startJob(30 * time.Second)
	require.True(t, s.Jobs[s.id].State.IsActive())
	s.raiseCapAsStated(s.FormatEvents())
	s.requireEastMarker()
	clear(s.Network.LinkFactors)
	s.requireEnd(done)
}

func TestDestinationWithoutAHostDoesNotBlockTheOther(t *testing.T) {
	for name, isResumed := range map[string]bool{"submit": false, "resume": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 50*units.GB, 4)
			if isResumed {
				s.startJob(2 * time.Second)
				require.NoError(t, s.Machine.PauseJob(s.id))
				s.requireEnd(paused)
			}
			s.Machine.HandleCapacity(hostsWithoutWest)
			s.startJob(time.Second)
			s.requireEastMarker()
			s.RunFor(20 * time.Second)
			s.Machine.HandleCapacity(hostsWithWest)
			s.requireEnd(done)
		})
	}
}

func TestJobThatWaitsForAHostSpendsNothingEvenAcrossARestart(t *testing.T) {
	for name, isBilled := range map[string]bool{"directory": false, "bucket": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 50*units.GB, 1.2) // The cap does not cover a second copy.
			if isBilled {
				s.useBucketWorkStore()
			}
			s.spec.RetryForSeconds = new(3600.0)
			s.Machine.HandleCapacity(hostsWithoutWest)
			s.startJob(time.Minute)
			require.Empty(t, s.Provider.Running)
			spent := s.Jobs[s.id].SpentNanodollars
			s.ElectLeader()
			s.Machine.HandleCapacity(hostsWithoutWest)
			s.RunFor(time.Minute)
			require.InDelta(t, spent, s.Jobs[s.id].SpentNanodollars, 4*limitRecordPrice)
			s.Machine.HandleCapacity(hostsWithWest)
			s.requireEnd(done)
		})
	}
}

func TestIdleFleetShrinksWhileADestinationIsCutOff(t *testing.T) {
	for name, isControlCut := range map[string]bool{"links": false, "region": true} {
		t.Run(name, func(t *testing.T) {
			const size = units.TB
			s := newCloudScenario(t, bindingCap, nil)
			s.data, s.spec = s.addDataset(size, 250, computeCap(size, bindingCap))
			s.spec.RetryForSeconds = new(3600.0)
			s.startJob(150 * time.Second)
			fleetSize := len(s.Provider.Running)
			require.Greater(t, fleetSize, len(s.Profile.Regions))
			s.scaleLinksToWest(0)
			for end := s.Now.Add(7 * time.Minute); s.Now.Before(end); s.Step() {
				for _, g := range s.Provider.ListRunning("west") {
					if isControlCut {
						g.PartitionedUntil = end
					}
				}
			}
			for _, region := range []string{"source", "east", "cheap", "fast"} {
				require.LessOrEqual(t, len(s.Provider.ListRunning(region)), 1, region)
			}
			clear(s.Network.LinkFactors)
			s.RunUntil(func() bool { return len(s.Provider.ListRunning("source")) > 1 })
			s.requireEnd(done)
		})
	}
}

func TestRequiredCostPaysForTheOutageThatExhaustedTheCap(t *testing.T) {
	s := newScenario(t, units.GB, 3)
	s.spec.RetryForSeconds = new(600.0)
	s.data.SegmentOutcome = wire.TaskOutcome_TASK_OUTCOME_STORE_OUTAGE
	s.startJob(time.Second)
	require.NoError(t, s.Machine.ResumeJob(s.id, new(s.requireEnd(paused).RequiredCostNanodollars)))
	s.RunFor(9 * time.Minute)
	require.True(t, s.Jobs[s.id].State.IsActive(), s.FormatEvents())
	s.data.SegmentOutcome = wire.TaskOutcome_TASK_OUTCOME_DONE
	s.requireEnd(done)
}
