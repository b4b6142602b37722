package pool

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/internal/wire/wireconnect"
)

const testRegion = "aws:us-east-1"

var discardLogger = slog.New(slog.DiscardHandler)

type testCoordinator struct {
	*Pool
	server        *httptest.Server
	isPartitioned atomic.Bool
}

func startCoordinator(t *testing.T, authority *pki.Authority) *testCoordinator {
	credentials, err := authority.IssueCredentials(pki.Identity{Role: pki.RoleCoordinator})
	require.NoError(t, err)
	c := &testCoordinator{Pool: New(profile.Builtin(), discardLogger)}
	_, handler := wireconnect.NewPoolServiceHandler(c.Pool, HandlerOptions)
	c.server = httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if identity, _ := pki.PeerIdentity(*request.TLS); !c.isPartitioned.Load() {
			handler.ServeHTTP(writer, request.WithContext(pki.ContextWithIdentity(request.Context(), identity)))
		}
	}))
	c.server.EnableHTTP2 = true
	c.server.TLS = credentials.ServerConfig(pki.HasRole(pki.RoleHost))
	c.server.StartTLS()
	t.Cleanup(c.server.Close)
	return c
}

func (c *testCoordinator) waitForHostCount(t *testing.T, expected int) {
	require.Eventually(t, func() bool { return c.CountVMs()[testRegion] == expected }, time.Minute, 10*time.Millisecond)
}

func (c *testCoordinator) waitForGateways(t *testing.T, expectedIDs ...string) {
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		ids, err := c.ListGateways(t.Context())
		assert.NoError(collect, err)
		assert.ElementsMatch(collect, expectedIDs, ids)
	}, time.Minute, 10*time.Millisecond)
}

func runUntilKilled(ctx context.Context, _ *wire.Launch) error {
	<-ctx.Done()
	return nil
}

func startCluster(t *testing.T, hostCount int) (first, second *testCoordinator) {
	t.Parallel()
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials(pki.Identity{Role: pki.RoleHost, Name: testRegion})
	require.NoError(t, err)
	first = startCoordinator(t, authority)
	second = startCoordinator(t, authority)
	config := HostConfig{
		CoordinatorAddresses: []string{first.server.Listener.Addr().String(), second.server.Listener.Addr().String()},
		Credentials:          credentials, Address: "127.0.0.1:1", RunGateway: runUntilKilled, Logger: discardLogger,
	}
	var hosts sync.WaitGroup
	for range hostCount {
		hosts.Go(func() { assert.NoError(t, RunHost(t.Context(), config)) })
	}
	t.Cleanup(func() {
		for _, host := range second.ListHosts() {
			if host.GatewayId != "" {
				assert.NoError(t, second.StopGateway(context.Background(), host.GatewayId))
			}
		}
		hosts.Wait()
	})
	first.waitForHostCount(t, hostCount)
	second.waitForHostCount(t, hostCount)
	return first, second
}

func buildLaunch(gatewayID string) *wire.Launch {
	return &wire.Launch{
		GatewayId: gatewayID, Region: testRegion, LeaseDeadlineUnixNanos: time.Now().Add(time.Hour).UnixNano(),
	}
}

func TestNewLeaderStopsGatewayAndReusesItsHost(t *testing.T) {
	oldLeader, newLeader := startCluster(t, 1)
	elsewhere := buildLaunch("gw-0")
	elsewhere.Region = "gcp:europe-west1"
	require.ErrorIs(t, oldLeader.StartGateway(t.Context(), elsewhere), provision.ErrNoCapacity)
	for range 2 {
		require.NoError(t, oldLeader.StartGateway(t.Context(), buildLaunch("gw-1")))
	}
	require.ErrorIs(t, newLeader.StartGateway(t.Context(), buildLaunch("gw-2")), provision.ErrNoCapacity)
	newLeader.waitForGateways(t, "gw-1")
	for range 2 {
		require.NoError(t, newLeader.StopGateway(t.Context(), "gw-1"))
	}
	require.NoError(t, newLeader.StartGateway(t.Context(), buildLaunch("gw-3")))
	oldLeader.waitForGateways(t, "gw-3")
}

