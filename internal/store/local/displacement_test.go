package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

const displacedKey = "directory/key"

// A displacingCall replaces or deletes version of displacedKey.
type displacingCall func(t *testing.T, s *Store, writer store.Writer, version store.Version) error

var displacingCalls = map[string]displacingCall{
	"PutObjects": func(t *testing.T, _ *Store, writer store.Writer, version store.Version) error {
		object := storetest.NewObject(displacedKey, []byte("new"))
		object.KeepsExisting, object.ReplaceableVersion = true, version
		results, err := writer.PutObjects(t.Context(), []store.WholeObject{object})
		if err != nil {
			return err
		}
		return results[0].Err
	},
	"CompleteUpload": func(t *testing.T, _ *Store, writer store.Writer, version store.Version) error {
		multipart := generateMultipart(displacedKey)
		multipart.PutParts(t, writer, 0, 1, 2, 3)
		multipart.Upload.KeepsExisting, multipart.Upload.ReplaceableVersion = true, version
		_, _, err := writer.CompleteUpload(t.Context(), multipart.Upload)
		return err
	},
	"DeleteObject": func(t *testing.T, _ *Store, writer store.Writer, version store.Version) error {
		return writer.DeleteObject(t.Context(), store.Deletion{Key: displacedKey, Version: version, KeptDepth: 1})
	},
	"SetModeAndTime": func(t *testing.T, s *Store, writer store.Writer, _ store.Version) error {
		require.NoError(t, os.Link(s.resolvePath(displacedKey), filepath.Join(t.TempDir(), "snapshot")))
		source := statTestKey(t, s, displacedKey)
		source.Mode = 0o600
		results, err := writer.(*Writer).SetModeAndTime(t.Context(),
			[]store.ModeTimeUpdate{{Source: source, Version: source.Version}})
		if err != nil {
			return err
		}
		return results[0].Err
	},
}

// Each of partnerEdits changes the file at path, and returns the path that then holds "edit".
var partnerEdits = map[string]func(path string) (string, error){
	"in place": func(path string) (string, error) { return path, os.WriteFile(path, []byte("edit"), 0o644) },
	"by rename": func(path string) (string, error) {
		return path, errors.Join(os.WriteFile(path+"~", []byte("edit"), 0o644), os.Rename(path+"~", path))
	},
	"by directory": func(path string) (string, error) {
		child := path + "/child"
		return child, errors.Join(os.Remove(path), os.Mkdir(path, 0o755), os.WriteFile(child, []byte("edit"), 0o644))
	},
}

// displacementFixture has a copy at displacedKey, and intercepts the renames of the store that writes.
type displacementFixture struct {
	store  *Store
	writer store.Writer
	// fencer is the store of another process.
	fencer   *Store
	version  store.Version
	warnings []string
	// onStep is called before and after each rename that the file system supports, with an index that counts from 0.
	onStep    func(stepIndex int)
	stepCount int
}

func newDisplacementFixture(t *testing.T, hasRenameModes bool) *displacementFixture {
	f := &displacementFixture{store: openTestStore(t), onStep: func(int) {}}
	f.writer = storetest.OpenWriter(t, f.store, "gateway")
	copied := storetest.NewObject(displacedKey, []byte("copy"))
	copied.Source.ModTime = time.Unix(1e9, 0)
	f.version = storetest.PutObjects(t, f.writer, copied)[0].Version
	var err error
	f.fencer, err = Open(f.store.root, SyncFiles)
	require.NoError(t, err)
	runStep := func() {
		f.stepCount++
		f.onStep(f.stepCount - 1)
	}
	for _, s := range []*Store{f.store, f.fencer} {
		s.Warn = func(message string) { f.warnings = append(f.warnings, message) }
		s.renameFile = func(source, target confinedPath, mode renameMode) error {
			if mode != renameReplace && !hasRenameModes {
				return unix.EINVAL
			} else if s == f.store {
				runStep()
				defer runStep()
			}
			return renameFile(source, target, mode)
		}
	}
	return f
}

