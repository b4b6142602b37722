package allocation

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var regions = []string{"a", "b", "c"}

// A shape is what a job asks for. It learns of its relay, without which it cannot finish, only once it runs.
type shape struct {
	endpoints []string
	relay     string
	// targetCount applies to each endpoint.
	targetCount int
}

var shapes = []shape{
	{endpoints: []string{"a"}, targetCount: 2},
	{endpoints: []string{"a", "b"}, targetCount: 1},
	{endpoints: []string{"b", "c"}, targetCount: 2},
	{endpoints: []string{"a"}, relay: "b", targetCount: 1},
	{endpoints: []string{"b"}, relay: "a", targetCount: 1},
}

var kinds = []Traits{
	{CanRestart: true},
	{},
	{Priority: PriorityFloor, HasFloor: true, KeepsTargets: true, CanRestart: true},
	{Priority: PriorityHigh, CanRestart: true},
	{Priority: PriorityCleanup},
}

func buildQuotas(a, b, c, providerMaxVMs int) Quotas {
	quotas := Quotas{}
	for index, maxVMs := range []int{a, b, c} {
		quotas[regions[index]] = Quota{MaxVMs: maxVMs, Provider: "cloud", ProviderMaxVMs: providerMaxVMs}
	}
	return quotas
}

type modelJob struct {
	Traits
	shape
	held map[string]int
}

func (j *modelJob) lacksRegion() bool {
	return j.relay != "" && j.held[j.relay] == 0 ||
		slices.ContainsFunc(j.endpoints, func(region string) bool { return j.held[region] == 0 })
}

func (j *modelJob) describeDemand() *Demand {
	demand := &Demand{Traits: j.Traits, Endpoints: j.endpoints, Targets: map[string]int{}, Held: j.held}
	for _, region := range j.endpoints {
		demand.Targets[region] = j.targetCount
	}
	if j.relay != "" && len(j.held) > 0 {
		demand.Targets[j.relay] = 1
	}
	demand.CanPreempt = true
	demand.IsStalled = len(j.held) > 0 && j.lacksRegion()
	return demand
}

// A model is a cluster whose jobs obey their allocations at once.
type model struct {
	t      *testing.T
	quotas Quotas
	jobs   []*modelJob
}

func (m *model) check(condition bool, message string) {
	if !condition {
		for _, j := range m.jobs {
			m.t.Logf("%+v", *j)
		}
		m.t.Fatalf("%s, under the quotas %v", message, m.quotas)
	}
}

func (m *model) fitsQuotas(fleets ...map[string]int) bool {
	total := 0
	for region, quota := range m.quotas {
		count := 0
		for _, fleet := range fleets {
			count += fleet[region]
		}
		total += count
		if count > quota.MaxVMs || quota.ProviderMaxVMs > 0 && total > quota.ProviderMaxVMs {
			return false
		}
	}
	return true
}

func buildFleet(regions ...string) map[string]int {
	fleet := map[string]int{}
	for _, region := range regions {
		fleet[region] = 1
	}
	return fleet
}

// chooseFleet returns what a job holds after it has released its excess, and rented all that is available.
func chooseFleet(demand *Demand, granted *Allocation) map[string]int {
	fleet := map[string]int{}
	accountLimit, hasQuota := granted.CountAccountLimit("a")
	startCount, _ := granted.CountAccountStarts("a")
	order := slices.Concat(demand.Endpoints, regions)
	for count := 1; count <= 2; count++ {
		for _, region := range order {
			isHeld := count <= demand.Held[region]
			if fleet[region] == count-1 && count <= min(demand.Targets[region], granted.CountAvailable(region)) &&
				(!hasQuota || accountLimit > 0 && (isHeld || startCount > 0)) {
				fleet[region]++
				accountLimit--
				if !isHeld {
					startCount--
				}
			}
		}
	}
	return fleet
}

