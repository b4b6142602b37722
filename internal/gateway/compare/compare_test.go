package compare

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/hopcopy/hopcopy/internal/base/rapidseed"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var errInjected = errors.New("injected failure")

// unusualKeys are in byte order, which differs from the order of a directory walk.
var unusualKeys = []string{"%+\n", "a-b", "a.b", "a/b", "a0", "e\u0301", "\u00e9", "\xff\x01"}

func TestEachReplacingJobSendsExactlyTheObjectsThatDiffer(t *testing.T) {
	keys := rapid.SampledFrom(unusualKeys)
	contents := rapid.SampledFrom([]string{"", "a", "b", "ab", strings.Repeat("a", 20_000), strings.Repeat("b", 20_000)})
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		f.setExisting(decision.ReplaceExisting)
		drawDestination := func(t *rapid.T) *testDestination {
			return f.destinations[rapid.IntRange(0, 1).Draw(t, "destination")]
		}
		t.Repeat(map[string]func(*rapid.T){
			"write source":  func(t *rapid.T) { f.source.PutObject(keys.Draw(t, "key"), contents.Draw(t, "content")) },
			"delete source": func(t *rapid.T) { f.source.DeleteObject(keys.Draw(t, "key")) },
			"write destination": func(t *rapid.T) {
				drawDestination(t).PutObject(keys.Draw(t, "key"), contents.Draw(t, "content"))
			},
			"delete destination": func(t *rapid.T) { drawDestination(t).DeleteObject(keys.Draw(t, "key")) },
			"corrupt receipt file": func(t *rapid.T) {
				destination := drawDestination(t)
				if names := destination.GetMetadataNames("receipts"); len(names) > 0 {
					require.NoError(t, destination.WriteMetadata(t.Context(), rapid.SampledFrom(names).Draw(t, "name"), nil))
				}
			},
			"run job": func(t *rapid.T) {
				require.Equal(t, f.findDifferingKeys(), f.runJob())
				require.Zero(t, f.findDifferingKeys())
				for _, entry := range f.listJob() {
					require.Zero(t, entry.SelectMask(decision.Working|1<<decision.Fail))
				}
			},
		})
	})
}

func TestDefaultReplacesOnlyUnmodifiedCopiesFromItsSource(t *testing.T) {
	f := newFixture(t)
	partner := f.destinations[0]
	for _, key := range []string{"modified", "outdated", "touched"} {
		f.source.PutObject(key, "old")
	}
	f.runJob()
	partner.PutObject("foreign", "own")
	partner.PutObject("modified", "own")
	partner.PutObject("touched", "old")
	keys := []string{"foreign", "modified", "outdated", "touched"}
	for _, key := range keys {
		f.source.PutObject(key, "new")
	}
	require.Equal(t, [2][]string{{"outdated", "touched"}, keys}, f.runJob())
	entries := f.readEntries()
	for i, reason := range []decision.Reason{decision.ForeignObject, decision.ModifiedCopy} {
		require.EqualValues(t, 0b01, entries[i].GetMask(decision.Fail))
		require.Equal(t, reason, entries[i].Decisions[0].Reason)
		require.Contains(t, entries[i].DescribeFailures(nil, 0b01), "--existing replace")
	}
}

func (f *fixture) findDifferingKeys() (keys [2][]string) {
	for _, key := range unusualKeys {
		expected, isInSource := f.source.GetContent(key)
		for i, destination := range f.destinations {
			if actual, found := destination.GetContent(key); isInSource && (!found || actual != expected) {
				keys[i] = append(keys[i], key)
			}
		}
	}
	return keys
}

func TestOnlyKeysThatADestinationKnowsNeedAnIntent(t *testing.T) {
	f := newFixture(t)
	listReplacingKeys := func() []string {
		return getKeys(slices.DeleteFunc(f.listJob(), func(entry manifest.Entry) bool { return !entry.MayReplace() }))
	}
	for _, key := range []string{"edited", "lost", "resized"} {
		f.source.PutObject(key, "old")
	}
	require.Empty(t, listReplacingKeys())
	f.runJob()
	f.source.PutObject("added", "new")
	f.source.PutObject("edited", "new")
	f.source.PutObject("resized", "longer")
	require.Equal(t, []string{"edited", "resized"}, listReplacingKeys())
	f.destinations[1].DeleteObject("lost")
	require.Contains(t, listReplacingKeys(), "lost")
}

