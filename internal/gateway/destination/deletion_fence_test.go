package destination

import (
	"context"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const sentinelKey = "run/done.txt"

// A statStallingStore calls stall before each Stat.
type statStallingStore struct {
	store.Store
	stall func()
}

func (s statStallingStore) Stat(ctx context.Context, key string) (store.Object, error) {
	s.stall()
	return s.Store.Stat(ctx, key)
}

func startSentinelGateway(t *testing.T, root, gatewayID string, publishLast []string) *testGateway {
	g := startGateway(t, root, "cluster-1", gatewayID)
	g.config.Assignment.Spec.Selection = &hopcopyv1.Selection{PublishLast: publishLast}
	return g
}

// withdrawSentinel runs the call that deletes sentinelKey in pass 1.
func (g *testGateway) withdrawSentinel() error {
	entry := buildAbsentEntry(sentinelKey, decision.Withdraw, decision.Republished)
	entry.Checksum = checksum.HashObject(nil)
	segment := manifest.Segment{Stage: manifest.Stage{IsWithdrawal: true, Depth: 1}, Entries: []manifest.Entry{entry}}
	return g.retireReceipts(g.t.Context(), g.target, &wire.Pass{Number: 1, StartUnixNanos: 1},
		&wire.RetireReceiptsRequest{Segment: manifest.EncodeSegment(segment)})
}

func TestLateWithdrawalKeepsTheRepublishedSentinel(t *testing.T) {
	checkLateWithdrawals(t, []string{"done.txt"})
}

// Such a job withdraws only the markers of nested copies, which the destination treats like any sentinel.
func TestLateWithdrawalIsFencedInAJobWithoutPublishLast(t *testing.T) { checkLateWithdrawals(t, nil) }

func checkLateWithdrawals(t *testing.T, publishLast []string) {
	successors := map[string]func(*testGateway){
		"repeated call": func(g *testGateway) {
			require.NoError(g.t, g.withdrawSentinel())
			storetest.RequireMissing(g.t, g.target, sentinelKey)
		},
		"next pass": func(g *testGateway) {
			g.publishTopology(2, "source")
			require.NoError(g.t, g.startListing())
		},
	}
	for name, runSuccessor := range successors {
		for stallPoint, hasStarted := range map[string]bool{"before the call": false, "in the call": true} {
			t.Run(name+"/"+stallPoint, func(t *testing.T) {
				root := t.TempDir()
				stalled := startSentinelGateway(t, root, "stalled", publishLast)
				healthy := startSentinelGateway(t, root, "healthy", publishLast)
				stalled.writeObject(sentinelKey)
				republishSentinel := sync.OnceFunc(func() {
					runSuccessor(healthy)
					healthy.writeObject(sentinelKey)
				})
				if hasStarted {
					stalled.target = statStallingStore{stalled.target, republishSentinel}
				} else {
					republishSentinel()
				}
				err := stalled.withdrawSentinel()
				storetest.RequireObject(t, healthy.target, storetest.NewObject(sentinelKey, nil))
				require.Equal(t, name == "next pass", err != nil, err)

				stalled.writeObject("later")
				storetest.RequireObject(t, healthy.target, storetest.NewObject("later", nil))
				require.NoError(t, healthy.completeJob())
				require.NoDirExists(t, filepath.Join(root, store.MetadataDirectory, deletionsDirectory))
			})
		}
	}
}
