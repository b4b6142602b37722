package destination

import (
	"context"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// storeWithoutProvenance is like a file system without extended attributes. It is no store.ContentRecognizer.
type storeWithoutProvenance struct{ store.Store }

func (s storeWithoutProvenance) OpenWriter(ctx context.Context, jobID, gatewayID string) (store.Writer, error) {
	writer, err := s.Store.OpenWriter(ctx, jobID, gatewayID)
	return writerWithoutProvenance{writer}, err
}

type writerWithoutProvenance struct{ store.Writer }

func (writerWithoutProvenance) KeepsProvenance(store.Object, bool) bool { return false }

func TestIntentAttributesAFirstCopyInAStoreWithoutProvenance(t *testing.T) {
	root := t.TempDir()
	first := startGateway(t, root, "a-1", "gateway")
	first.target = storeWithoutProvenance{first.target}
	body := chunk.Body{Token: &wire.FencingToken{
		Pass: &wire.Pass{Number: 1}, GatewayId: first.topology.Peers[0].Id, TopologyEpoch: first.topology.Epoch,
	}}
	var entries []manifest.Entry
	for _, key := range []string{"edited", "intact"} {
		body.Objects = append(body.Objects, storetest.NewObject(key, []byte("old")))
		entry := manifest.BuildKeyEntry(key, manifest.RoleWhole, decision.Decision{Action: decision.Inspect})
		entry.Object = storetest.NewObject(key, []byte("newer")).Source
		entries = append(entries, entry)
	}
	sealed := chunk.NewBuilder(first.config.Key, nil, 0, units.KiB).Seal(body).Frame
	defer sealed.Release()
	_, err := first.HandleChunk(t.Context(), sealed.Bytes())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(root, "edited"), []byte("odd"), 0o644))

	// The first job has written no receipt.
	second := startGateway(t, root, "a-2", "gateway")
	inspected, err := second.getInventoryServer(storeWithoutProvenance{second.target}).
		InspectEntries(t.Context(), entries, &wire.InspectObjectsRequest{})
	require.NoError(t, err)
	edited, intact := compare.DecodeFacts(inspected[0]), compare.DecodeFacts(inspected[1])
	require.Equal(t, decision.CopyUnrecorded, edited.Copy)
	require.Equal(t, decision.ProvenanceNone, edited.Provenance)
	require.Equal(t, decision.CopyUnmodified, intact.Copy)
	require.Equal(t, decision.ProvenanceWritten, intact.Provenance)
}

// A racingListingStore omits the receipt files from a listing that overlaps the resolution of the intents. POSIX lets
// readdir omit a name that a rename replaces meanwhile.
type racingListingStore struct {
	store.Store
	// isResolving is set while the intents are listed.
	isResolving *atomic.Bool
}

func (s racingListingStore) ListMetadata(ctx context.Context, directory string) iter.Seq2[string, error] {
	if directory == "unconfirmed" {
		s.isResolving.Store(true)
		time.Sleep(time.Second)
		s.isResolving.Store(false)
	} else if strings.HasPrefix(directory, "receipts") {
		if time.Sleep(time.Millisecond); s.isResolving.Load() {
			time.Sleep(2 * time.Second)
			return func(func(string, error) bool) {}
		}
	}
	return s.Store.ListMetadata(ctx, directory)
}

func TestMarkerCountsAReceiptFileThatAnIntentHasRewritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := startGateway(t, t.TempDir(), "a-3", "gateway")
		published := storetest.NewObject("key", []byte("new"))
		storetest.PutObjects(t, storetest.OpenWriter(t, g.target, "other"), published)
		require.NoError(t, receipt.WriteFile(t.Context(), g.target, receipt.FileID{JobID: "a-1", Pass: &wire.Pass{}},
			[]receipt.Receipt{{Key: "key", DestinationVersion: "old"}}))
		intents := receipt.NewIntentLog(g.target.WriteMetadata)
		defer intents.Close()
		intent := receipt.Receipt{Key: "key", JobID: "a-2", Size: published.Source.Size, Checksum: published.Checksum}
		require.NoError(t, intents.AppendIntents(1, intent)(t.Context()))

		require.NoError(t, g.startListing())
		g.target = racingListingStore{g.target, &atomic.Bool{}}
		require.NoError(t, g.completeJob())
		require.Len(t, g.readMarker().ReceiptFileCounts, 1)
	})
}
