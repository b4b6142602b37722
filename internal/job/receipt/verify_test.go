package receipt

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

// newCompleteCopy returns a destination with a completion marker and one receipt file per key.
func newCompleteCopy(t *testing.T, keys ...string) *fakestore.Store {
	destination := fakestore.New()
	for i, key := range keys {
		object := destination.PutObject(key, "data")
		receipt := Receipt{
			Key:                key,
			Size:               object.Size,
			Checksum:           checksum.HashObject([]byte("data")),
			DestinationVersion: object.Version,
		}
		require.NoError(t, WriteFile(t.Context(), destination, newFileID(1, i), []Receipt{receipt}))
	}
	require.NoError(t, WriteMarker(t.Context(), unfencedWriter{destination},
		Marker{Origin: Origin{JobID: "job-1"}, Objects: int64(len(keys))}))
	return destination
}

func runVerify(t *testing.T, destination store.Store) (Summary, []string) {
	var outcomes []string
	summary, err := Verify(t.Context(), destination, Scope{}, 4, func(result Result) error {
		outcomes = append(outcomes, result.Key+" "+string(result.Status))
		return nil
	})
	require.NoError(t, err)
	return summary, outcomes
}

func TestVerifyClassifiesEachObject(t *testing.T) {
	destination := newCompleteCopy(t, "deleted", "denied", "flipped", "intact", "touched", "truncated")
	summary, _ := runVerify(t, destination)
	require.True(t, summary.IsComplete())
	require.EqualValues(t, 6*len("data"), summary.BytesVerified)

	destination.DeleteObject("deleted")
	destination.CorruptObject("flipped", "dat`")
	destination.PutObject("touched", "data")
	destination.PutObject("truncated", "d")
	destination.Intercept = func(method, key string) error {
		if method == "ReadRange" && key == "denied" {
			return &store.ObjectError{Key: key, Err: fs.ErrPermission}
		}
		return nil
	}
	for range 2 { // An invalidated receipt gives the same result.
		summary, outcomes := runVerify(t, destination)
		require.False(t, summary.IsComplete())
		require.Empty(t, summary.InvalidationFailure)
		require.Equal(t, []string{
			"deleted missing",
			"denied unreadable",
			"flipped altered",
			"intact verified",
			"touched verified",
			"truncated altered",
		}, outcomes)
	}
}

func TestVerifyInvalidatesTheReceiptOfABadBlockButNotOfADenial(t *testing.T) {
	causes := map[string]error{"bad block": syscall.EIO, "denied": syscall.EACCES}
	destination := newCompleteCopy(t, "bad block", "denied")
	destination.Intercept = func(method, key string) error {
		if method == "ReadRange" {
			return &store.ObjectError{Key: key, Err: causes[key]}
		}
		return nil
	}
	_, outcomes := runVerify(t, destination)
	require.Equal(t, []string{"bad block unreadable", "denied unreadable"}, outcomes)
	table, err := OpenTable(t.Context(), destination)
	require.NoError(t, err)
	receipts, err := table.LookupKeys(t.Context(), []string{"bad block", "denied"})
	require.NoError(t, err)
	require.Empty(t, receipts[0].DestinationVersion)
	require.NotEmpty(t, receipts[1].DestinationVersion)
}

func TestVerifyRequiresTheMarkerAndAllReceipts(t *testing.T) {
	receiptName := newCompleteCopy(t, "a").GetMetadataNames(receiptDirectory)[0]
	for _, name := range []string{markerName, receiptName} {
		destination := newCompleteCopy(t, "a", "b")
		require.NoError(t, destination.WriteMetadata(t.Context(), name, []byte("corrupt")))
		summary, outcomes := runVerify(t, destination)
		require.False(t, summary.IsComplete())
		require.Subset(t, outcomes, []string{"b verified", ".hopcopy/" + name + " corrupt_metadata"})

		require.NoError(t, destination.DeleteMetadata(t.Context(), name))
		summary, _ = runVerify(t, destination)
		require.False(t, summary.IsComplete())
		require.Zero(t, summary.CorruptMetadataFiles)
	}
}

func TestVerifyAcceptsARecordedReceiptOnlyIfItIsNewer(t *testing.T) {
	for unixSeconds, expected := range map[int64]string{1: "a verified", -1: "a altered"} {
		destination := newCompleteCopy(t, "a")
		object := destination.PutObject("a", "next")
		id := newFileID(2, 0)
		require.NoError(t, WriteFile(t.Context(), destination, id, []Receipt{{
			Key: "a", Size: object.Size, Checksum: checksum.HashObject([]byte("next")), DestinationVersion: object.Version,
			JobID: id.JobID, UnixSeconds: unixSeconds,
		}}))
		table, err := OpenTable(t.Context(), destination)
		require.NoError(t, err)
		require.NoError(t, table.WriteDelivery(t.Context(), &Delivery{Origin: Origin{JobID: id.JobID}}))
		require.NoError(t, destination.DeleteMetadata(t.Context(), formatPassDirectory(id.JobID, id.Pass)))
		_, outcomes := runVerify(t, destination)
		require.Equal(t, []string{expected}, outcomes)
	}
}

func TestVerifyWorksOnAReadOnlyDestination(t *testing.T) {
	destination := newCompleteCopy(t, "a")
	destination.CorruptObject("a", "DATA")
	destination.Intercept = func(method, _ string) error {
		if method == "WriteMetadata" {
			return store.ErrUnavailable
		}
		return nil
	}
	summary, outcomes := runVerify(t, destination)
	require.Equal(t, []string{"a altered"}, outcomes)
	require.Contains(t, summary.InvalidationFailure, store.ErrUnavailable.Error())
}

