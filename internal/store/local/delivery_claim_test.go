package local

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

// openDeliveringStore returns the store of one process.
func openDeliveringStore(t *testing.T, root string) *Store {
	s, err := Open(root, SyncFiles)
	require.NoError(t, err)
	s.DeliversOnce = true
	s.syncPath = func(string) error { return nil }
	return s
}

func rejectRenameModes(source, target confinedPath, mode renameMode) error {
	if mode != renameReplace {
		return unix.EINVAL
	}
	return renameFile(source, target, mode)
}

// deliverObject publishes an object of four parts at "key", whole or as an upload.
func deliverObject(writer store.Writer, isUpload bool, replaceable store.Version) (store.Version, error) {
	ctx := context.Background()
	multipart := generateMultipart("key")
	if !isUpload {
		multipart.Object.KeepsExisting, multipart.Object.ReplaceableVersion = true, replaceable
		results, err := writer.PutObjects(ctx, []store.WholeObject{multipart.Object})
		if err != nil {
			return "", err
		}
		return results[0].Version, results[0].Err
	}
	for index := range multipart.Upload.CountParts() {
		part, content := multipart.GetPart(index)
		if err := writer.PutPart(ctx, multipart.Upload, part, store.Bytes(content)); err != nil {
			return "", err
		}
	}
	multipart.Upload.KeepsExisting, multipart.Upload.ReplaceableVersion = true, replaceable
	version, _, err := writer.CompleteUpload(ctx, multipart.Upload)
	return version, err
}

func TestDeliverOnceConformance(t *testing.T) {
	for _, rename := range []func(_, _ confinedPath, _ renameMode) error{renameFile, rejectRenameModes} {
		var s *Store
		storetest.RunDeliverOnce(t, storetest.Config{PartSize: units.KiB, OpenStore: func(t *testing.T) store.Store {
			s = openDeliveringStore(t, t.TempDir())
			s.renameFile = rename
			return s
		}}, func(t *testing.T, key string) { require.NoError(t, os.Remove(s.resolvePath(key))) })
	}
}

// At one of its syncs or renames, the first writer stalls while the consumer takes the key and a second writer delivers it.
func TestObjectIsDeliveredExactlyOnceWhereverItsWriterStalls(t *testing.T) {
	for _, test := range []struct{ isUpload, isFenced bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			for stallIndex, hasStalled := int64(1), true; hasStalled; stallIndex++ {
				root := t.TempDir()
				first, second := openDeliveringStore(t, root), openDeliveringStore(t, root)
				second.outcomeTimeout = 0
				firstWriter, secondWriter := storetest.OpenWriter(t, first, "first"), storetest.OpenWriter(t, second, "second")
				var takenCount, stepCount atomic.Int64
				takeKey := func() {
					if os.Remove(first.resolvePath("key")) == nil {
						takenCount.Add(1)
					}
				}
				deliverAgain := func() {
					takeKey()
					_, err := deliverObject(secondWriter, test.isUpload, "")
					assert.NoError(t, err, "step %d", stallIndex)
					takeKey()
				}
				var stall sync.Mutex
				runStep := func() {
					stall.Lock()
					defer stall.Unlock()
					if stepCount.Add(1) != stallIndex {
						return
					}
					if test.isFenced {
						assert.NoError(t, second.FenceWriter(context.Background(), storetest.JobID, "first"))
					}
					deliverAgain()
				}
				first.syncPath = func(string) error {
					runStep()
					return nil
				}
				first.renameFile = func(source, target confinedPath, mode renameMode) error {
					runStep()
					defer runStep()
					return renameFile(source, target, mode)
				}
				_, _ = deliverObject(firstWriter, test.isUpload, "") // A revoked call fails, and is repeated below.
				hasStalled = stepCount.Load() >= stallIndex
				deliverAgain()
				require.EqualValues(t, 1, takenCount.Load(), "step %d", stallIndex)
			}
		})
	}
}

func TestFailedDeliveryIsNotCountedAsConsumed(t *testing.T) {
	for _, isUpload := range []bool{false, true} {
		s := openDeliveringStore(t, t.TempDir())
		writer := storetest.OpenWriter(t, s, "gateway")
		writeTestFile(t, s, "key", "another program's")
		_, err := deliverObject(writer, isUpload, "")
		require.ErrorIs(t, err, store.ErrExists)
		require.NoError(t, os.Remove(s.resolvePath("key")))
		version, err := deliverObject(writer, isUpload, "")
		require.NoError(t, err)
		require.Equal(t, version, statTestKey(t, s, "key").Version)
	}
}

