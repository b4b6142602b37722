package machine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	cloudscenario "github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/simulation"
)

var sequencingData = simulation.Transcoding{SavingBound: 0.38, Saving: 0.42, CPUSecondsPerGB: 130}

func offerLargeVMs(region *profile.Region) {
	region.VMCores = 32
	region.OtherVMTypes = []profile.VMType{{Name: "large", MaxVMs: 4, Cores: 192, Price: 7}}
}

func newTranscodingScenario(t *testing.T, capFactor float64) *scenario {
	s := &scenario{simulator: newSimulator(t, 1, buildProfile(offerLargeVMs))}
	s.data, s.spec = s.addDataset(4*mainJobBytes, 2000, computeCap(4*mainJobBytes, capFactor))
	s.data.Transcoding = sequencingData
	s.data.SetStoreLimits([]cloudscenario.Store{{}, {}, {}}) // The simulator limits the CPU only next to a store.
	return s
}

func TestTranscodingBeatsNoCompression(t *testing.T) {
	for name, test := range map[string]struct {
		capFactor, minGbps, minSpeedup, maxCostRatio float64
		assumesCompression                           bool
	}{
		"loose cap":          {10, 0, 1.35, 0.8, false},
		"tight cap":          {1.01, 0, 1.6, 1, false},
		"tight cap, assumed": {1.01, 0, 2, 1, true},
		"floor":              {10, 20, 0.9, 0.7, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			jobs := map[bool]*hopcopyv1.Job{}
			for _, isCompressed := range []bool{false, true} {
				s := newTranscodingScenario(t, test.capFactor)
				s.spec.MinGbps = test.minGbps
				s.spec.DisableCompression = !isCompressed
				s.spec.AssumeCompression = isCompressed && test.assumesCompression
				jobs[isCompressed] = s.runJob(done)
			}
			assert.Empty(t, jobs[false].AdmittedPlan.VmTypes)
			assert.Greater(t, jobs[false].ElapsedSeconds/jobs[true].ElapsedSeconds, test.minSpeedup)
			assert.Less(t, float64(jobs[true].SpentNanodollars)/float64(jobs[false].SpentNanodollars), test.maxCostRatio)
		})
	}
}

func TestShareFollowsTheMeasuredCoresUnderATightCap(t *testing.T) {
	t.Parallel()
	elapsedSeconds := map[bool]float64{}
	for _, isCompressed := range []bool{false, true} {
		s := newTranscodingScenario(t, 1.01)
		s.spec.AssumeCompression = isCompressed
		s.Network.GrantedCores = 32
		s.spec.DisableCompression = !isCompressed
		elapsedSeconds[isCompressed] = s.runJob(done).ElapsedSeconds
	}
	assert.Less(t, elapsedSeconds[true], elapsedSeconds[false])
}

func TestBriefShortageOfCoresDoesNotPauseTheJob(t *testing.T) {
	t.Parallel()
	s := newTranscodingScenario(t, 1.01)
	s.spec.AssumeCompression = true
	s.Network.GrantedCores = 4
	s.startJob(30 * time.Second)
	s.Network.GrantedCores = 0
	s.requireEnd(done)
}

func TestMisleadingSampleReplansOrPausesUnderTheCap(t *testing.T) {
	for capFactor, expected := range map[float64]hopcopyv1.JobState{1.15: done, 0.85: paused} {
		t.Run(expected.Name(), func(t *testing.T) {
			t.Parallel()
			s := newTranscodingScenario(t, capFactor)
			s.spec.AssumeCompression = true
			s.startJob(0)
			s.RunUntil(func() bool { return s.data.SentBytes > int64(mainJobBytes)/10 })
			s.data.Transcoding.Saving = 0
			job := s.requireEnd(expected)
			assert.Greater(t, job.AdmittedPlan.TranscodedShare, 0.5)
			assert.LessOrEqual(t, s.Provider.ComputeBill(s.id), job.MaxCostNanodollars)
		})
	}
}

func TestMisleadingSampleDoesNotPauseAJobThatFitsUncompressed(t *testing.T) {
	for _, size := range []units.Bytes{20 * units.GB, 400 * units.GB} {
		for _, compressedShare := range []float64{0, 0.5, 0.85} {
			t.Run(fmt.Sprint(size, compressedShare), func(t *testing.T) {
				s := newScenario(t, size, 1.02)
				s.data.CompressionBound = 0.6
				s.data.CompressionRatio = 0.6
				s.startJob(0)
				s.RunUntil(func() bool { return float64(s.data.SentBytes) >= compressedShare*float64(size) })
				s.data.CompressionRatio = 1
				s.requireEnd(done)
			})
		}
	}
}

func TestRequiredCostOfAPausedJobDoesNotCountOnCompression(t *testing.T) {
	s := newScenario(t, mainJobBytes, 1.5)
	s.data.CompressionBound = 0.3
	s.data.CompressionRatio = 0.3
	s.startJob(3 * time.Second)
	require.NoError(t, s.Machine.PauseJob(s.id))
	requiredCost := s.requireEnd(paused).RequiredCostNanodollars
	s.data.CompressionRatio = 1
	require.NoError(t, s.Machine.ResumeJob(s.id, &requiredCost))
	s.requireEnd(done)
}

func TestNewLeaderChargesTheChosenVMType(t *testing.T) {
	t.Parallel()
	s := newTranscodingScenario(t, 1)
	s.spec.AssumeCompression = true
	s.startJob(30 * time.Second)
	s.KillLeader(time.Second)
	s.RunFor(30 * time.Second)
	s.Provider.ListRunning("source")[0].Terminate()
	s.RunFor(30 * time.Second)
	for _, g := range s.Provider.ListRunning("source") {
		assert.Equal(t, "large", g.Launch.InstanceType)
	}
	job := s.requireEnd(done)
	assert.LessOrEqual(t, s.Provider.ComputeBill(s.id), job.SpentNanodollars)
}
