package machine_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	cloudscenario "github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	eastMask           = 0b01
	westMask           = 0b10
	separationJobBytes = 4 * units.TB
)

var faultFreeSeconds = float64(separationJobBytes)/fastestRate.BytesPerSecond() + 2*slowBoot.Seconds()

func newSeparationScenario(t *testing.T, capFactor float64) *scenario {
	s := newCloudScenario(t, capFactor, nil)
	s.data, s.spec = s.addDataset(separationJobBytes, 1000, computeCap(separationJobBytes, capFactor))
	return s
}

func (s *scenario) scaleLinksToWest(factor float64) {
	const region = "west"
	for _, other := range s.Profile.Regions {
		if other.Name != region {
			s.Network.LinkFactors[profile.LinkKey{Src: other.Name, Dst: region}] = factor
		}
	}
}

// requireEastMarker runs until only the first destination has its marker, and returns the job's age in seconds.
func (s *scenario) requireEastMarker() float64 {
	s.t.Helper()
	s.RunUntil(func() bool { return s.data.CompletedMask != 0 || !s.Jobs[s.id].State.IsActive() })
	s.Check(s.data.CompletedMask == eastMask, "the completed mask is %b", s.data.CompletedMask)
	seconds := s.Now.Sub(s.Jobs[s.id].SubmitTime.AsTime()).Seconds()
	s.t.Logf("the first marker took %.0f s", seconds)
	return seconds
}

func TestHealthyDestinationFinishesWhileAnotherIsCutOff(t *testing.T) {
	s := newSeparationScenario(t, looseCap)
	s.data.AddObject(units.KB, 1, 1).IsSentinel = true
	s.startJob(4 * time.Minute)
	s.scaleLinksToWest(0)
	s.Schedule(4*time.Minute, func() { s.KillLeader(2 * time.Second) })
	assert.Less(t, s.requireEastMarker(), 1.05*faultFreeSeconds+3*slowBoot.Seconds())
	clear(s.Network.LinkFactors)
	job := s.requireEnd(done)
	assert.True(t, job.Destinations[1].IsComplete)
	assert.Equal(t, 1, s.CountEvents("separated"))
}

func TestSlowStoreKeepsItsRateAndDoesNotSlowTheOtherDestination(t *testing.T) {
	const slowRate = fastestRate / 10
	s := newSeparationScenario(t, 2*looseCap)
	s.data.SetStoreLimits([]cloudscenario.Store{{}, {}, {Bandwidth: slowRate}})
	s.startJob(0)
	seconds := s.requireEastMarker()
	assert.Less(t, seconds, 1.05*faultFreeSeconds)
	expectedBytes := slowRate.BytesPerSecond() * (seconds - 2*slowBoot.Seconds())
	assert.InEpsilon(t, expectedBytes, s.Jobs[s.id].Destinations[1].BytesDelivered, 0.05)
}

func TestSlowLinksToOneDestinationDoNotSlowTheOther(t *testing.T) {
	s := newSeparationScenario(t, 2*looseCap)
	s.scaleLinksToWest(0.05)
	s.startJob(0)
	assert.Less(t, s.requireEastMarker(), 1.05*faultFreeSeconds+3*slowBoot.Seconds())
}

func TestDestinationRejoinsAfterAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{time.Minute, 5 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			s := newSeparationScenario(t, looseCap)
			s.startJob(5 * time.Minute)
			s.scaleLinksToWest(0)
			s.RunFor(outage)
			require.Equal(t, "down", s.Jobs[s.id].Destinations[1].Separation)
			clear(s.Network.LinkFactors)
			job := s.requireEnd(done)
			assert.Less(t, job.ElapsedSeconds, faultFreeSeconds+(outage+4*slowBoot).Seconds())
			assert.Less(t, units.Bytes(s.data.SentBytes), separationJobBytes+fastestRate.BytesIn(outage+slowBoot))
		})
	}
}

func TestAllWaitIfTheCapDoesNotCoverACatchUp(t *testing.T) {
	s := newSeparationScenario(t, bindingCap)
	s.startJob(5 * time.Minute)
	s.scaleLinksToWest(0)
	s.RunFor(10 * time.Minute)
	assert.Regexp(t, `wait for destination 2 in west .* a cap of \$[0-9,.]+ would`, s.Jobs[s.id].Reason)
	clear(s.Network.LinkFactors)
	s.requireEnd(done)
	assert.Zero(t, s.CountEvents("separated"))
}

