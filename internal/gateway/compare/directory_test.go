package compare

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func openDirectory(t *testing.T, path string) store.Store {
	directory, err := backend.Open(t.Context(), path, store.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, directory.Close()) })
	return directory
}

// copyWithWriter lists a job, and copies all of its objects through the destination's writer.
func (f *fixture) copyWithWriter(destination store.Store) {
	t := f.t
	ctx := f.t.Context()
	var objects []store.WholeObject
	for _, entry := range f.listJob() {
		content := make([]byte, entry.Size)
		_, err := f.config.Source.ReadRange(ctx, entry.Object, 0, content)
		require.NoError(t, err)
		objects = append(objects,
			store.WholeObject{Source: entry.Object, Checksum: checksum.HashObject(content), Content: content})
	}
	writer, err := destination.OpenWriter(ctx, f.config.JobID, "gateway")
	require.NoError(t, err)
	results, err := writer.PutObjects(ctx, objects)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	receipts := make([]receipt.Receipt, len(objects))
	for i, object := range objects {
		require.NoError(t, results[i].Err)
		receipts[i] = receipt.Receipt{
			Key: object.Source.Key, Size: object.Source.Size, Kind: object.Source.Kind, Checksum: object.Checksum,
			SourceVersion: object.Source.Version, DestinationVersion: results[i].Version, SourceID: testSourceID,
		}
	}
	require.NoError(t, receipt.WriteFile(ctx, destination, receipt.FileID{JobID: f.config.JobID, Pass: &wire.Pass{}},
		receipts))
}

func TestMissingSourceFailsTheListing(t *testing.T) {
	f := newFixture(t)
	sourcePath := filepath.Join(t.TempDir(), "missing")
	f.config.Source = openDirectory(t, sourcePath)
	err := runListing(t.Context(), f.config)
	require.ErrorIs(t, err, store.ErrNotFound)
	require.ErrorContains(t, err, sourcePath)
}

func TestRerunBetweenDirectoriesFindsOnlyChanges(t *testing.T) {
	sourcePath := t.TempDir()
	destinationPath := filepath.Join(t.TempDir(), "missing")
	modTime := time.Unix(1.7e9, 123)
	writeFile := func(root, key, content string) {
		path := filepath.Join(root, key)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
		require.NoError(t, os.Chtimes(path, modTime, modTime))
	}
	for _, key := range []string{"a/b", "a-b", "a.b", "a0", "altered", "deleted", "edited", "touched"} {
		writeFile(sourcePath, key, "old")
	}
	require.NoError(t, os.Mkdir(filepath.Join(sourcePath, "empty"), 0o755))
	require.NoError(t, os.Symlink("nowhere", filepath.Join(sourcePath, "link")))

	f := newFixture(t)
	destination := openDirectory(t, destinationPath)
	inventoryServer := NewInventoryServer(destination, Policy{SourceID: testSourceID}, 0, nil)
	defer inventoryServer.Close()
	f.config.Source = openDirectory(t, sourcePath)
	f.config.Destinations = []Destination{&testDestination{inventoryServer: inventoryServer}}
	f.copyWithWriter(destination)
	writeFile(destinationPath, "empty/older", "old")
	summary, err := receipt.Verify(t.Context(), destination, receipt.Scope{}, 4, func(receipt.Result) error { return nil })
	require.NoError(t, err)
	require.EqualValues(t, 10, summary.ObjectsVerified)

	storetest.WaitForTimestampTick(t)
	writeFile(sourcePath, "edited", "new")
	writeFile(sourcePath, "touched", "old")
	writeFile(destinationPath, "altered", "new")
	require.NoError(t, os.Remove(filepath.Join(destinationPath, "deleted")))
	keys := map[decision.Action][]string{}
	for _, entry := range f.listJob() {
		keys[entry.Decisions[0].Action] = append(keys[entry.Decisions[0].Action], entry.Key)
	}
	require.Equal(t, map[decision.Action][]string{
		decision.Keep:    {"a-b", "a.b", "a/b", "a0", "link"},
		decision.Send:    {"deleted", "edited"},
		decision.Fail:    {"altered"},
		decision.Adopt:   {"touched"},
		decision.SetMode: {"empty/"}, // The older object changed the time of its directory.
	}, keys)
}
