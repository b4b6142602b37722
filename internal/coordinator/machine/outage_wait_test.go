package machine_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/simulation"
)

const outageJobBytes = units.TB

type webhookEvent struct {
	Event     string `json:"event"`
	WaitCause string `json:"wait_cause"`
}

// outageScenario is a job of some minutes under a cap that does not pay for separating a destination.
type outageScenario struct {
	*scenario
	webhookEvents []webhookEvent
}

func newOutageScenario(t *testing.T) *outageScenario {
	s := &outageScenario{scenario: newCloudScenario(t, bindingCap, nil)}
	s.Conditions.Step, s.Conditions.BacklogTime = simulation.MaxStep, 3*simulation.MaxStep
	s.WebhookURL = "https://webhook.invalid"
	s.FinishedBatchSize = 1 // An earlier job has left the machine.
	s.CallWebhook = func(body []byte) error {
		s.webhookEvents = append(s.webhookEvents, webhookEvent{})
		return json.Unmarshal(body, &s.webhookEvents[len(s.webhookEvents)-1])
	}
	s.ElectLeader()
	s.data, s.spec = s.addDataset(outageJobBytes, 250, computeCap(outageJobBytes, bindingCap))
	s.data.SegmentsPerStep, s.data.CheckedKeysPerSecond = 10, 10
	return s
}

// runEarlierJob makes the stores and regions of the job answer another one.
func (s *outageScenario) runEarlierJob() {
	spec := proto.CloneOf(s.spec)
	spec.MinGbps = 1e6
	require.Equal(s.t, refused, s.WaitForJob(s.submitJob(spec)).State)
	s.RunFor(5 * time.Second)
	s.data.ListedKeyCount, s.webhookEvents = 0, nil
}

// runOutage submits the job, and calls observe after each step until the outage or the job has ended.
func (s *outageScenario) runOutage(outage *simulation.Outage, observe func(*hopcopyv1.Job)) {
	s.startJob(0)
	s.RunUntil(func() bool { return s.Jobs[s.id] != nil })
	for s.Jobs[s.id].State.IsActive() && (outage.Start.IsZero() || outage.IsOngoing()) {
		outage.ApplyStep(s.Simulator, s.Jobs[s.id])
		if s.Step(); outage.IsOngoing() {
			observe(s.Jobs[s.id])
		}
	}
}

func TestJobContinuesAfterAnOutageOfAnHourInEachPhase(t *testing.T) {
	for _, target := range simulation.OutageTargets {
		for _, phase := range simulation.OutagePhases {
			t.Run(fmt.Sprintf("%s in %s", target, phase), func(t *testing.T) {
				s := newOutageScenario(t)
				switch phase {
				case simulation.AtSubmit:
					s.runEarlierJob()
				case simulation.InTail, simulation.InCheck: // A cap that binds leaves so small a job nothing to wait with.
					s.spec.MaxCostNanodollars = new(int64(computeCap(outageJobBytes, looseCap)))
				}
				outage := &simulation.Outage{Target: target, Phase: phase, Duration: time.Hour}
				maxVMCount, emptyStepCount := 0, 0
				s.runOutage(outage, func(job *hopcopyv1.Job) {
					if s.Now.Sub(outage.Start) < 30*time.Minute || !job.State.IsActive() {
						return
					}
					s.Check(job.Wait != nil, "the status has no wait, and the reason %q", job.Reason)
					if maxVMCount = max(maxVMCount, len(s.Provider.Running)); len(s.Provider.Running) == 0 {
						emptyStepCount++
					}
				})
				hasWaited := !outage.IsOngoing()
				s.requireEnd(done)
				s.RunFor(5 * time.Second)
				t.Logf("the outage cost %v", outage.Cost)
				if !hasWaited { // The final check needs no source.
					require.Equal(t, simulation.InCheck, phase)
					return
				}
				assert.LessOrEqual(t, maxVMCount, 1)
				assert.Positive(t, emptyStepCount)
				assert.Less(t, outage.Cost, units.Money(s.spec.GetMaxCostNanodollars())/50)
				require.GreaterOrEqual(t, len(s.webhookEvents), 2)
				assert.Equal(t, "waiting", s.webhookEvents[0].Event)
				assert.NotEmpty(t, s.webhookEvents[0].WaitCause)
				if target != simulation.WorkStore || phase != simulation.InCheck { // That job has nothing left to do.
					assert.Contains(t, s.webhookEvents, webhookEvent{Event: "continued"})
				}
			})
		}
	}
}

