package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const linkPrice = 0.1

var (
	directLinks = []*hopcopyv1.Link{{Src: "source", Dst: "destination"}}
	relayLinks  = []*hopcopyv1.Link{{Src: "source", Dst: "relay"}, {Src: "relay", Dst: "destination"}}
)

// dataPath is three gateways with fixed directives and no leader. Links carry 8 Gbps, and VMs send 12 Gbps.
type dataPath struct {
	*Simulator
	data                       *Dataset
	source, relay, destination *Gateway
}

func newDataPath(t *testing.T, conditions Conditions, routes ...*hopcopyv1.Route) *dataPath {
	topology := &wire.Topology{SourceRegion: "source", DestinationRegions: []string{"destination"}, Routes: routes}
	names := []string{"source", "relay", "destination"}
	for _, src := range names {
		topology.Peers = append(topology.Peers, &wire.Peer{Id: src, Region: src})
		topology.Links = append(topology.Links, &wire.OutgoingLink{Region: src})
	}
	conditions.Step = 100 * time.Millisecond
	config := machine.Config{Profile: profiletest.Mesh{
		Names:  names,
		Region: profile.Region{MaxVMs: 1, VMEgress: 12, VMIngress: 16},
		Link:   profile.Link{RatePerVM: 8, Price: linkPrice},
	}.BuildProfile()}
	s := New(config, conditions, 1, func(err error) { t.Fatal(err) })
	s.Machine = nil
	data, spec := s.AddDataset("source", "destination")
	data.AddObject(100*units.TB, 1, 1)
	data.listSegment("job", 0)
	deadline := s.Now.Add(24 * time.Hour).UnixNano()
	for index, name := range names {
		require.NoError(t,
			s.Provider.startVM(&wire.Launch{GatewayId: name, Region: name, LeaseDeadlineUnixNanos: deadline}))
		s.Provider.Running[index].Assignment = &wire.Assignment{Spec: spec}
	}
	gateways := s.Provider.Running
	grant := &wire.Grant{Sequence: 1, Limit: int64(1e5 * units.Dollar)}
	for _, g := range gateways {
		g.applyDirective(&wire.Directive{LeaseDeadlineUnixNanos: deadline, Topology: topology, Grant: grant})
	}
	return &dataPath{s, data, gateways[0], gateways[1], gateways[2]}
}

// measureGbps assigns the dataset's segment, unless it is assigned, and returns the payload rate during duration.
func (p *dataPath) measureGbps(duration time.Duration) float64 {
	p.source.acceptTask(&wire.Task{Id: 1, Kind: &wire.Task_Segment{Segment: &wire.SegmentTask{}}})
	sentBytes := p.data.SentBytes
	p.RunFor(duration)
	return float64(units.ComputeRate(units.Bytes(p.data.SentBytes-sentBytes), duration))
}

func TestSpareCapacityGoesToTheCheaperRouteFirst(t *testing.T) {
	p := newDataPath(t, Conditions{},
		&hopcopyv1.Route{Links: relayLinks, Gbps: 1, MaxGbps: 8}, &hopcopyv1.Route{Links: directLinks, MaxGbps: 7})
	assert.InEpsilon(t, 12, p.measureGbps(8*time.Second), 1e-6)
	assert.InEpsilon(t, 7e9, p.source.GetLink("destination").DeliveredBytes, 1e-6)
	assert.InEpsilon(t, 12e9, p.destination.Counters.ReceivedBytes, 1e-6)
}

func TestHeadersUseCapacityAndAreBilled(t *testing.T) {
	p := newDataPath(t, Conditions{ComputeHeaderOverhead: 0.25}, &hopcopyv1.Route{Links: relayLinks, Gbps: 8})
	assert.InEpsilon(t, 6.4, p.measureGbps(10*time.Second), 1e-6)
	assert.InEpsilon(t, 2*10*linkPrice, p.Provider.ComputeInvoice("").Total().USD(), 1e-6)
	assert.InEpsilon(t, 2e9, p.relay.GetLink("destination").HeaderBytes, 1e-6)
}

func TestOnlyTheSlowHopIsNetworkLimited(t *testing.T) {
	p := newDataPath(t, Conditions{}, &hopcopyv1.Route{Links: relayLinks, Gbps: 6})
	p.Network.LinkFactors[profile.LinkKey{Src: "relay", Dst: "destination"}] = 0.5
	assert.InEpsilon(t, 4, p.measureGbps(time.Second), 1e-6)
	assert.EqualValues(t, time.Second, p.relay.GetLink("destination").NetworkLimitedNanos)
	assert.Zero(t, p.source.GetLink("relay").NetworkLimitedNanos)
	assert.EqualValues(t, time.Second, p.source.Counters.WaitTimes.CreditNanos)
}