func TestStoreFaultAtOneDestinationDoesNotStopTheOther(t *testing.T) {
	for _, outcome := range []wire.TaskOutcome{
		wire.TaskOutcome_TASK_OUTCOME_STORE_OUTAGE, wire.TaskOutcome_TASK_OUTCOME_STORE_UNAVAILABLE,
	} {
		t.Run(outcome.String(), func(t *testing.T) {
			s := newSeparationScenario(t, looseCap)
			s.startJob(4 * time.Minute)
			s.data.FailingMask = westMask
			s.data.FailingOutcome = outcome
			assert.Less(t, s.requireEastMarker(), 1.05*faultFreeSeconds+3*slowBoot.Seconds())
			if outcome == wire.TaskOutcome_TASK_OUTCOME_STORE_UNAVAILABLE {
				assert.Contains(t, s.requireEnd(paused).Reason, "injected store fault")
				return
			}
			s.data.FailingMask = 0
			s.requireEnd(done)
		})
	}
}

func TestDestinationThatIsDownAtSubmitIsServedByALaterPass(t *testing.T) {
	s := newSeparationScenario(t, looseCap)
	s.scaleLinksToWest(0)
	s.startJob(0)
	assert.Less(t, s.requireEastMarker(), 1.05*faultFreeSeconds+3*slowBoot.Seconds())
	s.RunFor(5 * time.Minute)
	clear(s.Network.LinkFactors)
	s.requireEnd(done)
}

func TestJobIsNotRefusedForADestinationThatCouldNotBeListed(t *testing.T) {
	s := newSeparationScenario(t, bindingCap)
	s.scaleLinksToWest(0)
	s.startJob(5 * time.Minute)
	assert.Contains(t, s.FormatEvents(), "would let the others continue")
	clear(s.Network.LinkFactors)
	s.requireEnd(done)
}

func TestLateSeparationUnderABindingCapLeavesEnoughForTheCatchUp(t *testing.T) {
	s := newSeparationScenario(t, 1.4)
	s.Profile = s.Profile.EditRegions(func(region *profile.Region) { region.MTU = 1500 })
	s.Conditions.ComputeHeaderOverhead = 0.046
	s.ElectLeader()
	s.startJob(0)
	s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) > separationJobBytes/2 })
	raisedCap := s.Jobs[s.id].SpentNanodollars + int64(computeCap(separationJobBytes/2, 1.53))
	require.NoError(t, s.Machine.ResumeJob(s.id, &raisedCap))
	s.scaleLinksToWest(0)
	s.requireEastMarker()
	clear(s.Network.LinkFactors)
	s.requireEnd(done)
}

func TestDestinationKeepsUpAgainOnceItsLinksHeal(t *testing.T) {
	s := newSeparationScenario(t, 2*looseCap)
	s.scaleLinksToWest(0.005)
	s.startJob(3 * time.Minute)
	require.Equal(t, "trailing", s.Jobs[s.id].Destinations[1].Separation, s.FormatEvents())
	clear(s.Network.LinkFactors)
	s.RunFor(4 * time.Minute)
	previousBytes := s.Jobs[s.id].Destinations[1].BytesDelivered
	s.RunFor(time.Minute)
	size := units.Bytes(s.Jobs[s.id].Destinations[1].BytesDelivered - previousBytes)
	assert.Greater(t, units.ComputeRate(size, time.Minute), 0.9*fastestRate)
}

func TestUnlistedDestinationIsListedAsSoonAsItReturns(t *testing.T) {
	s := newSeparationScenario(t, looseCap)
	s.scaleLinksToWest(0)
	s.startJob(6 * time.Minute)
	clear(s.Network.LinkFactors)
	s.requireEnd(done)
	assert.Less(t, units.Bytes(s.data.SentBytes), separationJobBytes*5/4)
}

func TestJobWithWithheldSentinelsPausesIfADestinationStaysDown(t *testing.T) {
	for name, isUnreadable := range map[string]bool{"stale listing": false, "failed object": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 10)
			s.spec.RetryForSeconds = new(60.0)
			s.data.Objects[0].IsSentinel = true
			s.data.Objects[1].IsUnreadable = isUnreadable
			s.startJob(3 * time.Second)
			if !isUnreadable {
				s.submitJob(s.spec)
			}
			s.scaleLinksToWest(0)
			s.requireEnd(paused)
			assert.Equal(t, !isUnreadable, s.data.CompletedMask == eastMask)
		})
	}
}