func runDisplacementTests(t *testing.T, test func(t *testing.T, call displacingCall, hasRenameModes bool)) {
	for name, call := range displacingCalls {
		for _, hasRenameModes := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/hasRenameModes=%t", name, hasRenameModes), func(t *testing.T) {
				test(t, call, hasRenameModes)
			})
		}
	}
}

// readDataFiles returns the content of each file outside the metadata directory, or below displacedPrefix.
func (f *displacementFixture) readDataFiles(t *testing.T) map[string]string {
	contents := map[string]string{}
	for _, path := range listFiles(t, f.store.root) {
		if !strings.Contains(path, metadataPrefix) || strings.Contains(path, displacedPrefix) {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			contents[path] = string(content)
		}
	}
	return contents
}

func TestDisplacementOfAnUnchangedFileLeavesNoSlot(t *testing.T) {
	runDisplacementTests(t, func(t *testing.T, call displacingCall, hasRenameModes bool) {
		f := newDisplacementFixture(t, hasRenameModes)
		require.NoError(t, call(t, f.store, f.writer, f.version))
		current, _ := f.store.Stat(t.Context(), displacedKey)
		require.NotEqual(t, f.version, current.Version)
		for _, path := range listFiles(t, f.store.resolvePath(stagingPrefix)) {
			require.Contains(t, []string{keyRecordName, emptyFileName}, filepath.Base(path))
		}
		require.NoDirExists(t, f.store.resolvePath(displacedPrefix))
	})
}

// The writer stops for good at the step of the fence, as in a crash, or continues after it, as after a stall.
func TestEditAfterTheVersionCheckSurvivesAFenceAtEachStep(t *testing.T) {
	const stepCount = 4
	runDisplacementTests(t, func(t *testing.T, call displacingCall, hasRenameModes bool) {
		for editName, edit := range partnerEdits {
			for fenceStepIndex := range stepCount + 1 {
				f := newDisplacementFixture(t, hasRenameModes)
				description := fmt.Sprintf("edit %s, fence at step %d", editName, fenceStepIndex)
				var editedPath string
				f.onStep = func(stepIndex int) {
					var err error
					if stepIndex == 0 {
						editedPath, err = edit(f.store.resolvePath(displacedKey))
						assert.NoError(t, err)
					}
					if stepIndex == fenceStepIndex {
						assert.NoError(t, f.fencer.FinishJob(context.Background(), storetest.JobID))
						assert.Equal(t, map[string]string{editedPath: "edit"}, f.readDataFiles(t), description)
					}
				}
				err := call(t, f.store, f.writer, f.version)
				if fenceStepIndex >= f.stepCount && editName != "by directory" {
					require.True(t, errors.Is(err, store.ErrExists) || errors.Is(err, store.ErrChanged), "%s: %v", description, err)
				}
				require.NoError(t, f.fencer.FinishJob(t.Context(), storetest.JobID))
				require.Equal(t, map[string]string{editedPath: "edit"}, f.readDataFiles(t), description)
				require.Empty(t, f.warnings, description)
				require.Empty(t, listFiles(t, f.store.resolvePath(stagingPrefix)), description)
			}
		}
	})
}

func TestFenceRemovesADisplacedFileThatIsUnchanged(t *testing.T) {
	runDisplacementTests(t, func(t *testing.T, call displacingCall, hasRenameModes bool) {
		f := newDisplacementFixture(t, hasRenameModes)
		f.onStep = func(stepIndex int) {
			if stepIndex == 1 {
				assert.NoError(t, f.fencer.FenceWriter(context.Background(), storetest.JobID, "gateway"))
			}
		}
		require.ErrorIs(t, call(t, f.store, f.writer, f.version), store.ErrFenced)
		require.NoDirExists(t, f.store.resolvePath(displacedPrefix))
		successor := storetest.OpenWriter(t, f.fencer, "successor")
		if !strings.Contains(t.Name(), "SetModeAndTime") { // Its successor would compare the key again.
			require.NoError(t, call(t, f.fencer, successor, f.version))
		}
	})
}

