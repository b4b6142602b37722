package compare

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestFileListSelectsTheSameKeysFromEveryCheckpoint(t *testing.T) {
	root := filepath.Join(t.TempDir(), "source")
	require.NoError(t, os.CopyFS(root, fstest.MapFS{
		"a": {Mode: fs.ModeDir}, "a-b": {}, "a.b": {Mode: fs.ModeDir}, "a0": {}, "b/c": {Mode: fs.ModeDir}, "b/c.d": {},
		"b/e": {}, "z": {},
	}))
	source := openDirectory(t, root)
	// expectedKeys maps a line to the key that it adds to the manifest.
	expectedKeys := map[string]string{
		"a": "a/", "a.b": "a.b/", "b": "", "b/": "", "b/c": "b/c/", ".hopcopy": "", ".hopcopy/tmp": "",
	}
	lines := []string{
		"a", "a.b", "b", "b/", "b/c", "a/", "a-b", "a0", "b/c.d", "b/e", "z", "0-gone", "a-gone", "b/gone", "zz-gone",
		".hopcopy", ".hopcopy/tmp", ".hopcopy-gone",
	}
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		listed := rapid.SliceOf(rapid.SampledFrom(lines)).Draw(t, "lines")
		f.config.Source = source
		f.setFileList(listed)
		expected := []string{""}
		for _, line := range listed {
			if key, isDirectory := expectedKeys[line]; isDirectory {
				line = key
			}
			expected = append(expected, line)
		}
		slices.Sort(expected)
		for expected = slices.Compact(expected); len(expected) > 0; expected = expected[1:] {
			f.config.Checkpoint = &wire.ListCheckpoint{LastKey: []byte(expected[0])}
			entries := f.listJob()
			require.Equal(t, expected, append([]string{expected[0]}, getKeys(entries)...))
			for _, entry := range entries {
				require.Equal(t, strings.HasSuffix(entry.Key, "gone"), entry.GetMask(decision.Fail) == 0b11, entry.Key)
			}
		}
	})
}

func TestMarkerOfANestedCopyIsPublishedLast(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"run/.hopcopy/complete.json", "run/complete.json", "run/reads.bam"} {
		f.source.PutObject(key, "x")
	}
	require.NoError(t, f.config.ApplySelection(nil))
	f.listJob()
	keysByPublishLast := map[bool][]string{}
	for _, segment := range f.readSegments() {
		keysByPublishLast[segment.PublishLast] = getKeys(segment.Entries)
	}
	require.Equal(t, map[bool][]string{
		true: {"run/.hopcopy/complete.json"}, false: {"run/complete.json", "run/reads.bam"},
	}, keysByPublishLast)
}

func (f *fixture) setFileList(lines []string) {
	list, err := keylist.ParseFileList(f.t.Context(), strings.NewReader(strings.Join(lines, "\n")))
	require.NoError(f.t, err)
	defer list.Close()
	require.NoError(f.t, list.UploadPieces(f.t.Context(), func(ctx context.Context, piece *hopcopyv1.ListPiece) error {
		return keylist.WritePiece(ctx, f.config.Work, piece)
	}))
	f.config.FileList = list.Reference
}

func TestListedDirectoryOfABucketNeedsNoMarker(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"run1/a.bam", "run2/lane/b.bam", "run2/other.bam", "run3.bam"} {
		f.source.PutObject(key, "x")
	}
	f.setFileList([]string{"run1", "run1/a.bam", "run2/", "run2/lane/", "run2/lane/b.bam", "run3"})
	f.listJob()
	isFailed := map[string]bool{}
	for _, segment := range f.readSegments() {
		for _, entry := range segment.Entries {
			isFailed[entry.Key] = entry.GetMask(decision.Fail) == 0b11
		}
	}
	require.Equal(t, map[string]bool{"run1/a.bam": false, "run2/lane/b.bam": false, "run3": true}, isFailed)
}
