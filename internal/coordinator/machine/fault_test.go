package machine_test

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision"
)

var cheapestLink = profile.LinkKey{Src: "source", Dst: "cheap"}

func TestKilledRelayIsReplacedAndForfeitsLittle(t *testing.T) {
	// With slack, the relay holds its part of the spend for up to a minute, which is the rest of this job.
	for capFactor, maxForfeitShare := range map[float64]float64{1.35: 0.003, 10: 0.04} {
		t.Run(fmt.Sprint(capFactor), func(t *testing.T) {
			s := newScenario(t, mainJobBytes, capFactor)
			s.startJob(20 * time.Second)
			relays := s.Provider.ListRunning("fast")
			relays[0].Terminate()
			s.RunFor(time.Second)
			assert.Len(t, s.Provider.ListRunning("fast"), len(relays))
			job := s.requireEnd(done)
			assert.Less(t, float64(job.Bill.ForfeitedNanodollars), maxForfeitShare*float64(job.SpentNanodollars))
		})
	}
}

func TestFrozenDestinationGatewayIsFenced(t *testing.T) {
	s := newScenario(t, 100*units.GB, 2)
	s.startJob(2 * time.Second)
	faultyGateway := s.Provider.ListRunning("east")[0]
	faultyGateway.FrozenUntil = s.Now.Add(time.Hour)
	s.RunFor(6 * time.Second)
	assert.Equal(t, []string{faultyGateway.Launch.GatewayId}, s.Provider.ListRunning("east")[0].Topology.FencedGatewayIds)
	s.requireEnd(done)
	assert.Zero(t, s.CountEvents("link_unreachable"))
}

func TestLeaderChangesLoseNoGatewayAndNoMoney(t *testing.T) {
	s := newScenario(t, 50*units.GB, 1.1)
	s.startJob(0)
	for range 5 {
		s.RunFor(2 * time.Second)
		s.KillLeader(5 * time.Second)
		s.RunFor(5 * time.Second)
	}
	assert.InEpsilon(t, s.requireEnd(done).SpentNanodollars, s.Provider.ComputeBill(s.id), 0.001)
	assert.Zero(t, s.CountEvents("gateway_lost"))
}

func TestJobContinuesAfterAFullRestart(t *testing.T) {
	s := newScenario(t, 100*units.GB, 1.05)
	s.startJob(20 * time.Second)
	s.KillAllProcesses(time.Minute)
	sentBytes := s.data.SentBytes
	s.RunFor(time.Minute + 2*time.Second)
	assert.Greater(t, s.data.SentBytes, sentBytes)
	assert.Equal(t, s.requireEnd(done).BytesTotal, s.data.SentBytes)
}

func TestRestartDuringAProviderOutageForfeitsLittle(t *testing.T) {
	s := newScenario(t, mainJobBytes, 1.3)
	s.startJob(20 * time.Second)
	s.KillAllProcesses(time.Second)
	s.Provider.Outage = errors.New("connection refused")
	startCount := len(s.Provider.UsedIDs)
	s.RunFor(30 * time.Second)
	assert.Contains(t, s.Jobs[s.id].Reason, "the provider does not answer: connection refused")
	assert.Len(t, s.Provider.UsedIDs, startCount)
	s.Provider.Outage = nil
	assert.InEpsilon(t, s.requireEnd(done).SpentNanodollars, s.Provider.ComputeBill(s.id), 0.035)
}

func TestListingResumesFromItsCheckpoint(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	s.data.SegmentsPerStep = 0.5
	s.startJob(6 * time.Second)
	s.KillAllProcesses(time.Second)
	s.RunFor(2 * time.Second)
	assert.Greater(t, s.Provider.ListRunning("source")[0].Tasks[0].GetList().Checkpoint.SegmentCount, uint64(100))
	assert.EqualValues(t, 200, s.requireEnd(done).ObjectsTotal)
}

func TestVMStartedByAKilledLeaderIsPrepaidAndExpires(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	s.startJob(0)
	s.RunUntil(func() bool { return len(s.Provider.UsedIDs) > 0 })
	s.KillLeader(time.Minute)
	s.RunFor(time.Second)
	assert.Len(t, s.Provider.Running, 3)
	s.RunFor(8 * time.Second)
	assert.Empty(t, s.Provider.Running)
	assert.LessOrEqual(t, s.Provider.ComputeBill(s.id), s.Jobs[s.id].CommittedNanodollars)
	s.requireEnd(done)
}

func TestStopThatNeverReturnsIsReportedAndBlocksNoOther(t *testing.T) {
	s := newScenario(t, mainJobBytes, 2)
	s.startJob(3 * time.Second)
	faultyGateway := s.Provider.ListRunning("fast")[0]
	faultyGateway.IsUnstoppable = true
	faultyGateway.FrozenUntil = s.Now.Add(time.Hour)
	require.NoError(t, s.Machine.CancelJob(s.id))
	s.RunFor(time.Second)
	assert.Len(t, s.Provider.Running, 1)
	s.requireEnd(canceled)
	assert.Equal(t, 1, s.CountEvents("stop_unconfirmed"))
	s.RunUntil(func() bool { return len(s.Provider.Running) == 0 })
}