func TestBothOfTwoEditsAroundTheDisplacementSurvive(t *testing.T) {
	runDisplacementTests(t, func(t *testing.T, call displacingCall, hasRenameModes bool) {
		f := newDisplacementFixture(t, hasRenameModes)
		path := f.store.resolvePath(displacedKey)
		f.onStep = func(stepIndex int) {
			if stepIndex < 2 {
				assert.NoError(t, os.WriteFile(path, fmt.Append(nil, "edit ", stepIndex), 0o644))
			}
		}
		require.Error(t, call(t, f.store, f.writer, f.version))
		require.NoError(t, f.fencer.FinishJob(t.Context(), storetest.JobID))
		records, err := filepath.Glob(f.store.resolvePath(displacedPrefix + "*" + keyFileSuffix))
		require.NoError(t, err)
		require.Len(t, records, 1)
		preservedPath := strings.TrimSuffix(records[0], keyFileSuffix)
		require.Equal(t, map[string]string{path: "edit 1", preservedPath: "edit 0", records[0]: displacedKey},
			f.readDataFiles(t))
		require.Len(t, f.warnings, 1)
		require.Contains(t, f.warnings[0], preservedPath)
	})
}

// A power loss can truncate the key record, which is not synced.
func TestDisplacedEditSurvivesTheLossOfItsKeyRecord(t *testing.T) {
	f := newDisplacementFixture(t, true)
	f.onStep = func(stepIndex int) {
		if stepIndex == 0 {
			assert.NoError(t, os.WriteFile(f.store.resolvePath(displacedKey), []byte("edit"), 0o644))
			return
		}
		for _, path := range listFiles(t, f.store.resolvePath(stagingPrefix)) {
			if filepath.Base(path) == keyRecordName {
				assert.NoError(t, os.Truncate(path, int64(len(displacedKey)-1)))
			}
		}
		assert.NoError(t, f.fencer.FinishJob(context.Background(), storetest.JobID))
	}
	require.ErrorIs(t, displacingCalls["DeleteObject"](t, f.store, f.writer, f.version), store.ErrFenced)
	contents := f.readDataFiles(t)
	require.Len(t, contents, 2)
	for path, content := range contents {
		require.Contains(t, path, displacedPrefix)
		require.Equal(t, strings.HasSuffix(path, keyFileSuffix), content != "edit")
	}
}

func TestConcurrentFencesKeepADisplacedEdit(t *testing.T) {
	for range 20 {
		f := newDisplacementFixture(t, true)
		path := f.store.resolvePath(displacedKey)
		f.onStep = func(stepIndex int) {
			if stepIndex == 0 {
				assert.NoError(t, os.WriteFile(path, []byte("edit"), 0o644))
				return
			}
			var group sync.WaitGroup
			for range 4 {
				// A fence that conflicts with another fails, and its caller retries it.
				group.Go(func() { _ = f.fencer.FenceWriter(context.Background(), storetest.JobID, "gateway") })
			}
			group.Wait()
		}
		require.ErrorIs(t, displacingCalls["PutObjects"](t, f.store, f.writer, f.version), store.ErrFenced)
		require.NoError(t, f.fencer.FinishJob(t.Context(), storetest.JobID))
		require.Equal(t, map[string]string{path: "edit"}, f.readDataFiles(t))
	}
}

func TestFileThatIsOpenForWritingIsNotDisplaced(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has leases")
	}
	runDisplacementTests(t, func(t *testing.T, call displacingCall, hasRenameModes bool) {
		f := newDisplacementFixture(t, hasRenameModes)
		path := f.store.resolvePath(displacedKey)
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		require.Error(t, call(t, f.store, f.writer, f.version))
		_, err = file.WriteString(" and edit")
		require.NoError(t, errors.Join(err, file.Close()))
		require.Equal(t, map[string]string{path: "copy and edit"}, f.readDataFiles(t))
	})
}

