package backend_test

import (
	"context"
	"errors"
	"iter"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/store/synthetic"
)

func openStore(t *testing.T, location string, admit store.AdmitFunc) store.Store {
	opened, err := backend.Open(t.Context(), location, store.Options{Admit: admit})
	require.NoError(t, err)
	return opened
}

func TestDirectoryConformance(t *testing.T) {
	for _, syncMode := range []string{"hedged", "fsync"} {
		t.Run(syncMode, func(t *testing.T) {
			t.Parallel()
			storetest.RunSuite(t, storetest.Config{PartSize: units.KiB, OpenStore: func(t *testing.T) store.Store {
				return openStore(t, "file://"+t.TempDir()+"/missing/root?sync="+syncMode, nil)
			}})
		})
	}
}

func TestInvalidLocationNamesTheCause(t *testing.T) {
	for location, expected := range map[string]string{
		"":                       "empty directory path",
		"ftp://localhost/data":   `unsupported URL scheme "ftp"`,
		"file://relative/data":   `host "relative"`,
		"file:///data?sync=none": `invalid sync mode "none"`,
		"file:///data?mode=1":    `parameters "mode=1"`,
	} {
		_, err := backend.Open(t.Context(), location, store.Options{})
		require.ErrorContains(t, err, expected)
	}
}

func TestReadingMissingRootCreatesNothing(t *testing.T) {
	root := filepath.Join(t.TempDir(), "missing")
	source := openStore(t, root, nil)
	err := findListError(t, source)
	require.ErrorIs(t, err, store.ErrNotFound)
	require.ErrorContains(t, err, root)
	storetest.RequireMissing(t, source, "key")
	_, err = source.ReadMetadata(t.Context(), "owner")
	require.ErrorIs(t, err, store.ErrNotFound)
	require.Empty(t, storetest.CollectItems(t, source.ListMetadata(t.Context(), "receipts")))
	require.NoError(t, source.DeleteMetadata(t.Context(), "receipts"))
	require.NoDirExists(t, root)
}

func findListError(t *testing.T, source store.Store) error {
	for _, err := range source.List(t.Context(), store.KeyRange{}) {
		if err != nil {
			return err
		}
	}
	return nil
}

// faultyStore fails reads until recoveryTime, and ends each listing with an error after listLimit keys.
type faultyStore struct {
	store.Store
	recoveryTime time.Time
	listLimit    int
	readCount    int64
	// failingKey, if set, is the only key whose reads fail.
	failingKey string
}

func newFaultyStore(t *testing.T, outage time.Duration, listLimit int) (*faultyStore, []store.Object) {
	source, err := synthetic.Open("synthetic://?objects=100&size=10&spread=0")
	require.NoError(t, err)
	return &faultyStore{Store: source, recoveryTime: time.Now().Add(outage), listLimit: listLimit},
		storetest.CollectItems(t, source.List(t.Context(), store.KeyRange{}))
}

func (s *faultyStore) ReadRange(
	ctx context.Context, object store.Object, offset units.Bytes, buffer []byte,
) (store.Attributes, error) {
	s.readCount++
	if time.Now().Before(s.recoveryTime) && (s.failingKey == "" || object.Key == s.failingKey) {
		return nil, syscall.EIO
	}
	return s.Store.ReadRange(ctx, object, offset, buffer)
}

func (s *faultyStore) List(ctx context.Context, keys store.KeyRange) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		keyCount := 0
		for object, err := range s.Store.List(ctx, keys) {
			keyCount++
			if keyCount > s.listLimit {
				object = store.Object{}
				err = syscall.EIO
			}
			if !yield(object, err) || err != nil {
				return
			}
		}
	}
}

func TestReadsThatFailForFiveSecondsAreRetriedAndAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		faulty, objects := newFaultyStore(t, 5*time.Second, 1)
		var admittedReads int64
		source := backend.WrapStore(faulty, func(_ context.Context, usage store.Usage) error {
			admittedReads += usage.Reads
			return nil
		})
		_, err := source.ReadRange(t.Context(), objects[0], 0, make([]byte, 10))
		require.NoError(t, err)
		require.Greater(t, faulty.readCount, int64(1))
		require.Equal(t, faulty.readCount, admittedReads)
	})
}

func TestPersistentReadErrorFailsOnlyTheObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		faulty, objects := newFaultyStore(t, time.Hour, 100)
		faulty.failingKey = objects[0].Key
		start := time.Now()
		_, err := backend.WrapStore(faulty, nil).ReadRange(t.Context(), objects[0], 0, make([]byte, 10))
		storetest.RequireObjectError(t, err, objects[0].Key)
		require.ErrorIs(t, err, syscall.EIO)
		require.NotErrorIs(t, err, store.ErrNotFound)
		require.NotErrorIs(t, err, store.ErrUnavailable)
		require.InDelta(t, 31, time.Since(start).Seconds(), 1)
	})
}

func TestPersistentStoreOutageIsUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		faulty, objects := newFaultyStore(t, time.Hour, 0)
		source := backend.WrapStore(faulty, nil)
		_, err := source.ReadRange(t.Context(), objects[0], 0, make([]byte, 10))
		require.ErrorIs(t, err, store.ErrUnavailable)
		require.ErrorIs(t, findListError(t, source), store.ErrUnavailable)
	})
}

func TestListableStoreWithoutReadableObjectsIsUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		faulty, objects := newFaultyStore(t, time.Hour, 100)
		_, err := backend.WrapStore(faulty, nil).ReadRange(t.Context(), objects[50], 0, make([]byte, 10))
		require.ErrorIs(t, err, store.ErrUnavailable)
	})
}

func TestInterruptedListingYieldsEachKeyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		faulty, expected := newFaultyStore(t, 0, 7)
		require.Equal(t, expected,
			storetest.CollectItems(t, backend.WrapStore(faulty, nil).List(t.Context(), store.KeyRange{})))
	})
}

func TestCancellationEndsRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		faulty, objects := newFaultyStore(t, time.Hour, 1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := backend.WrapStore(faulty, nil).ReadRange(ctx, objects[0], 0, nil)
		require.Equal(t, context.DeadlineExceeded, err)
	})
}

func TestAdmissionErrorCancelsRequestsButNotCleanup(t *testing.T) {
	errBudget := errors.New("budget exhausted")
	root := t.TempDir()
	destination := openStore(t, root, func(context.Context, store.Usage) error { return errBudget })
	_, err := storetest.OpenWriter(t, destination, "gateway").PutObjects(t.Context(),
		[]store.WholeObject{storetest.NewObject("key", nil)})
	require.Equal(t, errBudget, err)
	require.NoFileExists(t, filepath.Join(root, "key"))
	require.Equal(t, errBudget, findListError(t, destination))
	require.NoError(t, destination.FinishJob(t.Context(), storetest.JobID))
}
