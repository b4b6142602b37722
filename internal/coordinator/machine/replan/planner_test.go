package replan

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/estimator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var directLink = profile.LinkKey{Src: "source", Dst: "east"}

// fixture plans 10 TB. The direct link carries 8 Gbps at $0.05/GB, and a relay adds up to 32 Gbps at $0.10/GB.
type fixture struct {
	*Planner
	t        *testing.T
	links    *estimator.Estimator
	snapshot Snapshot
	job      Job
}

func newFixture(t *testing.T, maxCost units.Money) *fixture {
	return newFixtureForSpec(t, &hopcopyv1.JobSpec{MaxCostNanodollars: new(int64(maxCost))})
}

func newFixtureForSpec(t *testing.T, spec *hopcopyv1.JobSpec) *fixture {
	network := profiletest.Mesh{
		Names:  []string{"source", "relay", "east"},
		Region: profile.Region{MaxVMs: 4, VMEgress: 10, VMIngress: 10, VMPrice: 1, VMBootTime: time.Minute},
		Link:   profile.Link{RatePerVM: 10, Price: 0.05},
		EditLink: func(link *profile.Link) {
			if link.LinkKey == directLink {
				link.RatePerVM = 2
			}
		},
	}.BuildProfile()
	spec.SetRegions("source", "east")
	work := Work{
		Demands:          []*wire.Demand{{DestinationMask: 1, Payload: &wire.Volume{Bytes: int64(10 * units.TB)}}},
		CompressionRatio: 1,
	}
	limits := map[string]int{"source": 4, "relay": 4, "east": 4}
	f := &fixture{
		Planner: NewPlanner("job", Prices{}), t: t, links: estimator.New(network, spec.ListLocationRegions()),
		job: Job{
			Quote: quote.Request{Profile: network, Spec: spec}, Expected: work, Optimistic: work, ExclusiveVMLimits: limits,
		},
		snapshot: Snapshot{
			Now: time.Unix(1e9, 0), VMs: VMs{Limits: limits},
			Timers: policy.DeriveTimers(policy.TimeScales{Boot: time.Minute, Remaining: time.Hour}),
		},
	}
	f.advanceTime(0)
	f.applyRequest(f.RequestAdmission(f.snapshot, f.describeJob))
	f.job.Quote.IsAdmitted = true
	f.snapshot.VMs.Working = maps.Clone(f.Target().requiredVMs)
	f.snapshot.VMs.Serving = f.Target().requiredVMs
	return f
}

func (f *fixture) describeJob() Job { return f.job }

func (f *fixture) advanceTime(duration time.Duration) {
	f.snapshot.Now = f.snapshot.Now.Add(duration)
	f.snapshot.Estimates = estimator.BuildEstimates(f.links, f.snapshot.Now, f.snapshot.Timers.FleetChangeDelay)
}

func (f *fixture) applyRequest(request *Request) {
	require.NotNil(f.t, request)
	result := request.Solve()
	require.NoError(f.t, result.Err)
	f.Apply(result)
}

func (f *fixture) cutDirectLink() {
	cut := &wire.LinkEstimate{Link: &hopcopyv1.Link{Src: directLink.Src, Dst: directLink.Dst}}
	estimator.ImportLinks(f.links, []*wire.LinkEstimate{cut}, f.snapshot.Now, f.snapshot.Now)
	f.advanceTime(time.Second)
	f.Explain("cut")
}

func TestNothingIsSolvedBeforeThePeriodEnds(t *testing.T) {
	f := newFixture(t, 800*units.Dollar)
	for _, factor := range []time.Duration{1, 1, 2, 4} {
		f.advanceTime(factor*firstFleetPeriod - time.Second)
		assert.Nil(t, f.RequestIfDue(f.snapshot, f.describeJob))
		f.advanceTime(time.Second)
		request := f.RequestIfDue(f.snapshot, f.describeJob)
		f.applyRequest(request)
		assert.Equal(t, scopeFleet, request.scope)
	}
	f.advanceTime(f.snapshot.Timers.RatePeriod - time.Second)
	assert.Nil(t, f.RequestIfDue(f.snapshot, f.describeJob))
	f.advanceTime(time.Second)
	assert.Equal(t, scopeRates, f.RequestIfDue(f.snapshot, f.describeJob).scope)
}

func TestRoutesAboveTheMeanPriceStayInUseDuringAFault(t *testing.T) {
	f := newFixture(t, 800*units.Dollar)
	target := f.Target()
	relayedRate := target.WireRate - f.Plan().LinkRates[directLink]
	f.cutDirectLink()
	f.applyRequest(f.RequestIfDue(f.snapshot, f.describeJob))
	assert.Same(t, target, f.Target())
	assert.GreaterOrEqual(t, units.Gbps(f.Plan().Message.ThroughputGbps), relayedRate)
}

func TestJobWaitsWithFewVMsForALinkThatItCannotAffordToAvoid(t *testing.T) {
	f := newFixture(t, 550*units.Dollar)
	f.cutDirectLink()
	f.advanceTime(f.snapshot.Timers.FleetChangeDelay)
	f.applyRequest(f.RequestIfDue(f.snapshot, f.describeJob))
	assert.NotEmpty(t, f.Target().WaitCause)
	assert.Equal(t, 1, f.Target().VMs["source"])
}

func TestJobIsRefusedOnlyIfItDoesNotFitAtTheBestRatesSeen(t *testing.T) {
	f := newFixture(t, 550*units.Dollar)
	f.job.Quote.Spent = 60 * units.Dollar
	f.Invalidate("")
	result := f.RequestIfDue(f.snapshot, f.describeJob).Solve()
	require.ErrorAs(t, result.Err, new(*quote.RefusalError))
	assert.False(t, IsUnreachable(result.Err))
}

func TestDearRouteGetsOnlyItsShareOfTheHeadroom(t *testing.T) {
	f := newFixture(t, 800*units.Dollar)
	probe := f.snapshot.Estimates.GetLinkProbe(directLink)
	shared := &hopcopyv1.Link{Src: directLink.Src, Dst: directLink.Dst, UsdPerGb: 0.1}
	onward := &hopcopyv1.Link{Src: directLink.Dst, Dst: directLink.Src, UsdPerGb: 0.2}
	cheap := &hopcopyv1.Route{Gbps: 0.99 * float64(probe.Rate), Links: []*hopcopyv1.Link{shared}}
	dear := &hopcopyv1.Route{Gbps: 0.01 * float64(probe.Rate), Links: []*hopcopyv1.Link{shared, onward}}
	addHeadroom(&Plan{
		Message: &hopcopyv1.Plan{
			Routes: []*hopcopyv1.Route{cheap, dear}, Vms: map[string]int32{directLink.Src: 1, directLink.Dst: 1},
		},
		LinkRates: map[profile.LinkKey]units.Gbps{directLink: probe.Rate},
	}, f.snapshot.Estimates, false)
	assert.InEpsilon(t, probe.Headroom*float64(probe.Rate), cheap.MaxGbps-cheap.Gbps, 1e-9)
	assert.InEpsilon(t, probe.Headroom*dear.Gbps, dear.MaxGbps-dear.Gbps, 1e-9)
}
