package workstore

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/store/retry"
)

func createWorkStore(t *testing.T) (directory string) {
	directory = filepath.Join(t.TempDir(), "work")
	_, err := Initialize(t.Context(), directory, false)
	require.NoError(t, err)
	return directory
}

// openWithoutRetries opens directory as a gateway does, but returns transient errors at once.
func openWithoutRetries(t *testing.T, directory string) *local.Store {
	work, err := local.Open(directory, local.SyncFiles)
	require.NoError(t, err)
	work.RootCheck = NewRootCheck(directory)
	return work
}

// callEachMethod returns the result of each method of store.Metadata.
func callEachMethod(t *testing.T, work store.Metadata) []error {
	createErr := work.CreateMetadata(t.Context(), "jobs/file", nil)
	_, readErr := work.ReadMetadata(t.Context(), "jobs/file")
	var listErr error
	for _, err := range work.ListMetadata(t.Context(), "jobs") {
		listErr = err
	}
	return []error{
		createErr, readErr, listErr,
		work.WriteMetadata(t.Context(), "jobs/file", nil), work.DeleteMetadata(t.Context(), "jobs/file"),
	}
}

func TestDirectoryWithoutTheIdentityIsAnOutage(t *testing.T) {
	directory := createWorkStore(t)
	opened, err := backend.Open(t.Context(), directory, store.Options{})
	require.NoError(t, err)
	pinned, err := PinCurrent(t.Context(), opened, directory)
	require.NoError(t, err)
	gatewayStore := openWithoutRetries(t, directory)
	requireSuccess := func(work store.Metadata) {
		for _, err := range callEachMethod(t, work) {
			require.NoError(t, err)
		}
	}
	requireOutage := func(gatewayCause, pinnedCause error) {
		for _, err := range callEachMethod(t, gatewayStore) {
			require.ErrorIs(t, err, gatewayCause)
			require.True(t, retry.IsTransient(err))
		}
		for _, err := range callEachMethod(t, pinned) {
			require.ErrorIs(t, err, pinnedCause)
			require.ErrorIs(t, err, store.ErrOutage)
		}
	}
	requireSuccess(gatewayStore)

	require.NoError(t, os.Rename(directory, directory+".share"))
	requireOutage(ErrNoIdentity, ErrNoIdentity)
	require.NoError(t, os.Mkdir(directory, 0o700), "a missing root must not be created")
	requireOutage(ErrNoIdentity, ErrNoIdentity)
	require.NoError(t, os.Remove(directory), "the mount point must stay empty")
	require.NoError(t, os.Rename(createWorkStore(t), directory))
	requireOutage(ErrOtherIdentity, ErrIdentityChanged)

	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(directory+".share", directory))
	requireSuccess(gatewayStore)
	requireSuccess(pinned)
	_, err = Initialize(t.Context(), directory, true)
	require.NoError(t, err)
	requireSuccess(gatewayStore)
}

func TestUnmountAfterAnyCheckOfAWriteLeavesTheMountPointEmpty(t *testing.T) {
	for unmountIndex, isUnmounted := 0, true; isUnmounted; unmountIndex++ {
		directory := createWorkStore(t)
		work := openWithoutRetries(t, directory)
		checkContent := work.RootCheck.CheckContent
		checkIndexes := make(chan int, 1) // The final syncs of a write are concurrent.
		checkIndexes <- 0
		work.RootCheck.CheckContent = func(content []byte, isFound bool) error {
			checkIndex := <-checkIndexes
			defer func() { checkIndexes <- checkIndex + 1 }()
			if checkIndex == unmountIndex {
				require.NoError(t, os.Rename(directory, directory+".share"))
				require.NoError(t, os.Mkdir(directory, 0o700))
			}
			return checkContent(content, isFound)
		}
		err := work.WriteMetadata(t.Context(), "jobs/file", nil)
		if isUnmounted = unmountIndex < <-checkIndexes; isUnmounted {
			require.NoError(t, os.Remove(directory), "the mount point must stay empty")
			directory += ".share"
		}
		if err == nil {
			require.FileExists(t, filepath.Join(directory, store.MetadataDirectory, "jobs/file"))
		} else {
			require.ErrorIs(t, err, ErrNoIdentity)
		}
	}
}
