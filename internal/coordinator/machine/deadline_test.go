package machine_test

import (
	"errors"
	"fmt"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/test/simulation"
)

func TestJobAtTwoThirdsOfItsFloorWarnsEarly(t *testing.T) {
	s := newScenario(t, 100*units.GB, 10)
	s.spec.MinGbps = 3
	s.Network.HostRate = 2
	s.startJob(30 * time.Second)
	assert.Equal(t, 1, s.CountEvents("floor_missed"))
}

// The fastest plan takes 149 s: two boots, the listing, and 56 s of transfer.
func TestAdmittedDeadlineHoldsWithSlowBoots(t *testing.T) {
	for deadlineSeconds, expected := range map[float64]hopcopyv1.JobState{150: refused, 156: refused, 163: done, 165: done} {
		t.Run(fmt.Sprint(deadlineSeconds), func(t *testing.T) {
			s := newCloudScenario(t, looseCap, nil)
			s.data, s.spec = s.addDataset(mainJobBytes, 2000, computeCap(mainJobBytes, looseCap))
			s.spec.DeadlineSeconds = deadlineSeconds
			job := s.runJob(expected)
			assert.Less(t, job.AdmittedPlan.GetDurationSeconds(), deadlineSeconds)
			assert.Less(t, job.ElapsedSeconds, deadlineSeconds)
		})
	}
}

func TestDeadlineAllowsForTheLastSegmentOfASourceVM(t *testing.T) {
	for deadlineSeconds, expected := range map[float64]hopcopyv1.JobState{162: refused, 186: done, 200: done} {
		t.Run(fmt.Sprint(deadlineSeconds), func(t *testing.T) {
			s := newCloudScenario(t, looseCap, nil)
			s.Profile = s.Profile.Scale(0.001)
			s.ElectLeader()
			s.data, s.spec = s.addDataset(300*units.MB, 8, computeCap(100*units.GB, looseCap))
			s.spec.DeadlineSeconds = deadlineSeconds
			assert.Less(t, s.runJob(expected).ElapsedSeconds, deadlineSeconds)
		})
	}
}

func TestDeadlineIsNotMissedByWaitingForGrantsOnSlowLinks(t *testing.T) {
	const deadlineSeconds = 164 // The shortest that is admitted.
	s := newCloudScenario(t, looseCap, nil)
	s.Profile = s.Profile.Scale(0.001)
	s.ElectLeader()
	s.data, s.spec = s.addDataset(300*units.MB, 200, computeCap(100*units.GB, looseCap))
	s.spec.DeadlineSeconds = deadlineSeconds
	assert.Less(t, s.runJob(done).ElapsedSeconds, float64(deadlineSeconds))
}

func TestFeasibleDeadlineIsAdmittedAfterAnOutageOfItsSourceRegion(t *testing.T) {
	const deadlineSeconds = 200
	for name, startError := range map[string]error{
		"failed starts": errors.New("the region is unreachable"), "no capacity": provision.ErrNoCapacity,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, mainJobBytes, looseCap)
			s.spec.DeadlineSeconds = deadlineSeconds
			s.Provider.StartErrors["source"] = startError
			s.startJob(7 * time.Second)
			clear(s.Provider.StartErrors)
			assert.Less(t, s.requireEnd(done).ElapsedSeconds, float64(deadlineSeconds))
		})
	}
}
func TestShortestAdmittedDeadlineIsMet(t *testing.T) {
	for _, bootTime := range []time.Duration{0, slowBoot} {
		for _, test := range []struct {
			size        units.Bytes
			objectCount int
		}{{30 * units.MB, 200}, {300 * units.MB, 8}, {300 * units.MB, 200}, {1500 * units.MB, 20}} {
			t.Run(fmt.Sprint(bootTime, test), func(t *testing.T) {
				t.Parallel()
				network := buildProfile(func(region *profile.Region) { region.VMBootTime = bootTime }).Scale(0.001)
				startJob := func(deadlineSeconds int) *scenario {
					s := &scenario{simulator: newSimulator(t, 1, network)}
					s.Conditions = simulation.NewRealisticConditions("source")
					s.data, s.spec = s.addDataset(test.size, test.objectCount, 100*units.Dollar)
					s.spec.DeadlineSeconds = float64(deadlineSeconds)
					s.startJob(0)
					s.RunUntil(func() bool { return s.Jobs[s.id].State == refused || s.Jobs[s.id].AdmittedPlan != nil })
					return s
				}
				shortest := 1 + sort.Search(1000, func(index int) bool {
					s := startJob(1 + index)
					return s.Jobs[s.id].State != refused
				})
				assert.Less(t, startJob(shortest).requireEnd(done).ElapsedSeconds, float64(shortest))
			})
		}
	}
}

// newSlowListingScenario returns a job of 100 GB whose listing takes 20 s, and its final check twice as long,
// on any number of gateways. The quote expects one, because the check is too short for two VMs' minimum billing.
func newSlowListingScenario(t *testing.T, minGbps float64) *scenario {
	const objectCount, keysPerObject, listingSeconds = 100, 1000, 20.0
	t.Parallel()
	network := buildProfile(func(region *profile.Region) { region.VMMinimumBilling = 30 * time.Second })
	s := &scenario{simulator: newSimulator(t, 1, network)}
	s.data, s.spec = s.AddDataset("source", "east", "west")
	for range objectCount {
		s.data.AddObject(units.GB, keysPerObject, 1)
	}
	s.data.SegmentsPerStep = objectCount * stepDuration.Seconds() / listingSeconds
	s.data.CheckedKeysPerSecond = objectCount * keysPerObject / (2 * listingSeconds)
	s.data.MaxCheckedKeysPerSecond = s.data.CheckedKeysPerSecond
	s.spec.MinGbps = minGbps
	return s
}

func TestFloorIsMetAlthoughTheFinalCheckIsSlow(t *testing.T) {
	job := newSlowListingScenario(t, 5).runJob(done)
	assert.Less(t, job.ElapsedSeconds, 160.0)
	assert.InEpsilon(t, job.ElapsedSeconds, job.AdmittedPlan.DurationSeconds, 0.1)
}

func TestFloorThatTheFinalCheckDefeatsIsRefused(t *testing.T) {
	// The stated floor allows twice the listing, the check, and 21 s of transfer with 8 s to spare.
	assert.InDelta(t, 800.0/110, newSlowListingScenario(t, 12).runJob(refused).MaxThroughputGbps, 0.1)
}

func TestRemainingTimeIncludesTheFinalCheck(t *testing.T) {
	s := newSlowListingScenario(t, 5)
	s.startJob(70 * time.Second)
	expectedEnd := s.Jobs[s.id].ElapsedSeconds + s.Jobs[s.id].Diagnosis.GetRemainingSeconds()
	assert.InEpsilon(t, s.requireEnd(done).ElapsedSeconds, expectedEnd, 0.1)
}

func TestFloorThatIsMissedDuringTheFinalCheckIsReported(t *testing.T) {
	s := newSlowListingScenario(t, 5)
	s.data.MaxCheckedKeysPerSecond /= 4
	s.startJob(0)
	s.RunUntil(func() bool { return s.CountEvents("floor_missed") > 0 || !s.Jobs[s.id].State.IsActive() })
	assert.True(t, s.Jobs[s.id].State.IsActive(), "the miss is reported before the job ends")
	assert.Greater(t, s.requireEnd(done).ElapsedSeconds, 160.0)
	assert.Equal(t, 1, s.CountEvents("floor_missed"))
}
