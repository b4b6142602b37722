package compare

import (
	"context"
	"crypto/rand"
	"io/fs"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// enableRetirement makes the fixture's jobs look for removed and missing objects.
func (f *fixture) enableRetirement() {
	acceptKey := func(string) bool { return true }
	f.config.RetiresReceipts = true
	for _, destination := range f.destinations {
		destination.inventoryServer.policy.IsSelected = acceptKey
	}
}

// buildRetirements returns the decisions on a removed key whose copy the destinations of missingMask lack.
func buildRetirements(missingMask uint32) []decision.Decision {
	decisions := slices.Repeat([]decision.Decision{{Action: decision.Retire, Reason: decision.RemovedAtSource}}, 2)
	for index := range bitmask.IterateIndexes(missingMask) {
		decisions[index].Reason = decision.MissingCopy
	}
	return decisions
}

// smallPageDestination answers with pages of pageLimit keys.
type smallPageDestination struct {
	*testDestination
	pageLimit uint32
}

func (d smallPageDestination) ListInventory(ctx context.Context, request *wire.ListInventoryRequest,
) (*wire.ListInventoryResponse, error) {
	limited := &wire.ListInventoryRequest{StartAfter: request.StartAfter, Salt: request.Salt, Limit: d.pageLimit}
	return d.testDestination.ListInventory(ctx, limited)
}

func TestListingFindsExactlyTheDeliveredKeysThatTheSourceLacks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		f.enableRetirement()
		keys := rapid.SliceOfDistinct(rapid.StringMatching(`[a-d]{1,3}`), rapid.ID).Draw(t, "keys")
		for _, key := range keys {
			f.source.PutObject(key, "x")
		}
		f.runJob()
		expected := map[string][]decision.Decision{}
		for _, key := range keys {
			missingMask := rapid.Uint32Max(3).Draw(t, "missingMask")
			for index := range bitmask.IterateIndexes(missingMask) {
				f.destinations[index].DeleteObject(key)
			}
			switch rapid.IntRange(0, 4).Draw(t, "change") {
			case 0:
				f.source.DeleteObject(key)
				expected[key] = buildRetirements(missingMask)
			case 1:
				f.source.PutObject(key, "longer")
			case 2:
				f.source.PutObject(key+"-added", "x")
			case 3:
				f.destinations[0].PutObject(key+"-foreign", "x")
			}
		}
		for i, destination := range f.destinations {
			f.config.Destinations[i] = smallPageDestination{destination, rapid.Uint32Range(1, 20).Draw(t, "pageLimit")}
		}
		entries := f.listJob()
		actual := map[string][]decision.Decision{}
		for _, entry := range entries {
			if entry.Role == manifest.RoleAbsent {
				actual[entry.Key] = entry.Decisions
			}
		}
		require.Equal(t, expected, actual)
		require.IsIncreasing(t, getKeys(entries))
	})
}

func TestRetiredReceiptIsRewrittenOnlyAfterACanceledDeletion(t *testing.T) {
	for flags, expected := range map[receipt.Flags][]decision.Decision{
		0: nil, receipt.FlagDeleting: {{Action: decision.Retire, Reason: decision.RemovedAtSource}},
	} {
		f := newFixture(t)
		f.enableRetirement()
		f.startJob()
		destination := f.destinations[0]
		require.NoError(t, receipt.WriteFile(t.Context(), destination.Store, f.buildFileID(0), []receipt.Receipt{{
			Key: "key", DestinationVersion: destination.PutObject("key", "").Version, SourceID: testSourceID,
			State: receipt.StateRemovedAtSource, Flags: flags,
		}}))
		var decisions []decision.Decision
		for _, entry := range f.listJob() {
			decisions = append(decisions, entry.Decisions[0])
		}
		require.Equal(t, expected, decisions)
	}
}

func TestOnlyARangeWithAnUnmatchedFingerprintCostsACall(t *testing.T) {
	const objectCount = 3 * batchEntryCount
	f := newFixture(t)
	f.enableRetirement()
	f.addObjects(objectCount)
	f.runJob()
	f.source.PutObject(formatKey(7), "resized")
	f.runJob()
	require.Zero(t, f.destinations[0].removedCalls.Load())

	for index := 1; index < objectCount; index++ {
		f.source.DeleteObject(formatKey(index))
	}
	require.Len(t, f.listJob(), objectCount)
	require.EqualValues(t, 1, f.destinations[0].removedCalls.Load())
}

func TestTruncatedListOfRemovedKeysIsContinued(t *testing.T) {
	f := newFixture(t)
	f.enableRetirement()
	keys := make([]string, 3*maxAbsentCount)
	random := make([]byte, maxRemovedBytes/maxAbsentCount*2/3)
	for index := range keys {
		_, _ = rand.Read(random)
		keys[index] = f.source.PutObject(string(random)+".bam", "x").Key // Incompressible, so two lists fill a response.
	}
	f.runJob()
	for _, key := range keys {
		f.source.DeleteObject(key)
	}
	require.Equal(t, slices.Sorted(slices.Values(keys)), getKeys(f.listJob()))
	require.EqualValues(t, 2, f.destinations[0].removedCalls.Load())
}

func TestKeysBelowAnUnreadableDirectoryAreNotRemoved(t *testing.T) {
	for _, failedKey := range []string{"denied", "denied/"} {
		f := newFixture(t)
		f.enableRetirement()
		for _, key := range []string{"denied.txt", "denied/a", "removed"} {
			f.source.PutObject(key, "x")
		}
		f.runJob()
		f.source.DeleteObject("denied/a")
		f.source.PutObject(failedKey, "")
		f.source.Intercept = failOperation("List", failedKey, &store.ObjectError{Key: failedKey, Err: fs.ErrPermission})
		f.source.DeleteObject("removed")
		require.ElementsMatch(t, []string{failedKey, "denied.txt", "removed"}, getKeys(f.listJob()))

		// Without retirement, the last checkpoint precedes the directory's keys.
		f.config.RetiresReceipts = false
		f.listJob()
		f.enableRetirement()
		f.config.Checkpoint = f.batches[0].Checkpoint
		require.NoError(t, runListing(t.Context(), f.config))
		require.ElementsMatch(t, []string{failedKey, "denied.txt", "removed"}, getKeys(f.readEntries()))
	}
}

func TestListingReachesReceiptsFarBeyondTheLastSourceKey(t *testing.T) {
	const objectCount = firstPageLimit*(1+pageGrowthFactor) + 2
	f := newFixture(t)
	f.enableRetirement()
	destination := f.destinations[0]
	deletedKey := formatKey(objectCount)
	f.addObjects(1)
	f.source.PutObject(deletedKey, "x")
	f.runJob()
	f.source.DeleteObject(deletedKey)
	destination.DeleteObject(deletedKey)
	for index := 1; index < objectCount; index++ {
		destination.PutObject(formatKey(index), "x")
	}
	require.Equal(t, buildRetirements(0b01), f.listJob()[1].Decisions)
}

func TestDeletionRefusesASourceThatIsEmptyWhenTheListingResumes(t *testing.T) {
	f := newFixture(t)
	f.source.PutObject("listed", "x")
	f.listJob()
	f.source.DeleteObject("listed")
	f.config.options.DeletesRemoved = true
	f.config.Checkpoint = f.batches[0].Checkpoint
	require.ErrorIs(t, runListing(t.Context(), f.config), errEmptySource)
}
