package destination

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// recordFiles creates a file with the content "good" at each of keys, and their receipts as one run of jobID.
func (g *testGateway) recordFiles(root, jobID string, pass *wire.Pass, keys ...string) {
	content := []byte("good")
	var receipts []receipt.Receipt
	for _, key := range keys {
		require.NoError(g.t, os.WriteFile(filepath.Join(root, key), content, 0o644))
		object, err := g.target.Stat(g.t.Context(), key)
		require.NoError(g.t, err)
		receipts = append(receipts, receipt.Receipt{
			Key: key, Size: object.Size, DestinationVersion: object.Version, Checksum: checksum.HashObject(content),
		})
	}
	receipt.SetJobFields(receipts, jobID, g.config.Assignment.GetSpec())
	require.NoError(g.t, receipt.WriteFile(g.t.Context(), g.target, receipt.FileID{JobID: jobID, Pass: pass}, receipts))
}

func TestMarkerRequiresEveryObjectOfThePass(t *testing.T) {
	replaceWith := func(content string) func(string) error {
		return func(path string) error {
			temporaryPath := filepath.Join(t.TempDir(), "replacement")
			require.NoError(t, os.WriteFile(temporaryPath, []byte(content), 0o644))
			return os.Rename(temporaryPath, path)
		}
	}
	for name, test := range map[string]struct {
		key                  string
		changeFile           func(path string) error
		foreignCount         int
		deferredCount        int64
		deliversOnce, isLoss bool
	}{
		"deleted copy":                 {key: "d-sent", changeFile: os.Remove, isLoss: true},
		"deleted unchanged copy":       {key: "c-unchanged", changeFile: os.Remove, isLoss: true},
		"edited copy":                  {key: "d-sent", changeFile: replaceWith("evil"), isLoss: true},
		"edited unchanged copy":        {key: "c-unchanged", changeFile: replaceWith("evil"), isLoss: true},
		"deleted beyond foreign files": {key: "d-sent", changeFile: os.Remove, foreignCount: 1100, isLoss: true},
		"equal copy of a new version":  {key: "d-sent", changeFile: replaceWith("good"), foreignCount: 1100},
		"deferred key without a copy":  {key: "c-unchanged", changeFile: os.Remove, deferredCount: 1},
		"consumed copy":                {key: "d-sent", changeFile: os.Remove, deliversOnce: true},
	} {
		t.Run(name, func(t *testing.T) {
			root := t.TempDir()
			g := startGateway(t, root, "a-2", "gateway")
			g.policy.DeliversOnce = test.deliversOnce
			require.NoError(t, os.WriteFile(filepath.Join(root, "z-foreign"), nil, 0o644))
			require.NoError(t, g.startListing())
			g.recordFiles(root, "a-1", &wire.Pass{Number: 1}, "a-unchanged", "c-unchanged")
			g.recordFiles(root, "a-2", firstPass, "b-sent", "d-sent")
			for index := range test.foreignCount {
				require.NoError(t, os.WriteFile(filepath.Join(root, fmt.Sprint("bb", index)), nil, 0o644))
			}
			if test.deferredCount > 0 {
				deferred := manifest.BuildKeyEntry(test.key, manifest.RoleWhole, decision.Decision{Action: decision.Defer})
				require.NoError(t, g.recordExpectations(t.Context(), g.target, firstPass, &wire.RecordExpectationsRequest{
					Segment: manifest.EncodeSegment(manifest.Segment{Entries: []manifest.Entry{deferred}}),
				}))
			}
			require.NoError(t, test.changeFile(filepath.Join(root, test.key)))

			err := g.FinishJob(t.Context(), firstPass, &wire.FinishTask{
				Complete: true, ReceiptFileCount: 1,
				Total: &wire.Volume{Objects: 4 - test.deferredCount}, HasOmissions: test.deferredCount > 0,
			})
			require.Equal(t, test.isLoss, g.readMarker() == nil, err)
			if test.isLoss {
				require.ErrorContains(t, err, test.key)
				require.Equal(t, outcome.ObjectsDeleted, outcome.ClassifyError(err))
			}
		})
	}
}

func TestReceiptOutsideTheTotalHidesNoLoss(t *testing.T) {
	for lostKey, hasOmissions := range map[string]bool{"c-unchanged": false, "d-sent": true} {
		root := t.TempDir()
		g := startGateway(t, root, "a-2", "gateway")
		require.NoError(t, os.WriteFile(filepath.Join(root, "z-foreign"), nil, 0o644))
		require.NoError(t, g.startListing())
		g.recordFiles(root, "a-1", &wire.Pass{Number: 1}, "a-uncounted", "c-unchanged")
		g.recordFiles(root, "a-2", firstPass, "b-sent", "d-sent")
		require.NoError(t, os.Remove(filepath.Join(root, lostKey)))

		err := g.FinishJob(t.Context(), firstPass, &wire.FinishTask{
			Complete: true, ReceiptFileCount: 1, Total: &wire.Volume{Objects: 3}, HasOmissions: hasOmissions,
		})
		require.ErrorContains(t, err, lostKey)
	}
}

func TestEditAfterAnEarlyMarkerStartsNoRepair(t *testing.T) {
	root := t.TempDir()
	g := startGateway(t, root, "a-1", "gateway")
	require.NoError(t, g.deliverSegment(0, "key"))
	task := &wire.FinishTask{Complete: true, KeepsClaim: true, ReceiptFileCount: 1, Total: &wire.Volume{Objects: 1}}
	require.NoError(t, g.FinishJob(t.Context(), firstPass, task))
	require.NoError(t, os.WriteFile(filepath.Join(root, "key"), []byte("edited"), 0o644))

	task.KeepsClaim = false
	require.NoError(t, g.FinishJob(t.Context(), firstPass, task))
}

// cachingStore returns an outdated version from its first lookup, as a FUSE mount does until a read renews its cache.
type cachingStore struct {
	store.Store
	isRenewed *atomic.Bool
}

func (s cachingStore) Stat(ctx context.Context, key string) (store.Object, error) {
	object, err := s.Store.Stat(ctx, key)
	if !s.isRenewed.Swap(true) {
		object.Version = "outdated"
	}
	return object, err
}

func TestIntactCopyWithAnOutdatedStatusIsNoLoss(t *testing.T) {
	root := t.TempDir()
	g := startGateway(t, root, "a-2", "gateway")
	require.NoError(t, os.WriteFile(filepath.Join(root, "z-foreign"), nil, 0o644))
	require.NoError(t, g.startListing())
	g.recordFiles(root, "a-1", &wire.Pass{Number: 1}, "key")
	g.target = cachingStore{g.target, &atomic.Bool{}}
	require.NoError(t, g.FinishJob(t.Context(), firstPass,
		&wire.FinishTask{Complete: true, Total: &wire.Volume{Objects: 1}}))
}
