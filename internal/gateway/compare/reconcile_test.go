package compare

import (
	"context"
	"io/fs"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func (f *fixture) reconcileEntries(entries []manifest.Entry) StagedParts {
	staged, err := f.newReconciler().Reconcile(f.t.Context(), entries)
	require.NoError(f.t, err)
	return staged
}

func TestReconcileLeavesOnlyMissingParts(t *testing.T) {
	const partCount = 100
	f := newFixture(t)
	f.setExisting(decision.ReplaceExisting)
	partSize := f.config.Layout.ChunkBytes
	f.source.PutObject("large", strings.Repeat("n", int(partCount*partSize)))
	f.destinations[0].PutObject("large", strings.Repeat("o", int(partCount*partSize)))
	f.listJob()

	expected := map[units.Bytes]uint32{0: 0b10, 7: 0b01, 8: 0b11, 50: 0b01, 99: 0b11}
	for partIndex := range units.Bytes(partCount) {
		for i := range bitmask.IterateIndexes(0b11 &^ expected[partIndex]) {
			f.destinations[i].stagedParts = append(f.destinations[i].stagedParts,
				store.Part{Offset: partIndex * partSize, Length: partSize})
		}
	}
	f.destinations[0].Intercept = failOperation("ReadRange", "", errInjected) // A range must not hash the old version.
	missingMasks := map[units.Bytes]uint32{}
	segments := f.readSegments()
	for _, segment := range segments[:len(segments)-1] {
		staged := f.reconcileEntries(segment.Entries)
		entry := segment.Entries[0]
		for offset := entry.Offset; offset < entry.Offset+entry.Length; offset += partSize {
			if mask := entry.GetNeedMask() &^ staged.GetMask(0, offset); mask != 0 {
				missingMasks[offset/partSize] = mask
			}
		}
	}
	require.Equal(t, expected, missingMasks)
}

func TestReconcileAdoptsObjectsPublishedWithoutReceipt(t *testing.T) {
	for _, content := range []string{"", "small", strings.Repeat("l", 20_000)} {
		f := newFixture(t)
		f.source.PutObject("key", content)
		preexisting := f.destinations[1].PutObject("key", content)
		entries := f.listJob()
		entries = entries[len(entries)-1:]
		require.Equal(t, []uint32{0b01, 0b10}, []uint32{entries[0].GetNeedMask(), entries[0].SelectMask(decision.Recording)})

		f.destinations[0].PutObject("unrelated", "")
		published := f.destinations[0].PutObject("key", content)
		f.reconcileEntries(entries)
		require.Zero(t, entries[0].GetNeedMask())
		require.EqualValues(t, 0b11, entries[0].SelectMask(decision.Recording))
		require.Equal(t, published.Version, entries[0].Decisions[0].Version)
		require.Equal(t, preexisting.Version, entries[0].Decisions[1].Version)
		require.Equal(t, checksum.HashObject([]byte(content)), entries[0].Checksum)
	}
}

func TestReconcileReadsNoContentOfVerifiedObjects(t *testing.T) {
	f := newFixture(t)
	f.source.PutObject("large", strings.Repeat("l", 20_000))
	f.source.PutObject("small", "s")
	f.runJob()
	f.source.Intercept = failOperation("ReadRange", "", errInjected)
	f.destinations[0].Intercept = f.source.Intercept
	for _, segment := range f.readSegments() {
		f.reconcileEntries(segment.Entries)
		entry := segment.Entries[0]
		require.Zero(t, entry.GetNeedMask())
		require.Equal(t, entry.Role == manifest.RoleRange, entry.SelectMask(decision.Recording) == 0)
	}
}

func TestReconcileDoesNotHashAnObjectThatWasEditedInPlace(t *testing.T) {
	f := newFixture(t)
	f.source.PutObject("large", strings.Repeat("o", 100_000))
	f.runJob()
	f.source.PutObject("large", strings.Repeat("n", 100_000))
	f.listJob()
	var readCount atomic.Int64
	f.source.Intercept = func(string, string) error {
		readCount.Add(1)
		return nil
	}
	for _, segment := range f.readSegments() {
		f.reconcileEntries(segment.Entries)
		require.EqualValues(t, 0b11, segment.Entries[0].GetNeedMask())
	}
	require.Zero(t, readCount.Load())
}

func TestReadErrorDuringHashingNeverAdoptsAnObject(t *testing.T) {
	f := newFixture(t)
	keys := []string{"changed-source", "unreadable-copy"}
	for _, key := range keys {
		f.source.PutObject(key, "x")
		f.destinations[0].PutObject(key, "x")
	}
	f.source.Intercept = failOperation("ReadRange", keys[0], store.ErrChanged)
	f.destinations[0].Intercept = failOperation("ReadRange", keys[1],
		&store.ObjectError{Key: keys[1], Err: fs.ErrPermission})
	entries := f.listJob()
	require.EqualValues(t, 0b01, entries[0].GetMask(decision.Fail))
	require.Equal(t, store.ErrChanged.Error(), entries[0].DescribeFailures(nil, 0b01))
	require.EqualValues(t, 0b01, entries[1].GetMask(decision.Fail))
	require.Equal(t, decision.UnreadableCopy, entries[1].Decisions[0].Reason)
	for _, entry := range entries {
		require.EqualValues(t, 0b10, entry.GetNeedMask(), entry.Key)
	}

	f.setExisting(decision.ReplaceExisting)
	entries = f.listJob()
	require.EqualValues(t, 0b01, entries[0].GetMask(decision.Fail))
	require.EqualValues(t, 0b11, entries[1].GetNeedMask())
}

func TestReconcileFailsAVersionWithTwoChecksums(t *testing.T) {
	f := newFixture(t)
	f.source.PutObject("key", "x")
	f.destinations[0].PutObject("key", "x")
	entries := f.listJob()
	f.source.CorruptObject("key", "y")
	f.destinations[1].PutObject("key", "y")
	f.reconcileEntries(entries)
	require.EqualValues(t, 0b10, entries[0].GetMask(decision.Fail))
	require.Equal(t, store.ErrChanged.Error(), entries[0].DescribeFailures(nil, 0b10))
	require.Equal(t, checksum.HashObject([]byte("x")), entries[0].Checksum, "the checksum of the adopted copy")
}

// restoredTimeDestination reports copies whose modification time came from their source's mtime attribute.
type restoredTimeDestination struct{ Destination }

func (d restoredTimeDestination) InspectObjects(
	ctx context.Context, request *wire.InspectObjectsRequest,
) (*wire.InspectObjectsResponse, error) {
	response, err := d.Destination.InspectObjects(ctx, request)
	for _, object := range response.GetObjects() {
		object.HasOtherMode = true
	}
	return response, err
}

func TestReconcileKeepsTheReceiptOfACopyWithARestoredTimeAfterItLeavesTheSource(t *testing.T) {
	f := newFixture(t)
	f.source.PutObject("present", "content")
	f.source.PutObject("removed", "content")
	f.runJob()
	f.source.DeleteObject("removed")
	for i, destination := range f.config.Destinations {
		f.config.Destinations[i] = restoredTimeDestination{destination}
	}
	entries := f.readEntries()
	f.reconcileEntries(entries)
	for i, expectedModeTimeMask := range []uint32{0b11, 0} {
		require.EqualValues(t, 0b11, entries[i].SelectMask(decision.Recording))
		require.Equal(t, expectedModeTimeMask, entries[i].GetMask(decision.SetMode))
	}
}