// step applies one allocation, and reports whether that changed anything.
func (m *model) step() (isChanged bool) {
	var demands []*Demand
	for _, j := range m.jobs {
		demands = append(demands, j.describeDemand())
	}
	allocations := AllocateVMs(m.quotas, demands)
	var peaks []map[string]int
	for index, j := range m.jobs {
		var fleet map[string]int
		switch granted := allocations[index]; granted.Status {
		case StatusGranted:
			fleet = chooseFleet(demands[index], granted)
			for _, region := range j.endpoints {
				m.check(fleet[region] > 0, "a granted job lacks a part of its minimum fleet")
			}
		case StatusPreempted:
			preemptor := m.jobs[slices.IndexFunc(m.jobs, func(j *modelJob) bool { return j.ID == granted.PreemptorID })]
			m.check(j.CanRestart, "a job that cannot restart is preempted")
			m.check(demands[index].IsStalled || !j.HasFloor && j.Priority < preemptor.Priority,
				"a working job is preempted despite its priority or floor")
		case StatusQueued, StatusInfeasible:
			m.check(len(j.held) == 0, "a queued job holds a VM")
		default:
			m.check(false, fmt.Sprint("unexpected status ", granted.Status))
		}
		// In the worst case, all starts precede all stops.
		peak := maps.Collect(maps.All(j.held))
		for region, count := range fleet {
			peak[region] = max(peak[region], count)
		}
		peaks = append(peaks, peak)
		isChanged = isChanged || !maps.Equal(fleet, j.held)
		j.held = fleet
	}
	m.check(m.fitsQuotas(peaks...), "the jobs exceed a quota")
	return isChanged
}

func (m *model) settle() {
	for stepCount := 0; m.step(); stepCount++ {
		m.check(stepCount < 12, "the allocations oscillate")
	}
}

// checkPriority fails if the first job of the highest priority waits, although it may preempt the jobs in its way.
func (m *model) checkPriority() {
	first := slices.MaxFunc(m.jobs, func(a, b *modelJob) int { return int(a.Priority - b.Priority) })
	if first.Priority < PriorityHigh || len(first.held) > 0 {
		return
	}
	fleets := []map[string]int{buildFleet(first.endpoints...)}
	for _, j := range m.jobs {
		switch {
		case j.KeepsTargets && first.Priority == PriorityHigh:
			fleets = append(fleets, j.describeDemand().Targets)
		case len(j.held) > 0 && (!j.CanRestart || j.Priority == PriorityHigh) && j.relay != "" && first.Priority == PriorityHigh:
			fleets = append(fleets, buildFleet(j.endpoints[0], j.relay))
		case len(j.held) > 0 && (j.HasFloor || !j.CanRestart || j.Priority == first.Priority):
			fleets = append(fleets, buildFleet(j.endpoints...))
		}
	}
	m.check(!m.fitsQuotas(fleets...), "a job waits for jobs that it may preempt")
}

// finishJobs ends one working job at a time. It fails if none works, unless no restart could help.
func (m *model) finishJobs() {
	for len(m.jobs) > 0 {
		m.settle()
		m.checkPriority()
		index := slices.IndexFunc(m.jobs, func(j *modelJob) bool { return !j.lacksRegion() })
		if index < 0 {
			stuck := slices.DeleteFunc(slices.Clone(m.jobs), func(j *modelJob) bool { return len(j.held) == 0 || j.CanRestart })
			m.check(len(stuck) >= 2, "the jobs are deadlocked")
			return
		}
		m.jobs = slices.Delete(m.jobs, index, index+1)
	}
}

func TestAllSetsOfThreeJobsFinishWithinTheQuotasAndByPriority(t *testing.T) {
	variantCount := len(kinds) * len(shapes)
	for _, quotas := range []Quotas{buildQuotas(1, 1, 1, 0), buildQuotas(2, 2, 1, 0), buildQuotas(2, 2, 2, 3)} {
		t.Run(fmt.Sprint(quotas["a"]), func(t *testing.T) {
			t.Parallel()
			for code := range variantCount * variantCount * variantCount {
				m := &model{t: t, quotas: quotas}
				// The first two jobs arrive together, so that both hold their endpoints before they need a relay.
				for index, remainder := 0, code; index < 3; index, remainder = index+1, remainder/variantCount {
					variant := remainder % variantCount
					j := &modelJob{Traits: kinds[variant%len(kinds)], shape: shapes[variant/len(kinds)]}
					j.ID = fmt.Sprint(index)
					if j.Priority == PriorityCleanup {
						j.relay, j.targetCount = "", 1
					}
					if index == 2 {
						m.settle()
					}
					m.jobs = append(m.jobs, j)
				}
				m.finishJobs()
			}
		})
	}
}

