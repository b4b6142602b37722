package destination

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// recordCopy writes the receipt of the object key for the job of g.
func (g *testGateway) recordCopy(key string) {
	object, err := g.target.Stat(g.t.Context(), key)
	require.NoError(g.t, err)
	id := receipt.FileID{JobID: g.config.JobID, Pass: &wire.Pass{}}
	require.NoError(g.t, receipt.WriteFile(g.t.Context(), g.target, id, []receipt.Receipt{{
		Key: key, DestinationVersion: object.Version, SourceID: g.policy.SourceID,
		Flags: receipt.FlagDeliverOnce | receipt.FlagOwnCopy,
	}}))
	g.inventoryServer = nil // It caches the receipts.
}

// inspectWithoutOtherRoots returns the state of key for a job with --deliver-once that may read only its own root.
func (g *testGateway) inspectWithoutOtherRoots(key string, isDirectory bool) (_ decision.Copy, warnings []string) {
	g.policy.DeliversOnce, g.policy.HasDirectoryModes = true, isDirectory
	g.config.OpenAncestor = func(context.Context, string) (store.Store, error) { return nil, bucket.ErrDenied }
	g.config.Warn = func(warning string) { warnings = append(warnings, warning) }
	entries := []manifest.Entry{manifest.BuildKeyEntry(key, manifest.RoleWhole, decision.Decision{})}
	g.inventoryServer = nil // It has a copy of the policy.
	results, err := g.getInventoryServer(g.target).InspectEntries(g.t.Context(), entries, &wire.InspectObjectsRequest{})
	require.NoError(g.t, err)
	return decision.Copy(results[0].Copy), warnings
}

// Without HasDirectoryModes, a job learns of other roots only what it would in a bucket.
func TestCopyIsNotConsumedIfAnUnreadableEnclosingRootMayHaveDeletedIt(t *testing.T) {
	for _, isDirectory := range []bool{false, true} {
		for _, isDeleted := range []bool{false, true} {
			t.Run(fmt.Sprintf("isDirectory=%t,isDeleted=%t", isDirectory, isDeleted), func(t *testing.T) {
				f := &treeFixture{t: t, root: t.TempDir()}
				nested := treeJob{subdirectory: "run1"}
				f.completeJob(nested, "key").recordCopy("key")
				if isDeleted {
					g := f.startJob(treeJob{})
					g.policy.HasDirectoryModes = isDirectory
					g.recordCopy("run1/key")
					entries := []manifest.Entry{buildAbsentEntry("run1/key", decision.Delete, decision.RemovedAtSource)}
					pass := &wire.Pass{Number: 1, StartUnixNanos: 1}
					require.NoError(t, g.retireReceipts(t.Context(), g.target, pass,
						&wire.RetireReceiptsRequest{Segment: manifest.EncodeEntries(entries)}))
					require.NoError(t, g.FinishJob(t.Context(), pass, &wire.FinishTask{}))
					require.NoFileExists(t, filepath.Join(f.root, "run1/key"))
				} else {
					require.NoError(t, os.Remove(filepath.Join(f.root, "run1/key")))
				}

				g := f.startJob(nested)
				state, warnings := g.inspectWithoutOtherRoots("key", isDirectory)
				hasOtherRoots, err := g.hasOtherRoots(t.Context())
				require.NoError(t, err)
				require.Equal(t, isDeleted, hasOtherRoots, "the listing must request the inspection")
				if isDeleted {
					require.Equal(t, decision.CopyUnreadable, state)
					require.Len(t, warnings, 1)
					require.Contains(t, warnings[0], "grant read access")
				} else {
					require.Equal(t, decision.CopyConsumed, state)
					require.Empty(t, warnings)
				}
			})
		}
	}
}

func TestCopyIsNotConsumedBelowAnUnreadableNestedRoot(t *testing.T) {
	f := &treeFixture{t: t, root: t.TempDir()}
	f.completeJob(treeJob{subdirectory: "run1"}, "key")
	f.completeJob(treeJob{}, "").recordCopy("run1/key")
	require.NoError(t, os.Remove(filepath.Join(f.root, "run1/key")))
	state, _ := f.startJob(treeJob{}).inspectWithoutOtherRoots("run1/key", true)
	require.Equal(t, decision.CopyUnreadable, state)
}