func TestJobRepairsExactlyWhatVerifyFound(t *testing.T) {
	f := newFixture(t)
	f.addObjects(600)
	f.runJob()
	damaged := f.destinations[1]
	damaged.CorruptObject(formatKey(7), "y")
	damaged.DeleteObject(formatKey(500))
	countVerified := func() int64 {
		summary, err := receipt.Verify(t.Context(), damaged.Store, receipt.Scope{}, 4,
			func(receipt.Result) error { return nil })
		require.NoError(t, err)
		return summary.ObjectsVerified
	}
	require.EqualValues(t, 598, countVerified())
	require.Equal(t, [2][]string{nil, {formatKey(7), formatKey(500)}}, f.runJob())
	require.EqualValues(t, 600, countVerified())
}

func TestComparisonCostsTwelveBytesPerUnchangedObject(t *testing.T) {
	const objectCount = firstPageLimit + 100
	f := newFixture(t)
	f.addObjects(objectCount)
	destination := f.destinations[0]
	f.runJob()
	require.EqualValues(t, 1, destination.inventoryCalls.Load()+destination.inspectCalls.Load(),
		"calls to an empty destination")

	f.source.Intercept = failOperation("ReadRange", "", errInjected)
	destination.Intercept = f.source.Intercept
	require.Zero(t, f.runJob())
	require.EqualValues(t, 2, destination.inventoryCalls.Load())
	require.Zero(t, destination.inspectCalls.Load())
	require.InDelta(t, fingerprintSize*objectCount, destination.wireBytes.Load(), 200)

	// Edits of equal size on both sides of the page boundary. The destination answers from its receipts.
	f.source.Intercept = nil
	editedKeys := []string{formatKey(firstPageLimit - 1), formatKey(firstPageLimit)}
	for _, key := range editedKeys {
		f.source.PutObject(key, "y")
	}
	require.Equal(t, [2][]string{editedKeys, editedKeys}, f.runJob())

	f.startJob()
	f.config.Checkpoint = &wire.ListCheckpoint{LastKey: []byte(formatKey(objectCount - 11))}
	require.NoError(t, runListing(t.Context(), f.config))
	require.InDelta(t, fingerprintSize*10, destination.wireBytes.Load(), 100, "inventory of a resumed listing")
}

func TestInventoryPagesDoNotDependOnInventoryServerState(t *testing.T) {
	f := newFixture(t)
	f.addObjects(100)
	f.runJob()
	inventoryServer := f.destinations[0].inventoryServer
	objectCount := 0
	for request := (&wire.ListInventoryRequest{Limit: 2, Salt: 1}); request != nil; {
		restarted := NewInventoryServer(f.destinations[0].Store, inventoryServer.policy, 0, nil)
		expected, err := restarted.ListInventory(t.Context(), request)
		require.NoError(t, err)
		restarted.Close()
		for range 2 {
			actual, err := inventoryServer.ListInventory(t.Context(), request)
			require.NoError(t, err)
			require.EqualExportedValues(t, expected, actual)
		}
		objectCount += len(expected.Fingerprints) / fingerprintSize
		request = buildNextRequest(request, expected)
	}
	require.Equal(t, 100, objectCount)

	_, err := inventoryServer.ListInventory(t.Context(), &wire.ListInventoryRequest{Limit: maxPageLimit + 1})
	require.ErrorContains(t, err, "limit")
}

func TestDestinationErrorNeverCountsAsAbsence(t *testing.T) {
	for _, method := range []string{"List", "ReadMetadata", "Stat", "ReadRange"} {
		f := newFixture(t)
		f.addObjects(1)
		f.runJob()
		f.destinations[1].PutObject(formatKey(0), "x")
		f.destinations[1].Intercept = failOperation(method, "", store.ErrUnavailable)
		f.startJob()
		require.ErrorIs(t, runListing(t.Context(), f.config), store.ErrUnavailable, method)
		require.Empty(t, f.batches)
	}
}
