package machine_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/provision"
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
	for deadlineSeconds, expected := range map[float64]hopcopyv1.JobState{150: refused, 156: done, 165: done} {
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
	const deadlineSeconds = 162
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