func TestPassThatOmitsADestinationIsReportedWithItsOwnNumber(t *testing.T) {
	s := newSeparationScenario(t, looseCap)
	s.startJob(4 * time.Minute)
	require.NoError(t, s.Machine.PauseJob(s.id))
	s.RunUntil(func() bool { return s.Jobs[s.id].State == paused })
	require.NoError(t, s.Machine.ResumeJob(s.id, nil))
	s.RunFor(2 * slowBoot)
	s.scaleLinksToWest(0)
	s.RunUntil(func() bool { return s.CountEvents("relisting") == 1 })
	s.RunUntil(func() bool { return s.Jobs[s.id].State.Name() == "running" })
	assert.EqualValues(t, 2, s.Jobs[s.id].Pass)
}

func TestResumeForAnUnlistedDestinationKeepsTheCountsOfTheOthers(t *testing.T) {
	// The first destination writes its marker during the drain of some of these pauses.
	for stepCount := range 8 {
		t.Run(strconv.Itoa(stepCount), func(t *testing.T) {
			const size = 10 * units.GB
			s := newScenario(t, size, 10)
			s.scaleLinksToWest(0)
			s.startJob(0)
			s.RunUntil(func() bool { return units.Bytes(s.data.SentBytes) >= size })
			s.RunFor(time.Duration(stepCount) * stepDuration)
			require.NoError(t, s.Machine.PauseJob(s.id))
			verifiedBytes := s.requireEnd(paused).Destinations[0].BytesVerified
			clear(s.Network.LinkFactors)
			require.NoError(t, s.Machine.ResumeJob(s.id, nil))
			s.RunUntil(func() bool { return s.Jobs[s.id].State.IsActive() })
			assert.Equal(t, verifiedBytes, s.Jobs[s.id].Destinations[0].BytesVerified)
			s.requireEnd(done)
		})
	}
}

func TestWaitingForAnUnlistedDestinationKeepsTheCountsOfTheOthers(t *testing.T) {
	s := newSeparationScenario(t, looseCap)
	s.scaleLinksToWest(0)
	s.startJob(5 * time.Minute)
	require.NoError(t, s.Machine.PauseJob(s.id))
	verifiedBytes := s.requireEnd(paused).Destinations[0].BytesVerified
	require.Positive(t, verifiedBytes)
	loweredCap := s.Jobs[s.id].SpentNanodollars + int64(computeCap(separationJobBytes/10, 1))
	require.NoError(t, s.Machine.ResumeJob(s.id, &loweredCap))
	s.RunFor(time.Second)
	require.Contains(t, s.FormatEvents(), "all destinations wait for one that could not be listed")
	assert.Equal(t, verifiedBytes, s.Jobs[s.id].Destinations[0].BytesVerified)

	clear(s.Network.LinkFactors)
	raisedCap := s.requireEnd(paused).SpentNanodollars + int64(computeCap(separationJobBytes, looseCap))
	require.NoError(t, s.Machine.ResumeJob(s.id, &raisedCap))
	for _, destination := range s.requireEnd(done).Destinations {
		assert.EqualValues(t, separationJobBytes, destination.BytesVerified)
		assert.Equal(t, destination.BytesVerified, destination.BytesNeeded)
	}
}

func TestCompleteDestinationIsShownWhileAnotherIsNeverListed(t *testing.T) {
	s := newCloudScenario(t, looseCap, nil)
	s.data, s.spec = s.addDataset(100*units.GB, 200, computeCap(100*units.GB, 2*looseCap))
	s.spec.RetryForSeconds = new(195.0)
	s.scaleLinksToWest(0)
	s.startJob(0)
	s.requireEastMarker()
	requireOnlyEastComplete := func() {
		destinations := s.requireEnd(paused).Destinations
		require.True(t, destinations[0].IsComplete)
		require.False(t, destinations[1].IsComplete)
	}
	requireOnlyEastComplete()
	s.RestoreBackup(map[string][]byte{})
	s.RunFor(2 * time.Second)
	requireOnlyEastComplete()
}