func TestProbeIntervalsGrowUntilTheDefaultTimeout(t *testing.T) {
	s := newOutageScenario(t)
	s.spec.MaxCostNanodollars = new(int64(computeCap(outageJobBytes, looseCap)))
	var probeTimes []time.Time
	outage := &simulation.Outage{Target: simulation.SourceStore, Phase: simulation.InCopy, Duration: 7 * time.Hour}
	s.runOutage(outage, func(job *hopcopyv1.Job) {
		if next := job.Wait.GetNextProbeTime(); next != nil && !slices.Contains(probeTimes, next.AsTime()) {
			probeTimes = append(probeTimes, next.AsTime())
			assert.Equal(t, hopcopyv1.WaitCause_WAIT_CAUSE_STORE, job.Wait.Cause)
			assert.Equal(t, "source", job.Wait.Region)
			assert.Equal(t, 6*time.Hour, job.Wait.PauseTime.AsTime().Sub(job.Wait.StartTime.AsTime()))
			if len(probeTimes) == 5 {
				s.KillLeader(time.Second)
			}
		}
	})
	require.Equal(t, "no progress for 6h0m0s: injected store outage", s.requireEnd(paused).Reason)
	assert.InDelta(t, 6*3600, s.Now.Sub(outage.Start).Seconds(), 120)
	require.Greater(t, len(probeTimes), 10)
	for index := 2; index < len(probeTimes)-1; index++ { // The timeout shortens the last interval.
		previous, interval := probeTimes[index-1].Sub(probeTimes[index-2]), probeTimes[index].Sub(probeTimes[index-1])
		assert.Greater(t, interval, previous-5*time.Second)
	}
	assert.Greater(t, probeTimes[len(probeTimes)-2].Sub(probeTimes[len(probeTimes)-3]), 3*probeTimes[1].Sub(probeTimes[0]))
	assert.Equal(t, 1, s.CountEvents("still_waiting"), "a new leader continues the wait")
}

func TestStoreThatHasNeverAnsweredPausesTheJobQuickly(t *testing.T) {
	for _, target := range []simulation.OutageTarget{simulation.SourceStore, simulation.DestinationStore} {
		for _, capFactor := range []float64{bindingCap, looseCap} { // A loose cap serves the other destination first.
			t.Run(fmt.Sprint(target, capFactor), func(t *testing.T) {
				s := newOutageScenario(t)
				s.spec.MaxCostNanodollars = new(int64(computeCap(outageJobBytes, capFactor)))
				outage := &simulation.Outage{Target: target, Phase: simulation.AtSubmit, Duration: time.Hour}
				s.runOutage(outage, func(*hopcopyv1.Job) {})
				require.Contains(t, s.requireEnd(paused).Reason, "no progress for 3m")
			})
		}
	}
}

func TestOutageThatEndsJustBeforeTheTimeoutPausesNothing(t *testing.T) {
	s := newOutageScenario(t)
	s.spec.RetryForSeconds = new(3 * 3600.0)
	s.runOutage(&simulation.Outage{
		Target: simulation.DestinationStore, Phase: simulation.InCopy, Duration: 3*time.Hour - time.Minute,
	}, func(*hopcopyv1.Job) {})
	s.requireEnd(done)
}

func TestCommandsApplyToAJobThatHasReleasedItsVMs(t *testing.T) {
	for expected, command := range map[hopcopyv1.JobState]func(*scenario) error{
		paused:   func(s *scenario) error { return s.Machine.PauseJob(s.id) },
		canceled: func(s *scenario) error { return s.Machine.CancelJob(s.id) },
		done:     func(s *scenario) error { return s.Machine.ResumeJob(s.id, nil) },
	} {
		t.Run(expected.Name(), func(t *testing.T) {
			s := newOutageScenario(t)
			s.startJob(4 * slowBoot)
			s.data.OutageMask = 1
			s.RunUntil(func() bool {
				nextProbeTime := s.Jobs[s.id].Wait.GetNextProbeTime().AsTime()
				return len(s.Provider.Running) == 0 && nextProbeTime.Sub(s.Now) > 10*time.Second
			})
			s.data.OutageMask = 0
			require.NoError(t, command(s.scenario))
			s.RunFor(5 * time.Second)
			require.Equal(t, expected == paused, len(s.Provider.Running) == 0)
			require.Nil(t, s.requireEnd(expected).Wait)
		})
	}
}

func TestPauseWaitsForASlowDestinationButNotForItsRetries(t *testing.T) {
	for name, isFailing := range map[string]bool{"slow": false, "failing": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, mainJobBytes, 10)
			s.Conditions.InFlightTime = time.Hour // No chunk is acknowledged.
			s.Network.SourceQueueBytes = int64(units.TB)
			s.startJob(2 * time.Second)
			counters := s.Provider.ListRunning("east")[0].Counters
			require.NoError(t, s.Machine.PauseJob(s.id))
			for range 10 {
				counters.RequestCount++
				s.RunFor(time.Second / 2)
				if isFailing {
					counters.FailedRequestCount++
				}
				s.RunFor(time.Second / 2)
			}
			require.Equal(t, isFailing, s.Jobs[s.id].State == paused)
		})
	}
}