func TestCompetingLeadersNeverShareAHost(t *testing.T) {
	const hostCount = 6
	first, second := startCluster(t, hostCount)
	var launches sync.WaitGroup
	var mutex sync.Mutex
	var startedIDs []string
	for index := range 4 * hostCount {
		launches.Go(func() {
			id := fmt.Sprint("gw-", index)
			if err := []*testCoordinator{first, second}[index%2].StartGateway(t.Context(), buildLaunch(id)); err != nil {
				assert.ErrorIs(t, err, provision.ErrNoCapacity)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			startedIDs = append(startedIDs, id)
		})
	}
	launches.Wait()
	require.Len(t, startedIDs, hostCount)
	second.waitForGateways(t, startedIDs...)
}

func TestStopIsNotConfirmedDuringAPartition(t *testing.T) {
	leader, follower := startCluster(t, 1)
	require.NoError(t, leader.StartGateway(t.Context(), buildLaunch("gw-1")))
	leader.isPartitioned.Store(true)
	leader.server.CloseClientConnections()
	leader.waitForHostCount(t, 0)
	require.ErrorContains(t, leader.StopGateway(t.Context(), "gw-1"), "no reachable host")
	follower.waitForGateways(t, "gw-1")

	leader.isPartitioned.Store(false)
	leader.waitForGateways(t, "gw-1")
	require.NoError(t, leader.StopGateway(t.Context(), "gw-1"))
}

func TestHostKillsGatewayAtItsLatestLeaseDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSlot(HostConfig{RunGateway: runUntilKilled, Logger: discardLogger})
		isRunningAfter := func(duration time.Duration) bool {
			time.Sleep(duration)
			synctest.Wait()
			state, _ := s.watchState()
			return state.GetRunning()
		}
		delayed := buildLaunch("gw-2")
		require.NoError(t, s.startGateway(buildLaunch("gw-1")))
		s.extendLease("gw-1", time.Now().Add(2*time.Hour))
		s.extendLease("gw-1", time.Now().Add(time.Minute))
		s.extendLease("gw-0", time.Now().Add(3*time.Hour))
		s.stopGateway("gw-0")
		require.True(t, isRunningAfter(2*time.Hour-time.Nanosecond))
		require.False(t, isRunningAfter(time.Nanosecond))
		require.ErrorContains(t, s.startGateway(delayed), "the lease ended 1h0m0s ago")
	})
}

func TestRemoteHostCannotAdvertiseLoopback(t *testing.T) {
	state := &wire.HostState{Id: "host-1", Address: "127.0.0.1:7401"}
	require.ErrorContains(t,
		New(profile.Builtin(), discardLogger).addMember(&member{region: testRegion}, state, "192.0.2.1:5000"), "--listen")
}

// The fenced gateway runs beside max_vms others until its lease ends.
func TestGatewayOfACutOffHostIsReplacedLikeACrashedOne(t *testing.T) {
	partitioned, connected := startCluster(t, 2)
	mesh := profiletest.Mesh{Names: []string{testRegion}, Region: profile.Region{MaxVMs: 1}}
	partitioned.applyChange(func() { partitioned.network = mesh.BuildProfile() })
	require.NoError(t, partitioned.StartGateway(t.Context(), buildLaunch("gw-1")))
	partitioned.isPartitioned.Store(true) // The stream of the spare host stays open.
	partitioned.applyChange(func() {
		partitioned.findMember(func(m *member) bool { return m.getGatewayID() == "gw-1" }).endStream(errHostSilent)
	})
	partitioned.waitForGateways(t)
	require.NoError(t, partitioned.StartGateway(t.Context(), buildLaunch("gw-2")))
	connected.waitForGateways(t, "gw-1", "gw-2")
}
