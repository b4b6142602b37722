package destination

import (
	"context"
	"log/slog"
	"math"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/scan/scantest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A testGateway is a destination gateway whose topology has one source gateway.
type testGateway struct {
	*Destination
	t        *testing.T
	target   store.Store
	topology *wire.Topology
}

// startGateway returns a gateway in pass 1. A job ID has the form CLUSTER-NUMBER.
func startGateway(t *testing.T, url, jobID, gatewayID string) *testGateway {
	openStore := func(ctx context.Context, url string) (store.Store, error) {
		return backend.Open(ctx, url, store.Options{})
	}
	target, err := openStore(t.Context(), url)
	require.NoError(t, err)
	key, err := chunk.NewKey(make([]byte, chunk.KeySize))
	require.NoError(t, err)
	g := &testGateway{t: t, target: target}
	clusterID, _, _ := strings.Cut(jobID, "-")
	g.Destination, err = New(Config{
		ClusterID:   clusterID,
		JobID:       jobID,
		GatewayID:   gatewayID,
		Key:         key,
		MemoryLimit: units.MiB,
		Logger:      slog.Default(),
		Assignment: &wire.Assignment{
			Spec:                    &hopcopyv1.JobSpec{Destinations: []*hopcopyv1.Location{{Url: url}}},
			HistoryStartUnixSeconds: math.MaxInt64, // Each job of the cluster has ended, unless it is listed.
		},
		GetStore:     func() (store.Store, error) { return g.target, nil },
		OpenAncestor: openStore,
	})
	require.NoError(t, err)
	t.Cleanup(func() { g.Close() })
	g.publishTopology(1, "source")
	return g
}

func (g *testGateway) publishTopology(pass uint32, sourceID string, fencedIDs ...string) {
	g.topology = &wire.Topology{
		Epoch: g.topology.GetEpoch() + 1, Pass: pass, Peers: []*wire.Peer{{Id: sourceID}}, FencedGatewayIds: fencedIDs,
	}
	g.UpdateTopology(g.topology)
}

// sealObject returns a chunk with an empty object and a token that is valid now.
func (g *testGateway) sealObject(key string) []byte {
	return g.sealWithToken(key, &wire.FencingToken{
		Pass: &wire.Pass{Number: g.topology.Pass}, GatewayId: g.topology.Peers[0].Id, TopologyEpoch: g.topology.Epoch,
	})
}

func (g *testGateway) sealWithToken(key string, token *wire.FencingToken) []byte {
	body := chunk.Body{Objects: []store.WholeObject{storetest.NewObject(key, nil)}, Token: token}
	sealed := chunk.NewBuilder(g.config.Key, nil, 0, units.KiB).Seal(body).Frame
	g.t.Cleanup(sealed.Release)
	return sealed.Bytes()
}

func (g *testGateway) writeObject(key string) {
	_, err := g.HandleChunk(g.t.Context(), g.sealObject(key))
	require.NoError(g.t, err)
}

func (g *testGateway) startListing() error {
	_, err := g.listInventory(g.t.Context(), g.target, compare.BuildFirstRequest(g.topology.Epoch, nil))
	return err
}

// FinishJob runs task in slices of one key.
func (g *testGateway) FinishJob(ctx context.Context, pass *wire.Pass, task *wire.FinishTask) error {
	return scantest.RunScan(1, false, func(scanTask *wire.ScanTask) (*wire.ScanProgress, error) {
		part := proto.CloneOf(task)
		part.Scan = scanTask
		return g.RunFinishTask(ctx, pass, part)
	})
}

func (g *testGateway) completeJob() error {
	return g.FinishJob(g.t.Context(), &wire.Pass{Number: g.topology.Pass}, &wire.FinishTask{Complete: true})
}

func (g *testGateway) readMarker() *receipt.Marker {
	marker, err := receipt.ReadMarker(g.t.Context(), g.target)
	require.NoError(g.t, err)
	return marker
}

// stallAt runs stall before the first call of a writer's method for name.
func (g *testGateway) stallAt(method, name string, stall func()) {
	stall = sync.OnceFunc(stall)
	g.target = stallingStore{g.target, func(actualMethod, actualName string) {
		if actualMethod == method && actualName == name {
			stall()
		}
	}}
}

type stallingStore struct {
	store.Store
	beforeCall func(method, name string)
}

func (s stallingStore) OpenWriter(ctx context.Context, jobID, gatewayID string) (store.Writer, error) {
	writer, err := s.Store.OpenWriter(ctx, jobID, gatewayID)
	return stallingWriter{writer, s.beforeCall}, err
}

type stallingWriter struct {
	store.Writer
	beforeCall func(method, name string)
}

func (w stallingWriter) PutObjects(ctx context.Context, objects []store.WholeObject) ([]store.PutResult, error) {
	w.beforeCall("put", objects[0].Source.Key)
	return w.Writer.PutObjects(ctx, objects)
}

func (w stallingWriter) WriteRevocableMetadata(ctx context.Context, name string, content []byte) error {
	w.beforeCall("put", name)
	return w.Writer.WriteRevocableMetadata(ctx, name, content)
}

func (w stallingWriter) DeleteMetadata(ctx context.Context, name string) error {
	w.beforeCall("delete", name)
	return w.Writer.DeleteMetadata(ctx, name)
}

func TestRevokedTokenReplacesNoObject(t *testing.T) {
	revocations := map[string]func(*testGateway){
		"next pass":   func(g *testGateway) { g.publishTopology(2, "source") },
		"lost source": func(g *testGateway) { g.publishTopology(1, "successor") },
	}
	for name, revokeToken := range revocations {
		for _, stallsInWrite := range []bool{false, true} {
			g := startGateway(t, t.TempDir(), storetest.JobID, "gateway")
			sealed := g.sealObject("key")
			newer := storetest.NewObject("key", []byte("newer"))
			otherWriter := storetest.OpenWriter(t, g.target, "other")
			overtakeChunk := func() {
				revokeToken(g)
				storetest.PutObjects(t, otherWriter, newer)
			}
			if stallsInWrite {
				g.stallAt("put", "key", overtakeChunk)
			} else {
				overtakeChunk()
			}
			_, err := g.HandleChunk(t.Context(), sealed)
			require.ErrorIs(t, err, context.Canceled, name)
			storetest.RequireObject(t, g.target, newer)
		}
	}
}

func TestChunkWaitsForTheTopologyOfItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGateway(t, t.TempDir(), "a-1", "gateway")
		sealed := g.sealWithToken("key", &wire.FencingToken{Pass: &wire.Pass{Number: 2}, GatewayId: "new", TopologyEpoch: 2})
		result := make(chan error, 1)
		go func() {
			_, err := g.HandleChunk(t.Context(), sealed)
			result <- err
		}()
		synctest.Wait()
		require.Empty(t, result)
		g.publishTopology(2, "new")
		require.NoError(t, <-result)
		storetest.RequireObject(t, g.target, storetest.NewObject("key", nil))
	})
}