func TestKeyThatIsTakenDuringARepeatedDeliveryIsNotCreatedAgain(t *testing.T) {
	s := openDeliveringStore(t, t.TempDir())
	writer := storetest.OpenWriter(t, s, "gateway")
	for _, key := range []string{"key", "directory/"} {
		object := storetest.NewObject(key, nil)
		storetest.PutObjects(t, writer, object)
		if key == "key" {
			interceptNextSync(s, func(string) error { return os.Remove(s.resolvePath(key)) })
		} else {
			require.NoError(t, os.Remove(s.resolvePath(key)))
		}
		require.Equal(t, store.VersionConsumed, storetest.PutObjects(t, writer, object)[0].Version)
		storetest.RequireMissing(t, s, key)
	}
}

func TestSentinelIsDeliveredAgain(t *testing.T) {
	s := openDeliveringStore(t, t.TempDir())
	s.IsSentinel = func(key string) bool { return key == "sentinel" }
	writer := storetest.OpenWriter(t, s, "gateway")
	for range 2 {
		storetest.PutObjects(t, writer, storetest.NewObject("sentinel", nil))
		require.NoError(t, os.Remove(s.resolvePath("sentinel")))
	}
}

func TestInterruptedReplacementOfATakenKeyFailsUntilTheNextJob(t *testing.T) {
	root := t.TempDir()
	first, second := openDeliveringStore(t, root), openDeliveringStore(t, root)
	writeTestFile(t, first, "key", "old")
	replaceable := statTestKey(t, first, "key").Version
	first.renameFile = func(source, target confinedPath, mode renameMode) error {
		err := renameFile(source, target, mode)
		if mode == renameExchange {
			assert.NoError(t, second.FenceWriter(context.Background(), storetest.JobID, "first"))
		}
		return err
	}
	_, err := deliverObject(storetest.OpenWriter(t, first, "first"), false, replaceable)
	require.ErrorIs(t, err, store.ErrFenced)
	require.NoError(t, os.Remove(first.resolvePath("key")))

	_, err = deliverObject(storetest.OpenWriter(t, second, "second"), false, replaceable)
	storetest.RequireObjectError(t, err, "key")
	require.ErrorIs(t, err, store.ErrUnresolved)
	next, err := second.OpenWriter(t.Context(), "next-job", "gateway")
	require.NoError(t, err)
	defer next.Close()
	_, err = deliverObject(next, false, "")
	require.NoError(t, err)
	require.FileExists(t, first.resolvePath("key"))
}

func TestClaimWhoseStagingDirectoryIsLostIsNotCountedAsConsumed(t *testing.T) {
	s := openDeliveringStore(t, t.TempDir())
	s.outcomeTimeout = 0
	s.renameFile = func(_, _ confinedPath, _ renameMode) error {
		return cmp.Or(os.RemoveAll(s.resolvePath(stagingPrefix)), error(unix.ENOENT))
	}
	_, err := deliverObject(storetest.OpenWriter(t, s, "first"), false, "")
	require.Error(t, err)
	_, err = deliverObject(storetest.OpenWriter(t, s, "second"), false, "")
	require.ErrorIs(t, err, store.ErrUnresolved)
}

func TestDeletedObjectIsNotCountedAsConsumed(t *testing.T) {
	s := openDeliveringStore(t, t.TempDir())
	writer := storetest.OpenWriter(t, s, "gateway")
	for range 2 {
		version, err := deliverObject(writer, false, "")
		require.NoError(t, err)
		require.Equal(t, version, statTestKey(t, s, "key").Version)
		require.NoError(t, writer.DeleteObject(t.Context(), store.Deletion{Key: "key", Version: version}))
	}
	version, err := deliverObject(writer, false, "")
	require.NoError(t, err)
	require.NoError(t, os.Remove(s.resolvePath("key")))
	require.NoError(t, writer.DeleteObject(t.Context(), store.Deletion{Key: "key", Version: version}))
	version, err = deliverObject(writer, false, "")
	require.NoError(t, err)
	require.Equal(t, store.VersionConsumed, version, "the consumer, not the deletion, has removed it")
}

func TestFenceRemovesTheClaimsThatACrashedWriterWasDeleting(t *testing.T) {
	s := openDeliveringStore(t, t.TempDir())
	writer := storetest.OpenWriter(t, s, "gateway")
	_, err := deliverObject(writer, false, "")
	require.NoError(t, err)
	// The writer stops after the first step of DeleteMetadata.
	claimsPath := s.resolvePath(metadataPrefix + store.PublicationDirectory)
	require.NoError(t, os.Rename(claimsPath, writer.(*Writer).generateStagingPath()))

	require.NoError(t, s.FenceWriter(t.Context(), storetest.JobID, "gateway"))
	require.NoError(t, s.FinishJob(t.Context(), storetest.JobID))
	require.Empty(t, listFiles(t, s.resolvePath(stagingPrefix)))
}