func TestSpentGrantOfARelayBlocksItsRoute(t *testing.T) {
	p := newDataPath(t, Conditions{}, &hopcopyv1.Route{Links: relayLinks, Gbps: 8})
	p.relay.Counters.Grant.Limit = int64(units.Dollar / 4)
	assert.InEpsilon(t, 2, p.measureGbps(10*time.Second), 1e-3)
	assert.LessOrEqual(t, p.relay.Counters.Spent, p.relay.Counters.Grant.Limit)
	assert.Positive(t, p.relay.Counters.Blocked)
	assert.Greater(t, p.relay.Counters.WaitTimes.MoneyNanos, int64(7*time.Second))
}

func TestFaultsCostOneHopOfTheTrafficInFlight(t *testing.T) {
	for name, injectFault := range map[string]func(*dataPath){
		"death":  func(p *dataPath) { p.relay.Terminate() },
		"freeze": func(p *dataPath) { p.relay.Freeze(time.Minute) },
		"cut":    func(p *dataPath) { p.Network.LinkFactors[profile.LinkKey{Src: "source", Dst: "relay"}] = 0 },
	} {
		p := newDataPath(t, Conditions{InFlightTime: 2 * time.Second, DetectionTime: 3 * time.Second},
			&hopcopyv1.Route{Links: relayLinks, Gbps: 4}, &hopcopyv1.Route{Links: directLinks, Gbps: 4})
		p.measureGbps(5 * time.Second)
		injectFault(p)
		assert.InDelta(t, 0, p.measureGbps(2*time.Second), 1e-6, name)
		assert.False(t, p.source.GetLink("relay").Unreachable, name)
		assert.InEpsilon(t, 4, p.measureGbps(2*time.Second), 1e-6, name)
		assert.True(t, p.source.GetLink("relay").Unreachable, name)
		assert.InEpsilon(t, linkPrice, p.Provider.ComputeInvoice("").Resends.USD(), 1e-6, name)
	}
}

func TestStoreLimitsHoldBackTheSource(t *testing.T) {
	for name, test := range map[string]struct {
		limit        scenario.Store
		expectedGbps float64
	}{
		"bandwidth": {scenario.Store{Bandwidth: 3}, 3},
		"requests":  {scenario.Store{RequestsPerSecond: 50}, 50 * 8 * scenario.PartSize.Gigabytes()},
	} {
		p := newDataPath(t, Conditions{}, &hopcopyv1.Route{Links: directLinks, Gbps: 7})
		p.data.SetStoreLimits([]scenario.Store{{}, test.limit})
		p.measureGbps(10 * time.Second)
		assert.InEpsilon(t, test.expectedGbps, p.measureGbps(10*time.Second), 0.01, name)
		assert.Greater(t, p.destination.Counters.WaitTimes.StoreNanos, int64(10*time.Second), name)
		assert.Zero(t, p.source.GetLink("destination").NetworkLimitedNanos, name)
	}
}

func TestOnlyABusyKeyRangeSplitsAtItsMedian(t *testing.T) {
	for requestsPerSecond, expectedCount := range map[float64]int{75: 1, 90: 2} {
		data := &Dataset{}
		data.SetStoreLimits([]scenario.Store{{RequestsPerSecond: 100}})
		bucket := data.stores[0]
		for second := range uint64(scenario.SplitTime / time.Second) {
			segmentTask := &wire.Task{Kind: &wire.Task_Segment{Segment: &wire.SegmentTask{Index: second}}}
			bucket.serveRequests(0, []*Task{{Task: segmentTask, pendingRequests: []float64{requestsPerSecond}}}, time.Second)
		}
		require.Len(t, bucket.ranges, expectedCount)
		assert.EqualValues(t, 600*(expectedCount-1), bucket.findRange(1000).firstIndex)
	}
}

func TestWorkloadHasTheSizeAndKeysOfTheMainJob(t *testing.T) {
	p := newDataPath(t, Conditions{})
	data, _ := p.AddDataset("source", "destination")
	data.addWorkload(100*units.TB, scenario.KeysPerGB, Absent, p.Random)
	var size int64
	for _, object := range data.Objects {
		size += object.Size
	}
	assert.InEpsilon(t, 1e14, size, 1e-9)
	assert.EqualValues(t, 90_000_000, data.countKeys())
}
