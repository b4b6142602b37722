package compare

import (
	"context"
	"iter"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A datedSource reports modification times in whole seconds. Its keys "late/..." are written as they are listed.
type datedSource struct {
	store.Store
	writeTime time.Time
}

func (s datedSource) List(ctx context.Context, keys store.KeyRange) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		for object, err := range s.Store.List(ctx, keys) {
			object.ModTime = s.writeTime.Truncate(time.Second)
			if object.Key > "late/" {
				object.ModTime = time.Now().Truncate(time.Second)
			}
			if !yield(object, err) {
				return
			}
		}
	}
}

func TestSentinelThatABucketGetsDuringItsListingIsDeferred(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Second / 2)
		f := newFixture(t)
		for _, key := range []string{"early/done", "late/data", "late/done"} {
			f.source.PutObject(key, "x")
		}
		f.config.Source = datedSource{f.source, time.Now()}
		require.NoError(t, f.config.ApplySelection(&hopcopyv1.JobSpec{
			Source: &hopcopyv1.Location{Url: "s3://data/runs"}, Selection: &hopcopyv1.Selection{PublishLast: []string{"done"}},
		}))
		require.NoError(t, f.config.DeferLaterSentinels(t.Context(), time.Now()))
		deferMasks := map[string]uint32{}
		for _, entry := range f.listJob() {
			deferMasks[entry.Key] = entry.GetMask(decision.Defer)
		}
		require.Equal(t, map[string]uint32{"early/done": 0, "late/data": 0, "late/done": 3}, deferMasks)
	})
}

func TestSentinelThatADirectoryGetsDuringItsListingIsDeferred(t *testing.T) {
	f := newFixture(t)
	root := t.TempDir()
	for _, name := range []string{"early.done", "staged", "staged-run/lane/x.done", "runs/old/x.done"} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(root, name), nil, 0o644))
	}
	require.NoError(t, f.config.ApplySelection(&hopcopyv1.JobSpec{
		Source: &hopcopyv1.Location{Url: root}, Selection: &hopcopyv1.Selection{PublishLast: []string{"*.done"}},
	}))
	require.NoError(t, f.config.DeferLaterSentinels(t.Context(), time.Now()))
	// The kernel's clock for file timestamps may lag further on a stalled machine.
	require.Eventually(t, func() bool {
		probe, err := os.Stat(t.TempDir())
		return err == nil && !probe.ModTime().Before(f.config.DeferSentinelsFrom)
	}, time.Minute, time.Millisecond)
	require.NoError(t, os.Rename(filepath.Join(root, "staged"), filepath.Join(root, "late.done")))
	require.True(t, f.config.isTooRecent(&store.Object{Key: "late.done"}))
	require.False(t, f.config.isTooRecent(&store.Object{Key: "early.done"}))

	// Another shard may have read the root before the rename, and so lack the other files of the directory.
	require.NoError(t, os.Rename(filepath.Join(root, "staged-run"), filepath.Join(root, "late-run")))
	require.True(t, f.config.isTooRecent(&store.Object{Key: "late-run/lane/x.done"}))
	require.False(t, f.config.isTooRecent(&store.Object{Key: "runs/old/x.done"}))

	// New entries in nested directories are no rename, but may hide one from a listing that starts inside the directory.
	for _, directory := range []string{"runs", "runs/old"} {
		require.NoError(t, os.WriteFile(filepath.Join(root, directory, "status"), nil, 0o644))
	}
	for startAfter, expected := range map[string]bool{"": false, "runs/first": false, "runs/old/a": true} {
		f.config.Checkpoint = &wire.ListCheckpoint{LastKey: []byte(startAfter)}
		require.Equal(t, expected, f.config.isTooRecent(&store.Object{Key: "runs/old/x.done"}), "startAfter=%q", startAfter)
	}
}