// Each job that ends is replaced by a new one of the same region, and every order of ends is tried.
func TestJobOfTwoRegionsIsNotStarvedByJobsOfOne(t *testing.T) {
	newJob := func(endpoints ...string) *modelJob {
		return &modelJob{shape: shape{endpoints: endpoints, targetCount: 1}}
	}
	for _, quotas := range []Quotas{buildQuotas(1, 1, 0, 0), buildQuotas(2, 2, 0, 0), buildQuotas(2, 2, 0, 3)} {
		// explore ends each running job in turn. A job may end only if it is among the oldest, as each job ends in time.
		var explore func(jobs []*modelJob, endCount int)
		explore = func(jobs []*modelJob, endCount int) {
			m := &model{t: t, quotas: quotas}
			for _, j := range jobs {
				m.jobs = append(m.jobs, new(*j))
			}
			m.settle()
			index := slices.IndexFunc(m.jobs, func(j *modelJob) bool { return len(j.endpoints) == 2 })
			if len(m.jobs[index].held) > 0 {
				return
			}
			m.check(endCount < 12, "the job of two regions is starved")
			for other, j := range m.jobs {
				// Later jobs may overtake for a while, but the earlier ones end too.
				if len(j.held) > 0 && (endCount < 4 || other < index || index == 0 && other <= 2) {
					explore(append(slices.Delete(slices.Clone(m.jobs), other, other+1), newJob(j.endpoints...)), endCount+1)
				}
			}
		}
		explore([]*modelJob{newJob("a"), newJob("a"), newJob("a", "b"), newJob("b"), newJob("b"), newJob("b")}, 0)
	}
}

func TestQueuedJobKeepsNoVMIdleWhileItWaitsForAnEarlierJob(t *testing.T) {
	allocations := AllocateVMs(buildQuotas(1, 1, 1, 0), []*Demand{
		{Endpoints: []string{"a"}, Targets: buildFleet("a"), Held: buildFleet("a")},
		{Endpoints: []string{"a", "b"}, Targets: buildFleet("a", "b")},
		{Endpoints: []string{"b"}, Targets: buildFleet("b")},
	})
	require.Equal(t, Verdict{Status: StatusQueued, ShortRegion: "a"}, allocations[1].Verdict)
	require.Equal(t, StatusGranted, allocations[2].Status)
}

func TestSurplusGoesToHighPriorityAndThenEvenly(t *testing.T) {
	buildDemand := func(priority Priority, target int) *Demand {
		return &Demand{
			Traits: Traits{Priority: priority}, Endpoints: []string{"a"}, Targets: map[string]int{"a": target},
			Held: buildFleet("a"),
		}
	}
	var limits []int
	for _, granted := range AllocateVMs(buildQuotas(12, 0, 0, 0), []*Demand{
		buildDemand(PriorityOrdinary, 9), buildDemand(PriorityOrdinary, 1), buildDemand(PriorityHigh, 4),
		buildDemand(PriorityOrdinary, 9),
	}) {
		limits = append(limits, granted.CountLimit("a"))
	}
	require.Equal(t, []int{4, 3, 9, 3}, limits)
}

