package pool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func joinHost(t *testing.T, p *Pool, state *wire.HostState) *member {
	m := &member{region: testRegion, commands: make(chan *wire.HostCommand, 1), isConnected: true}
	p.applyChange(func() { require.NoError(t, p.addMember(m, state, "192.0.2.9:5000")) })
	return m
}

// newPoolWithSpareHost returns a region with max_vms = 1, an idle host, and a host whose lease ends in a minute.
func newPoolWithSpareHost(t *testing.T) (p *Pool, busy *member) {
	p = New(profiletest.Mesh{Names: []string{testRegion}, Region: profile.Region{MaxVMs: 1}}.BuildProfile(), discardLogger)
	joinHost(t, p, &wire.HostState{Id: "spare", Address: "192.0.2.2:7401"})
	return p, joinHost(t, p, &wire.HostState{
		Id: "busy", Address: "192.0.2.1:7401", GatewayId: "gw-1", Running: true,
		LeaseDeadlineUnixNanos: time.Now().Add(time.Minute).UnixNano(),
	})
}

func TestGatewayOfALostHostHoldsTheQuotaUntilItsLeaseEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, busy := newPoolWithSpareHost(t)
		require.NoError(t, p.ExtendLease(t.Context(), "gw-1", time.Now().Add(time.Hour)))
		p.applyChange(func() { p.expireMember(busy) })
		time.Sleep(time.Hour - time.Nanosecond)
		require.Zero(t, p.CountVMs()[testRegion])
		require.ErrorIs(t, p.StartGateway(t.Context(), buildLaunch("gw-2")), provision.ErrNoCapacity)
		time.Sleep(time.Nanosecond)
		require.Equal(t, 1, p.CountVMs()[testRegion])
	})
}

func TestRestartedHostFreesTheQuotaOfItsPredecessor(t *testing.T) {
	for _, isLossKnown := range []bool{true, false} {
		p, busy := newPoolWithSpareHost(t)
		if isLossKnown {
			p.applyChange(func() { p.expireMember(busy) })
		}
		joinHost(t, p, &wire.HostState{Id: "restarted", Address: busy.state.GetAddress()})
		p.applyChange(func() { p.expireMember(busy) })
		require.Equal(t, 2, p.CountVMs()[testRegion], "isLossKnown = %t", isLossKnown)
	}
}
