package machine_test

import (
	"errors"
	"flag"
	"maps"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/test/simulation"
)

var (
	seedCount = flag.Int("seeds", 100, "number of random fault schedules to simulate")
	firstSeed = flag.Int("first-seed", 0, "seed of the first of those schedules")
)

// maxResumeCount allows for a cap that is raised before the listing is complete, and again after it.
const maxResumeCount = 2

func TestRandomFaultSchedulesKeepThePromises(t *testing.T) {
	runSchedules(t)
}

func TestRandomFaultSchedulesKeepThePromisesWithABilledWorkStore(t *testing.T) {
	runSchedules(t, (*simulator).useBucketWorkStore)
}

func TestRandomFaultSchedulesKeepThePromisesWithAnEarlyFleet(t *testing.T) {
	runSchedules(t, func(s *simulator) { s.reportsSamples = true })
}

func TestRandomFaultSchedulesKeepThePromisesWithSentinels(t *testing.T) {
	runSchedules(t, func(s *simulator) { s.hasSentinels = true })
}

func TestRandomFaultSchedulesKeepThePromisesWithSlowBoots(t *testing.T) {
	runSchedules(t, (*simulator).useSlowBoots)
}

func TestRandomFaultSchedulesKeepThePromisesInAGroup(t *testing.T) {
	runSchedules(t, (*simulator).useGroup)
}

func TestRandomFaultSchedulesKeepThePromisesInAGroupWithSlowBoots(t *testing.T) {
	runSchedules(t, (*simulator).useSlowBoots, (*simulator).useGroup)
}

// useGroup makes the terms exact that follow one with verified records, until a backup is restored.
func (s *simulator) useGroup() {
	if s.Machine != nil && !s.HasExactRecords {
		s.Flush()
		s.HasExactRecords = s.Machine != nil && s.Machine.HasVerifiedRecords()
	}
	s.Schedule(stepDuration, s.useGroup)
}

// useSlowBoots gives each region a boot time of up to two minutes, and a minimum billing of one minute.
func (s *simulator) useSlowBoots() {
	const maxBootTime, maxBootCount = 2 * time.Minute, 6
	s.bootTime = s.DrawDuration(maxBootTime)
	s.Profile = s.Profile.EditRegions(func(region *profile.Region) {
		region.VMBootTime = s.bootTime - s.DrawDuration(s.bootTime*3/4)
		region.VMMinimumBilling = time.Minute
	})
	s.Timeout += maxBootCount * s.bootTime
	s.ElectLeader()
}

func runSchedules(t *testing.T, options ...func(*simulator)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			t.Parallel()
			runSchedule(t, uint64(seed), options...)
		})
	}
}

func TestScheduleIsDeterministic(t *testing.T) {
	for seed := range uint64(3) {
		require.Equal(t, runSchedule(t, seed).FormatEvents(), runSchedule(t, seed).FormatEvents())
	}
}

func runSchedule(t *testing.T, seed uint64, options ...func(*simulator)) *simulator {
	s := newSimulator(t, seed, buildProfile(func(region *profile.Region) {
		region.MaxVMs = 1 + int(seed%3)
		if seed%5 == 0 {
			region.VMBootTime = time.Second
			region.VMMinimumBilling = 20 * time.Second
		}
	}))
	for _, applyOption := range options {
		applyOption(s)
	}
	var ids []string
	sizeFactor := 1
	if s.bootTime > 0 {
		sizeFactor = 5 // The cap of a smaller job would not pay for its boots.
	}
	if s.reportsSamples {
		sizeFactor = 20 // Only a large job rents its fleet early, and only a long listing exposes that fleet to faults.
	}
	for range 1 + s.Random.IntN(2) {
		size := units.Bytes(sizeFactor*(1+s.Random.IntN(8))) * units.GB
		data, spec := s.addDataset(size, 1+s.Random.IntN(60), computeCap(size, 1+4*s.Random.Float64()*s.Random.Float64()))
		data.SegmentsPerStep = (0.5 + 10*s.Random.Float64()) / float64(sizeFactor)
		data.Objects[len(data.Objects)-1].IsUnreadable = s.Random.IntN(10) == 0
		data.ReportsSamples = s.reportsSamples
		data.Objects[0].IsSentinel = s.hasSentinels
		if s.Random.IntN(5) == 0 {
			spec.MaxCostNanodollars = nil
			spec.MinGbps = 1 + 5*s.Random.Float64()
		}
		ids = append(ids, s.submitJob(spec))
	}
	s.CommitFailureRate = 0.01 * s.Random.Float64()
	s.Provider.LostReplyRate = 0.1 * s.Random.Float64()
	for range s.Random.IntN(10) {
		s.RunFor(s.DrawDuration(2*time.Second + s.bootTime))
		s.injectRandomFault(ids[s.Random.IntN(len(ids))])
	}
	s.RunFor(12 * time.Second)
	s.CommitFailureRate = 0
	s.Provider.LostReplyRate = 0
	s.RunFor(3 * time.Second)
	for _, id := range ids {
		s.driveToEnd(id)
	}
	s.RunUntil(func() bool { return len(s.Provider.Running) == 0 })
	return s
}

