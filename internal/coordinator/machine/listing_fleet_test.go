package machine_test

import (
	"flag"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/hopcopy/hopcopy/internal/base/units"
	cloud "github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

var weeklyKeyCount = flag.Int64("weekly-keys", 50_000_000, "the keys of TestWeeklyRun; the manual's figure is for 6e9")

const listedKeyCount, listedKeysPerSecond = 200_000_000, 400_000

// newLargeListingScenario returns a small copy whose listing takes one gateway 500 s, in regions of vmCount VMs.
func newLargeListingScenario(t *testing.T, vmCount int) *scenario {
	s := &scenario{simulator: newSimulator(t, 1, buildProfile(func(region *profile.Region) {
		region.MaxVMs, region.VMBootTime = vmCount, 5*time.Second
	}))}
	s.Conditions.Step = 100 * time.Millisecond
	s.data, s.spec = s.AddDataset("source", "east")
	for range 4000 {
		s.data.AddObject(10*units.MB, 10, 1).UnchangedKeyCount = listedKeyCount/4000 - 10
	}
	s.data.ListedKeysPerSecond = listedKeysPerSecond
	s.spec.MaxCostNanodollars = new(int64(100 * units.Dollar))
	return s
}

func TestListingOnEightGatewaysIsSixTimesAsFast(t *testing.T) {
	t.Parallel()
	durations := map[int]float64{}
	for _, vmCount := range []int{1, 8} {
		s := newLargeListingScenario(t, vmCount)
		s.startJob(0)
		s.RunUntil(func() bool { return s.Jobs[s.id].AdmittedPlan != nil })
		durations[vmCount] = s.Jobs[s.id].ElapsedSeconds
		assert.EqualValues(t, listedKeyCount, s.requireEnd(done).ObjectsTotal)
		assert.EqualValues(t, listedKeyCount, s.data.ListedKeyCount)
	}
	assert.Greater(t, durations[1]/durations[8], 6.0, durations)
}

func TestLossDuringTheListingRepeatsAtMostTenSecondsOfOneShard(t *testing.T) {
	for name, injectFault := range map[string]func(*scenario){
		"gateway": func(s *scenario) { s.Provider.ListRunning("source")[0].Terminate() },
		"leader":  func(s *scenario) { s.KillLeader(5 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newLargeListingScenario(t, 8)
			s.startJob(0)
			s.RunUntil(func() bool { return s.data.ListedKeyCount > listedKeyCount/2 })
			injectFault(s)
			assert.EqualValues(t, listedKeyCount, s.requireEnd(done).ObjectsTotal)
			const shardsPerGateway = 8
			assert.LessOrEqual(t, s.data.ListedKeyCount-listedKeyCount, int64(10*listedKeysPerSecond/shardsPerGateway))
		})
	}
}

// TestWeeklyRun copies 1% of a bucket, evenly spread, to four destinations, and replaces the leader in each phase.
func TestWeeklyRun(t *testing.T) {
	const keysPerSegment, changedCount, objectBytes = 8192, 82, 2500 * units.KB
	const listRate, writeRate = 5_500_000, 30_000
	regions := []string{"source", "a", "b", "c", "d"}
	var described []profile.Region
	var links []profile.Link
	for _, name := range regions {
		described = append(described, profile.Region{
			Name: name, MaxVMs: 80, VMEgress: 10, VMIngress: 10, VMPrice: 1.5, VMBootTime: 45 * time.Second,
			StoreKeysPerSecond: listedKeysPerSecond,
		})
		for _, other := range regions {
			if other != name {
				links = append(links, profile.Link{LinkKey: profile.LinkKey{Src: name, Dst: other}, RatePerVM: 10, Price: 0.02})
			}
		}
	}
	s := &scenario{simulator: newSimulator(t, 1, profile.New(described, links, profile.Tariff{}))}
	s.Conditions.Step, s.Conditions.BacklogTime = 500*time.Millisecond, 2*time.Second
	s.data, s.spec = s.AddDataset(regions[0], regions[1:]...)
	segmentCount := *weeklyKeyCount / keysPerSegment
	for range segmentCount {
		s.data.AddObject(changedCount*objectBytes, changedCount, 1).UnchangedKeyCount = keysPerSegment - changedCount
	}
	s.data.ListedKeysPerSecond, s.data.MaxListedKeysPerSecond = listedKeysPerSecond, listRate
	s.data.CheckedKeysPerSecond, s.data.MaxCheckedKeysPerSecond = listedKeysPerSecond, listRate
	s.data.HasFixedStoreRates = true
	store := cloud.Store{RequestsPerSecond: writeRate}
	s.data.SetStoreLimits([]cloud.Store{store, store, store, store, store})
	s.spec.MaxCostNanodollars = new(int64(50_000 * units.Dollar))
	s.startJob(0)
	keyCount, startTime := segmentCount*keysPerSegment, s.Now
	runUntil := func(name string, isReached func() bool) {
		for !isReached() && s.Jobs[s.id].State.IsActive() {
			s.Step()
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		t.Logf("%s after %.0f s: %d VMs, heap with the simulator's %v, %+v", name, s.Now.Sub(startTime).Seconds(),
			len(s.Provider.Running), units.Bytes(memory.HeapAlloc), s.Load)
	}
	runUntil("half listed", func() bool { return s.data.ListedKeyCount > keyCount/2 })
	s.KillLeader(3 * time.Second)
	runUntil("admitted", func() bool { return s.data.SentBytes > 0 })
	s.KillLeader(3 * time.Second)
	runUntil("copied", func() bool { return s.data.CheckedKeyCount > 0 })
	runUntil("ended", func() bool { return false })
	job := s.requireEnd(done)
	assert.Equal(t, keyCount, job.ObjectsTotal)
	idealSeconds := 2*float64(keyCount)/listRate + float64(segmentCount*changedCount)/writeRate
	assert.Less(t, job.ElapsedSeconds, idealSeconds+318, "that is 75 minutes for 6 billion keys")
}