func TestRepeatedConditionalWriteSucceedsWithoutAMarkOrBesideAStagingName(t *testing.T) {
	s := openTestStore(t)
	first := storetest.OpenWriter(t, s, "first")
	second := storetest.OpenWriter(t, s, "second")
	for _, kind := range []store.Kind{store.KindFile, store.KindSymlink} {
		object := storetest.NewObject(fmt.Sprint(kind), []byte("content"))
		object.Source.Kind, object.Source.ModTime, object.KeepsExisting = kind, time.Unix(1e9, 0), true
		storetest.PutObjects(t, first, object)
		// The first writer stalls between its link and its unlink.
		require.NoError(t, s.linkPath(s.resolvePath(object.Source.Key), first.(*Writer).generateStagingPath()))
		expected := statTestKey(t, s, object.Source.Key).Version
		require.Equal(t, expected, storetest.PutObjects(t, second, object)[0].Version)
		require.Equal(t, expected, statTestKey(t, s, object.Source.Key).Version)
	}
}

// A listing hashes a copy whose version differs from its receipt's, and does not count it as verified until then.
func TestKnownBug465FenceChangesTheVersionThatASuccessorHasReported(t *testing.T) {
	s := openTestStore(t)
	first := storetest.OpenWriter(t, s, "first")
	object := storetest.NewObject("key", []byte("content"))
	object.Source.ModTime, object.KeepsExisting = time.Unix(1e9, 0), true
	storetest.PutObjects(t, first, object)
	// The first writer dies between its link and its unlink.
	require.NoError(t, s.linkPath(s.resolvePath("key"), first.(*Writer).generateStagingPath()))
	reported := storetest.PutObjects(t, storetest.OpenWriter(t, s, "second"), object)[0].Version
	require.Equal(t, reported, statTestKey(t, s, "key").Version)

	// The kernel's file timestamps advance in ticks of up to 10 ms.
	time.Sleep(50 * time.Millisecond)
	require.NoError(t, s.FenceWriter(t.Context(), storetest.JobID, "first"))
	require.NotEqual(t, reported, statTestKey(t, s, "key").Version)
}

// The update would restore the time of an edit, and its version would then count as that of an unmodified copy.
func TestFileThatIsOpenForWritingKeepsItsModeAndTime(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has leases")
	}
	f := newDisplacementFixture(t, true)
	file, err := os.OpenFile(f.store.resolvePath(displacedKey), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	source := statTestKey(t, f.store, displacedKey)
	source.ModTime = time.Unix(2e9, 0)
	results, err := f.writer.(*Writer).SetModeAndTime(t.Context(),
		[]store.ModeTimeUpdate{{Source: source, Version: f.version}})
	require.NoError(t, err)
	require.ErrorIs(t, results[0].Err, store.ErrChanged)
	require.Equal(t, time.Unix(1e9, 0), statTestKey(t, f.store, displacedKey).ModTime)
}

// The writer stops for good at the step of the fence, as in a crash.
func TestFenceLeavesAReplacedKeyWithOneOfItsVersions(t *testing.T) {
	for _, hasRenameModes := range []bool{true, false} {
		for fenceStepIndex, expected := range []string{"copy", "new"} {
			f := newDisplacementFixture(t, hasRenameModes)
			f.onStep = func(stepIndex int) {
				if stepIndex == fenceStepIndex {
					assert.NoError(t, f.fencer.FinishJob(context.Background(), storetest.JobID))
					assert.Equal(t, map[string]string{f.store.resolvePath(displacedKey): expected}, f.readDataFiles(t),
						"hasRenameModes=%t", hasRenameModes)
					assert.Empty(t, listFiles(t, f.store.resolvePath(stagingPrefix)))
				}
			}
			require.ErrorIs(t, displacingCalls["PutObjects"](t, f.store, f.writer, f.version), store.ErrFenced)
		}
	}
}