func TestOldOrWipedStateKeepsTheJobAndItsSpend(t *testing.T) {
	for name, isWiped := range map[string]bool{"rolled back": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 2)
			s.startJob(2 * time.Second)
			backup := maps.Clone(s.Records)
			if isWiped {
				clear(backup)
			}
			s.RunFor(8 * time.Second)
			s.RestoreBackup(backup)
			s.RunFor(time.Second)
			assert.Equal(t, s.id, s.submitJob(s.spec))
			assert.Equal(t, s.requireEnd(done).BytesTotal, s.data.SentBytes)
			assert.Equal(t, 1, s.CountEvents("recovered"))
		})
	}
}

func TestUnwritableWorkStorePausesBeforeAnySpend(t *testing.T) {
	s := newScenario(t, 10*units.GB, 2)
	s.spec.RetryForSeconds = new(60.0)
	s.IsWorkStoreReadOnly = true
	s.startJob(0)
	assert.Contains(t, s.waitForOverdueStop().Reason, "read-only file system")
	s.IsWorkStoreReadOnly = false
	assert.Contains(t, s.requireEnd(paused).Reason, "read-only file system")
	assert.Empty(t, s.Provider.UsedIDs)
}

// pauseAtCap cuts the cheapest link of a job that can afford no other.
func pauseAtCap(t *testing.T) *scenario {
	s := newScenario(t, 50*units.GB, 1.05)
	s.spec.RetryForSeconds = new(60.0)
	s.startJob(10 * time.Second)
	s.Network.LinkFactors[cheapestLink] = 0
	job := s.requireEnd(paused)
	assert.Contains(t, job.Reason, "is unreachable, and the cheapest completion does not fit")
	assert.Less(t, job.SpentNanodollars, job.MaxCostNanodollars/2)
	assert.Greater(t, job.RequiredCostNanodollars, job.MaxCostNanodollars)
	return s
}

func TestCutCheapestLinkPausesUntilTheCapIsRaised(t *testing.T) {
	s := pauseAtCap(t)
	require.NoError(t, s.Machine.ResumeJob(s.id, &s.Jobs[s.id].RequiredCostNanodollars))
	assert.Equal(t, s.requireEnd(done).BytesTotal, s.data.SentBytes)
}

func TestCancelOfAPausedJobRemovesStagedData(t *testing.T) {
	s := pauseAtCap(t)
	require.NoError(t, s.Machine.CancelJob(s.id))
	assert.Equal(t, "canceled on request", s.requireEnd(canceled).Reason)
	assert.EqualValues(t, allDestinations, s.data.FinishedMask)
	require.NoError(t, s.Machine.CancelJob(s.id))
}

func TestShortCutDoesNotPause(t *testing.T) {
	s := newScenario(t, 50*units.GB, 1.05)
	s.startJob(10 * time.Second)
	s.Network.LinkFactors[cheapestLink] = 0
	s.RunFor(4 * time.Second)
	clear(s.Network.LinkFactors)
	s.requireEnd(done)
}

func TestCutLinkIsAvoidedAndRetried(t *testing.T) {
	s := newScenario(t, mainJobBytes, 10)
	s.startJob(5 * time.Second)
	s.Network.LinkFactors[cheapestLink] = 0
	s.RunFor(8 * time.Second)
	sender := s.Provider.ListRunning("source")[0].GetLink("cheap")
	deliveredBytes := sender.DeliveredBytes
	for _, route := range s.Jobs[s.id].Plan.Routes {
		for _, link := range route.Links {
			assert.NotEqual(t, cheapestLink, profile.LinkKey{Src: link.Src, Dst: link.Dst})
		}
	}
	clear(s.Network.LinkFactors)
	s.requireEnd(done)
	assert.Greater(t, sender.DeliveredBytes, deliveredBytes)
}

func TestListingRentsARelayAroundACutLink(t *testing.T) {
	s := newScenario(t, 10*units.GB, 3)
	s.Network.LinkFactors[profile.LinkKey{Src: "source", Dst: "east"}] = 0
	s.Network.LinkFactors[profile.LinkKey{Src: "west", Dst: "source"}] = 0
	s.runJob(done)
}

func TestUnreachableDestinationPauses(t *testing.T) {
	for name, delay := range map[string]time.Duration{"listing": 0, "copying": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 100*units.GB, 10)
			s.spec.RetryForSeconds = new(60.0)
			s.startJob(delay)
			for _, region := range s.Profile.Regions {
				s.Network.LinkFactors[profile.LinkKey{Src: region.Name, Dst: "west"}] = 0
			}
			markerSeconds := s.requireEastMarker()
			job := s.requireEnd(paused)
			assert.Contains(t, job.Reason, "unreachable")
			assert.InDelta(t, 65, job.ElapsedSeconds-markerSeconds, 5, "virtual seconds")
			clear(s.Network.LinkFactors)
			require.NoError(t, s.Machine.ResumeJob(s.id, nil))
			s.requireEnd(done)
		})
	}
}