func TestVerifyIsIncompleteIfAJobStartsMeanwhile(t *testing.T) {
	for _, completes := range []bool{false, true} {
		destination := newCompleteCopy(t, "a")
		summary, err := Verify(t.Context(), destination, Scope{}, 4, func(Result) error {
			if completes {
				return WriteMarker(t.Context(), unfencedWriter{destination}, Marker{Origin: Origin{JobID: "job-2"}, Objects: 1})
			}
			return destination.DeleteMetadata(t.Context(), markerName)
		})
		require.NoError(t, err)
		require.False(t, summary.IsComplete())
	}
}

func TestVerifyContinuesAfterAnUnreadableDirectory(t *testing.T) {
	destination := newCompleteCopy(t, "private/a", "public/a")
	destination.Intercept = func(_, key string) error {
		if key == "private/a" {
			return errors.Join(store.ErrUnavailable, fs.ErrPermission)
		}
		return nil
	}
	_, outcomes := runVerify(t, destination)
	require.Equal(t, []string{"private/a unreadable", "public/a verified"}, outcomes)
}

type unfencedWriter struct{ store.Metadata }

func (w unfencedWriter) WriteRevocableMetadata(ctx context.Context, name string, content []byte) error {
	return w.WriteMetadata(ctx, name, content)
}

func TestVerifyKeepsAllReadersBusy(t *testing.T) {
	const readerCount = 40
	for name, sizes := range map[string][]units.Bytes{
		"one large object":   {(readerCount + 1) * store.HashRangeBytes},
		"many small objects": slices.Repeat([]units.Bytes{1}, 2*readerCount),
	} {
		synctest.Test(t, func(t *testing.T) {
			destination := fakestore.New()
			for i, size := range sizes {
				object := destination.PutObject(fmt.Sprintf("%03d", i), string(make([]byte, size)))
				require.NoError(t, WriteFile(t.Context(), destination, newFileID(1, i), []Receipt{{Key: object.Key, Size: size}}))
			}
			var blockedCount atomic.Int64
			release := make(chan struct{})
			destination.Intercept = func(method, _ string) error {
				if method == "ReadRange" {
					blockedCount.Add(1)
					<-release
				}
				return nil
			}
			go func() {
				synctest.Wait()
				assert.EqualValues(t, readerCount, blockedCount.Load(), name)
				close(release)
			}()
			_, err := Verify(t.Context(), destination, Scope{}, readerCount, func(Result) error { return nil })
			require.NoError(t, err)
		})
	}
}

func TestVerifyKeepsTheReceiptAfterATransientReadError(t *testing.T) {
	destination := newCompleteCopy(t, "no descriptors", "once")
	var hasFailed atomic.Bool
	destination.Intercept = func(method, key string) error {
		switch {
		case method == "ReadRange" && key == "no descriptors":
			return &store.ObjectError{Key: key, Err: syscall.EMFILE}
		case method == "ReadRange" && !hasFailed.Swap(true):
			return &store.ObjectError{Key: key, Err: syscall.EIO}
		}
		return nil
	}
	_, outcomes := runVerify(t, destination)
	table, err := OpenTable(t.Context(), destination)
	require.NoError(t, err)
	for stored, err := range table.Iterate(t.Context(), "", "") {
		require.NoError(t, err)
		require.NotEmpty(t, stored.DestinationVersion, stored.Key)
	}
	require.Equal(t, []string{"no descriptors unreadable", "once verified"}, outcomes)
}

func TestCorruptCopyKeepsItsReceiptIfVerifyCannotWrite(t *testing.T) {
	destination := newCompleteCopy(t, "key")
	destination.CorruptObject("key", "DATA")
	destination.Intercept = func(method, _ string) error {
		if method == "WriteMetadata" {
			return store.ErrUnavailable
		}
		return nil
	}
	runVerify(t, destination)

	table, err := OpenTable(t.Context(), destination)
	require.NoError(t, err)
	receipts, err := table.LookupKeys(t.Context(), []string{"key"})
	require.NoError(t, err)
	object, err := destination.Stat(t.Context(), "key")
	require.NoError(t, err)
	require.True(t, receipts[0].MatchesObject(object), "the next job counts the copy as unchanged")
}

func TestVerifyAcceptsAnObjectAfterOneCorruptRead(t *testing.T) {
	destination := newCompleteCopy(t, "key")
	contents := []string{"dat`", "data"}
	destination.Intercept = func(method, key string) error {
		if method == "ReadRange" && len(contents) > 0 {
			destination.CorruptObject(key, contents[0])
			contents = contents[1:]
		}
		return nil
	}
	_, outcomes := runVerify(t, destination)
	require.Equal(t, []string{"key verified"}, outcomes)
}

func TestVerifyAdvisesDeletingAnAlteredCopyThatWasWithdrawn(t *testing.T) {
	destination := fakestore.New()
	destination.PutObject("removed", "edit")
	destination.PutObject("withdrawn", "edit")
	require.NoError(t, WriteFile(t.Context(), destination, newFileID(1, 0), []Receipt{
		{Key: "removed", State: StateRemovedAtSource}, {Key: "withdrawn", State: StateRemovedAtSource, Flags: FlagExcluded},
	}))
	causes := map[string]string{}
	_, err := Verify(t.Context(), destination, Scope{}, 4, func(result Result) error {
		causes[result.Key] = result.Cause
		return nil
	})
	require.NoError(t, err)
	require.Contains(t, causes["removed"], "restore it from a backup")
	require.Contains(t, causes["withdrawn"], "delete this copy")
	require.NotContains(t, causes["withdrawn"], "the source no longer has")
}