func TestOnlyAJobThatIsNotLongEndsATimeSlice(t *testing.T) {
	for isLong, expected := range map[bool]Status{false: StatusTimeSliced, true: StatusGranted} {
		fleet := buildFleet("a")
		allocations := AllocateVMs(buildQuotas(2, 0, 0, 0), []*Demand{
			{Traits: Traits{CanRestart: true, HasUsedTimeSlice: true}, Endpoints: []string{"a"}, Targets: fleet, Held: fleet},
			{Traits: Traits{CanRestart: true}, Endpoints: []string{"a"}, Targets: fleet, Held: fleet},
			{Traits: Traits{CanPreempt: true, IsLong: isLong}, Endpoints: []string{"a"}, Targets: fleet},
		})
		require.Equal(t, expected, allocations[0].Status)
		require.Equal(t, StatusGranted, allocations[1].Status)
		require.Equal(t, StatusQueued, allocations[2].Status, "the VM has not stopped yet")
	}
}

func TestStalledJobWithoutAnEndpointReturnsToTheQueue(t *testing.T) {
	allocations := AllocateVMs(buildQuotas(1, 1, 0, 0), []*Demand{
		{
			Traits: Traits{CanRestart: true, IsStalled: true}, Endpoints: []string{"a", "b"}, Targets: buildFleet("a", "b"),
			Held: buildFleet("a"),
		},
		{Endpoints: []string{"b"}, Targets: buildFleet("b"), Held: buildFleet("b")},
	})
	require.Equal(t, Verdict{Status: StatusBlocked, ShortRegion: "b"}, allocations[0].Verdict)
}

func TestLimitDependsOnThePrioritiesOfBothJobs(t *testing.T) {
	ordinary, high := Traits{}, Traits{Priority: PriorityHigh}
	floor := Traits{Priority: PriorityFloor, HasFloor: true, KeepsTargets: true}
	for _, test := range []struct {
		traits, otherTraits Traits
		expectedCount       int
	}{{ordinary, ordinary, 4}, {ordinary, floor, 2}, {ordinary, high, 2}, {high, ordinary, 7}, {high, floor, 2}} {
		for _, held := range []map[string]int{nil, buildFleet("a")} {
			granted := AllocateVMs(buildQuotas(8, 8, 0, 0), []*Demand{
				{Traits: test.otherTraits, Endpoints: []string{"a"}, Targets: map[string]int{"a": 6}, Held: buildFleet("a")},
				{Traits: test.traits, Endpoints: []string{"a"}, Targets: buildFleet("a"), Held: held},
			})[1]
			require.Equal(t, test.expectedCount, granted.CountLimit("a"), "%+v, holding %v", test, held)
			require.Equal(t, 8, granted.CountLimit("b"))
		}
	}
}

func TestNoJobPlansARelayOnTheLastVMOfAnotherJobsEndpoint(t *testing.T) {
	for quota, expectedCount := range map[int]int{1: 0, 2: 1} {
		for _, priority := range []Priority{PriorityOrdinary, PriorityHigh} {
			allocations := AllocateVMs(buildQuotas(1, quota, 0, 0), []*Demand{
				{Traits: Traits{Priority: priority}, Endpoints: []string{"a"}, Targets: buildFleet("a"), Held: buildFleet("a")},
				{Endpoints: []string{"b"}, Targets: buildFleet("b"), Held: buildFleet("b")},
			})
			require.Equal(t, expectedCount, allocations[0].CountLimit("b"), "quota %d, priority %d", quota, priority)
		}
	}
}

func TestProviderQuotaCoversAllOfItsRegionsAndNoOther(t *testing.T) {
	quotas := buildQuotas(2, 2, 2, 2)
	quotas["c"] = Quota{MaxVMs: 2, Provider: "other", ProviderMaxVMs: 2}
	allocations := AllocateVMs(quotas, []*Demand{
		{Endpoints: []string{"a"}, Targets: buildFleet("a"), Held: buildFleet("a")},
		{Endpoints: []string{"a", "b"}, Targets: buildFleet("a", "b")},
		{Endpoints: []string{"c"}, Targets: buildFleet("c")},
	})
	require.Equal(t, StatusQueued, allocations[1].Status)
	require.Equal(t, StatusGranted, allocations[2].Status)
	for region, expectedCount := range map[string]int{"a": 1, "b": 1, "c": 2} {
		count, hasQuota := allocations[2].CountAccountLimit(region)
		require.True(t, hasQuota)
		require.Equal(t, expectedCount, count, region)
	}
}