func TestSlowLinkIsReplannedWithoutOscillation(t *testing.T) {
	s := newScenario(t, mainJobBytes, 10)
	s.startJob(5 * time.Second)
	s.Network.LinkFactors[profile.LinkKey{Src: "source", Dst: "fast"}] = 0.1
	s.RunFor(6 * time.Second)
	assert.Contains(t, s.FormatEvents(), "delivers only 0.6 Gbps per VM")
	s.requireEnd(done)
	assert.LessOrEqual(t, s.CountEvents("replanned"), 4)
}

func TestSlowHostsFinishUnderTheCapWithNoSlowLink(t *testing.T) {
	s := newScenario(t, 30*units.GB, 1.2)
	s.Network.HostRate = 1
	s.runJob(done)
	assert.Zero(t, s.CountEvents("link_slow"))
}

func TestMissedFloorIsReported(t *testing.T) {
	s := newScenario(t, 50*units.GB, 10)
	s.spec.MinGbps = 30
	s.Network.HostRate = 10
	assert.Contains(t, s.runJob(done).Reason, "can no longer be met")
}

func TestRealizedSavingsBuySpeed(t *testing.T) {
	s := newScenario(t, 200*units.GB, 1.04)
	s.data.CompressionRatio = 0.7
	job := s.runJob(done)
	assert.Greater(t, job.Plan.ThroughputGbps, 1.5*job.AdmittedPlan.ThroughputGbps)
}

func TestWorseCompressionIsReplannedToFit(t *testing.T) {
	s := newScenario(t, 200*units.GB, 0.68)
	s.spec.AssumeCompression = true
	s.data.CompressionBound = 0.5
	s.data.CompressionRatio = 0.6
	job := s.runJob(done)
	assert.Less(t, job.Plan.ThroughputGbps, job.AdmittedPlan.ThroughputGbps)
}

func TestUnplannedPacketOverheadIsReplannedToFit(t *testing.T) {
	s := newScenario(t, mainJobBytes, 1.25)
	s.Network.RetransmissionRate = 0.07
	s.runJob(done)
}

func TestLateRelayLossesUnderABindingCapDoNotPause(t *testing.T) {
	s := newScenario(t, mainJobBytes, 1.2)
	s.startJob(0)
	for _, percent := range []int64{50, 70, 90, 98} {
		s.RunUntil(func() bool { return s.data.SentBytes > int64(mainJobBytes)/100*percent })
		s.Provider.ListRunning("cheap")[0].Terminate()
	}
	job := s.requireEnd(done)
	assert.Less(t, job.ElapsedSeconds, 1.1*job.AdmittedPlan.DurationSeconds, "virtual seconds")
}

func TestFailingRelayRegionIsAvoided(t *testing.T) {
	for _, err := range []error{provision.ErrNoCapacity, errors.New("invalid image")} {
		t.Run(err.Error(), func(t *testing.T) {
			s := newScenario(t, 50*units.GB, 10)
			s.Provider.StartErrors["fast"] = err
			assert.NotContains(t, s.runJob(done).Plan.Vms, "fast")
		})
	}
}

func TestFailingDestinationRegionPauses(t *testing.T) {
	for expected, err := range map[string]error{
		"waiting for a VM in east": provision.ErrNoCapacity, "invalid image": errors.New("invalid image"),
	} {
		t.Run(expected, func(t *testing.T) {
			s := newScenario(t, 50*units.GB, 10)
			s.spec.RetryForSeconds = new(60.0)
			s.Provider.StartErrors["east"] = err
			assert.Contains(t, s.runJob(paused).Reason, expected)
		})
	}
}

func TestDeliveredBytesFollowTheDataWhileInterruptedSegmentsWaitForAGateway(t *testing.T) {
	s := newScenario(t, mainJobBytes, 3)
	s.Conditions.BacklogTime = 300 * time.Millisecond
	s.data, s.spec = s.addDataset(mainJobBytes, 12, computeCap(mainJobBytes, 3))
	s.startJob(8 * time.Second)
	s.Provider.StartErrors["source"] = provision.ErrNoCapacity
	for _, g := range s.Provider.ListRunning("source")[1:] {
		g.Terminate()
	}
	s.RunFor(3 * time.Second)
	for s.Jobs[s.id].State.IsActive() {
		previousBytes := s.Jobs[s.id].Destinations[0].BytesDelivered
		s.RunFor(2 * time.Second)
		deliveredBytes := s.Jobs[s.id].Destinations[0].BytesDelivered
		require.True(t, deliveredBytes > previousBytes || deliveredBytes == s.Jobs[s.id].BytesTotal,
			"%d bytes count as delivered for 2 s", deliveredBytes)
		var trueBytes int64
		for _, object := range s.data.Objects {
			for _, rangeBytes := range object.DeliveredBytes {
				trueBytes += rangeBytes[0]
			}
		}
		require.LessOrEqual(t, deliveredBytes, trueBytes)
	}
	s.requireEnd(done)
}