// driveToEnd resumes the job under its required cost until it ends, and checks the end.
func (s *simulator) driveToEnd(id string) {
	if errors.Is(s.Machine.ResumeJob(id, nil), machine.ErrNotFound) {
		s.Check(s.Provider.ComputeBill(id) == 0, "job %s is lost with its spend", id)
		return
	}
	job := s.WaitForJob(id)
	for resumeCount := 0; job.State == paused; resumeCount++ {
		s.Check(resumeCount < maxResumeCount, "job %s pauses again under its required cost", id)
		require.NoError(s.t, s.Machine.ResumeJob(id, new(max(job.RequiredCostNanodollars, job.MaxCostNanodollars))))
		job = s.WaitForJob(id)
	}
	data := s.Datasets[job.Spec.Source.Url]
	switch job.State {
	case refused:
		s.Check(data.SentBytes == 0, "refused job %s sent %d bytes", id, data.SentBytes)
	case canceled:
		s.Check(data.SentBytes == 0 || data.FinishedMask == allDestinations ||
			strings.Contains(job.Reason, "staged data may remain"), "job %s left staged data", id)
	case failed:
		for index, object := range data.Objects {
			s.Check((object.VerifiedMask == allDestinations) != (object.IsUnreadable || object.IsSentinel),
				"job %s failed before copying object %d: %+v", id, index, object)
		}
		s.Check(!data.IsVerified(), "job %s failed without a failed object: %s", id, job.Reason)
	}
}

// injectRandomFault injects one fault, which ends within 10 s.
func (s *simulator) injectRandomFault(jobID string) {
	duration := s.DrawDuration(10 * time.Second)
	region := s.Profile.Regions[s.Random.IntN(len(s.Profile.Regions))].Name
	faultyGateway := &simulation.Gateway{}
	if running := s.Provider.Running; len(running) > 0 {
		faultyGateway = running[s.Random.IntN(len(running))]
	}
	runCommand := func(command func(*machine.Machine) error) {
		s.DeliverEvent(0, func(m *machine.Machine) {
			err := command(m)
			s.Check(err == nil || errors.Is(err, machine.ErrConflict) || errors.Is(err, machine.ErrNotFound),
				"unexpected error %v", err)
		})
	}
	restoreBackup := func(records map[string][]byte) {
		s.HasExactRecords = false
		s.RestoreBackup(records)
	}
	faults := []func(){
		func() { faultyGateway.ProviderDeadline = s.Now },
		func() { faultyGateway.FrozenUntil = s.Now.Add(duration) },
		func() { faultyGateway.PartitionedUntil = s.Now.Add(duration) },
		func() {
			faultyGateway.IsUnstoppable = true
			faultyGateway.FrozenUntil = s.Now.Add(time.Hour)
		},
		func() { s.KillLeader(duration) },
		func() { s.KillAllProcesses(duration) },
		func() { restoreBackup(map[string][]byte{}) },
		func() {
			backup := maps.Clone(s.Records)
			s.Schedule(duration>>s.Random.IntN(6), func() { restoreBackup(backup) })
		},
		func() {
			key := profile.LinkKey{Src: faultyGateway.Region.Name, Dst: region}
			s.Network.LinkFactors[key] = 0.1 * float64(s.Random.IntN(2))
			s.Schedule(duration, func() { delete(s.Network.LinkFactors, key) })
		},
		func() {
			s.Provider.StartErrors[region] = []error{
				provision.ErrNoCapacity, errors.New("internal error \xff"),
			}[s.Random.IntN(2)]
			s.Schedule(duration, func() { delete(s.Provider.StartErrors, region) })
		},
		func() {
			s.IsWorkStoreReadOnly = true
			s.Schedule(duration, func() { s.IsWorkStoreReadOnly = false })
		},
		func() {
			data := s.Datasets[s.Jobs[jobID].Spec.Source.Url]
			data.SegmentOutcome = wire.TaskOutcome_TASK_OUTCOME_STORE_UNAVAILABLE + wire.TaskOutcome(s.Random.IntN(2))
			s.Schedule(4*stepDuration, func() { data.SegmentOutcome = wire.TaskOutcome_TASK_OUTCOME_DONE })
		},
		func() {
			s.DeliverEvent(0, func(m *machine.Machine) { m.SetSuspended(true) })
			s.DeliverEvent(duration>>s.Random.IntN(6), func(m *machine.Machine) { m.SetSuspended(false) })
		},
		func() { runCommand(func(m *machine.Machine) error { return m.PauseJob(jobID) }) },
		func() { runCommand(func(m *machine.Machine) error { return m.ResumeJob(jobID, nil) }) },
		func() { runCommand(func(m *machine.Machine) error { return m.CancelJob(jobID) }) },
	}
	index := s.Random.IntN(len(faults))
	s.t.Logf("%s: fault %d for %v", s.Now.Format("04:05.000"), index, duration)
	faults[index]()
}
