package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ledger"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	region   = "east"
	bootTime = time.Minute
)

// fixture is a fleet in one region, and its owner.
type fixture struct {
	*Fleet
	scaler      *Scaler
	targetFleet TargetFleet
	ledger      *ledger.Ledger
	// calls holds the owner's calls about lost gateways, in order.
	calls []string
}

func (f *fixture) FenceGateway(g *Gateway)        { f.calls = append(f.calls, "fence "+g.ID) }
func (f *fixture) AbandonTasks(g *Gateway)        { f.calls = append(f.calls, "abandon "+g.ID) }
func (f *fixture) RecordLoss(*Gateway, string)    {}
func (f *fixture) RecordForfeit(bool)             {}
func (f *fixture) ForgetGateway(*Gateway)         {}
func (f *fixture) AddEvent(_, _ string, _ ...any) {}

// newFixture returns two active gateways, "0" and "1", in a region with room for quota.
func newFixture(quota int) *fixture {
	network := profiletest.Mesh{
		Names: []string{region}, Region: profile.Region{MaxVMs: quota, VMBootTime: bootTime},
	}.BuildProfile()
	f := &fixture{ledger: ledger.New(0, 0)}
	f.Fleet = New(network, policy.NewClock(time.Unix(1e9, 0)),
		new(policy.DeriveTimers(policy.TimeScales{Boot: bootTime})), f)
	f.scaler = NewScaler(f.Fleet)
	f.targetFleet = TargetFleet{
		Targets: map[string]int{region: 2}, CountAvailable: func(string) int { return quota }, IsCopying: true,
		IsAccountFull: func(string) bool { return false }, IsRelay: func(string) bool { return false },
	}
	f.runFor(time.Second)
	f.runFor(time.Second, f.Gateways()...)
	return f
}

// runFor starts the gateways that the scaler requests, while only reporters report.
func (f *fixture) runFor(duration time.Duration, reporters ...*Gateway) {
	const step = 250 * time.Millisecond
	for range duration / step {
		f.clock.SetTime(f.clock.Now().Add(step))
		for _, g := range reporters {
			g.Stream.Open(g, 1)
			g.ApplyReport(&wire.Report{})
		}
		ApplyTimeouts(f.Fleet)
		launchRequests := f.scaler.Reconcile(f.targetFleet)
		for range len(launchRequests.First) + len(launchRequests.Further) {
			account, _ := f.ledger.OpenAccount(profile.Region{}, f.clock.Now(), time.Hour, ledger.Allowances{})
			peer := &wire.Peer{Id: fmt.Sprint(len(f.Gateways())), Region: region}
			g := f.StartGateway(&wire.GatewayRecord{Peer: peer, Account: account.Record(), Counters: &wire.Report{}}, account,
				&wire.Launch{}, 0)
			f.Provider.TakeCalls(0)
			f.Provider.ApplyStartResult(g, nil, false)
		}
	}
}

func (f *fixture) listStates() (states []State) {
	for _, g := range f.Gateways() {
		states = append(states, g.State())
	}
	return states
}

func TestSuspectThatReturnsMakesItsReplacementNeedless(t *testing.T) {
	f := newFixture(3)
	gateways := f.Gateways()
	f.runFor(3*time.Second, gateways[0])
	assert.Equal(t, []State{Active, Suspected}, f.listStates())
	f.runFor(20*time.Second, gateways[0])
	assert.Equal(t, []State{Active, Suspected, Booting}, f.listStates())
	f.runFor(time.Second, gateways...)
	assert.Equal(t, []State{Active, Active, Releasing}, f.listStates())
}

func TestSuspectIsFencedBeforeItsTasksMoveOnceItsQuotaIsNeeded(t *testing.T) {
	f := newFixture(2)
	f.runFor(f.timers.QuotaRelease-time.Second, f.Gateways()[0])
	assert.Empty(t, f.calls)
	f.runFor(2*time.Second, f.Gateways()[0])
	assert.Equal(t, []string{"fence 1", "abandon 1"}, f.calls)
}

func TestNobodyIsSuspectedIfAllAreSilent(t *testing.T) {
	f := newFixture(3)
	f.runFor(30 * time.Second)
	f.runFor(time.Second, f.Gateways()[0])
	assert.Equal(t, []State{Active, Active}, f.listStates())
}

func TestListingProvesDeathOnlyForASilentGateway(t *testing.T) {
	f := newFixture(2)
	reporter := f.Gateways()[0]
	for range 4 {
		f.Provider.ApplyListing(f.clock.Now(), map[string]bool{"another job's": true})
		f.runFor(time.Second, reporter)
	}
	assert.Equal(t, []State{Active, Releasing}, f.listStates())
}

func TestLostGatewayOccupiesAProvidersQuotaButNoPoolHost(t *testing.T) {
	for usesHostPool, expectedStates := range map[bool][]State{
		false: {Active, Releasing}, true: {Active, Releasing, Booting},
	} {
		f := newFixture(2)
		f.UsesHostPool = usesHostPool
		for range 4 {
			f.Provider.ApplyListing(f.clock.Now(), map[string]bool{"0": true})
			f.runFor(time.Second, f.Gateways()[0])
		}
		assert.Equal(t, expectedStates, f.listStates(), "UsesHostPool = %t", usesHostPool)
	}
}

func TestOverdueVMGetsACompetitorAndMayStillWin(t *testing.T) {
	f := newFixture(4)
	gateways := f.Gateways()
	f.targetFleet.Targets = map[string]int{region: 3}
	f.runFor(policy.ComputeBootTimeout(bootTime)+time.Second, gateways...)
	assert.Equal(t, []State{Active, Active, Overdue, Booting}, f.listStates())
	f.runFor(time.Second, f.Gateways()[:3]...)
	assert.Equal(t, []State{Active, Active, Active, Releasing}, f.listStates())
}

func TestSurplusIsKeptWhileRoutesUseIt(t *testing.T) {
	f := newFixture(2)
	f.targetFleet.Targets = map[string]int{region: 1}
	f.targetFleet.InUse = map[string]int{region: 2}
	f.runFor(10*time.Second, f.Gateways()...)
	assert.Equal(t, []State{Active, Active}, f.listStates())
	f.targetFleet.InUse = nil
	f.runFor(surplusDelay+500*time.Millisecond, f.Gateways()...)
	assert.Equal(t, []State{Active, Draining}, f.listStates())
}

func TestSilenceIsWaitedOutForLongerOnlyAfterSeveralLateReports(t *testing.T) {
	for lateReportCount, isGivenUp := range map[int]bool{1: true, 8: false} {
		f := newFixture(2)
		gateways := f.Gateways()
		for range lateReportCount {
			f.runFor(policy.ResponsiveInterval+time.Second/2, gateways[0])
			f.runFor(time.Second, gateways...)
		}
		f.runFor(f.timers.QuotaRelease+time.Second, gateways[0])
		assert.Equal(t, isGivenUp, gateways[1].State() == Releasing, "lateReportCount = %d", lateReportCount)
		f.runFor(f.timers.OverloadGrace, gateways[0])
		assert.Equal(t, Releasing, gateways[1].State())
	}
}
