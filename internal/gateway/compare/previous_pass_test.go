package compare

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestKeyThatLeftTheSourceFailsUnlessItsListedVersionWasCopied(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.config.ApplySelection(&hopcopyv1.JobSpec{
		Selection: &hopcopyv1.Selection{PublishLast: []string{"DONE"}},
	}))
	f.enableRetirement()
	for _, key := range []string{"edited", "edited-and-missing", "kept", "unchanged"} {
		f.source.PutObject(key, "old")
	}
	f.runJob()
	vanishedKeys := []string{"DONE", "edited", "edited-and-missing", "run/DONE", "run/lane/DONE", "run/new"}
	for _, key := range vanishedKeys {
		f.source.PutObject(key, "new")
	}
	for _, destination := range f.destinations {
		destination.DeleteObject("edited-and-missing")
	}
	f.source.PutObject("late", "new")
	f.listJob()
	late := manifest.Segment{Entries: []manifest.Entry{{NeedMask: 3}}}
	var err error
	late.Entries[0].Object, err = f.source.Stat(t.Context(), "late")
	require.NoError(t, err)
	for i := range f.destinations {
		f.copySegment(f.buildFileID(0), late, i)
	}
	for _, key := range append(vanishedKeys, "late", "unchanged") {
		f.source.DeleteObject(key)
	}

	for _, f.config.Pass = range []uint32{2, 3, 9} { // A loss of coordinator state skips five numbers.
		require.NoError(t, Run(t.Context(), f.config))
		var failedKeys []string
		for segment, err := range manifest.StreamPass(f.config.Work, f.config.JobID, f.config.Pass).Iterate(t.Context()) {
			require.NoError(t, err)
			for _, entry := range segment.Entries {
				if entry.Failure == manifest.VanishedFailure {
					failedKeys = append(failedKeys, entry.Key)
				}
			}
		}
		require.ElementsMatch(t, vanishedKeys, failedKeys)
	}
}

// listVanishedKeys runs the listing of pass, and returns the keys that it fails because they have left the source.
func (f *fixture) listVanishedKeys(t *testing.T, pass uint32) (keys []string) {
	f.config.Pass = pass
	require.NoError(t, Run(t.Context(), f.config))
	for segment, err := range manifest.StreamPass(f.config.Work, f.config.JobID, pass).Iterate(t.Context()) {
		require.NoError(t, err)
		for _, entry := range segment.Entries {
			if entry.Failure == manifest.VanishedFailure {
				keys = append(keys, entry.Key)
			}
		}
	}
	return keys
}

func TestInterruptedListingDoesNotHideAKeyThatLeftTheSource(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.config.ApplySelection(&hopcopyv1.JobSpec{
		Selection: &hopcopyv1.Selection{PublishLast: []string{"DONE"}},
	}))
	f.enableRetirement()
	f.addObjects(1000)
	vanishedKeys := []string{"DONE", formatKey(0), "z/DONE", "z/reads"}
	for _, key := range vanishedKeys {
		f.source.PutObject(key, "x")
	}
	f.listJob()
	for _, key := range vanishedKeys {
		f.source.DeleteObject(key)
	}
	f.source.PutObject("added", "x")
	for _, pass := range []uint32{2, 8} {
		interrupted := f.config
		interrupted.Pass = pass
		interrupted.Emit = func(*wire.ListBatch) error { return context.Canceled }
		require.ErrorIs(t, Run(t.Context(), interrupted), context.Canceled)
		// Segments are written concurrently. Only the first remains.
		directory := manifest.FormatPassDirectory(f.config.JobID, pass)
		for name, err := range f.config.Work.ListMetadata(t.Context(), directory) {
			require.NoError(t, err)
			if !strings.HasPrefix(name, directory+"/0000000000-") {
				require.NoError(t, f.config.Work.DeleteMetadata(t.Context(), name))
			}
		}
	}
	f.source.DeleteObject("added")
	for _, pass := range []uint32{14, 15} {
		require.ElementsMatch(t, append(vanishedKeys, "added"), f.listVanishedKeys(t, pass))
	}
}

// A pass that does not list a destination sees none of its receipts.
func TestKeyThatLeftTheSourceStopsFailingOnceItsReceiptIsListed(t *testing.T) {
	f := newFixture(t)
	f.enableRetirement()
	copied := manifest.Segment{Entries: []manifest.Entry{{NeedMask: 3}}}
	for _, key := range []string{"copied", "kept", "uncopied"} {
		f.source.PutObject(key, "x")
	}
	f.listJob()
	var err error
	copied.Entries[0].Object, err = f.source.Stat(t.Context(), "copied")
	require.NoError(t, err)
	for i := range f.destinations {
		f.copySegment(f.buildFileID(0), copied, i)
	}
	f.source.DeleteObject("copied")
	f.source.DeleteObject("uncopied")

	listed := f.config.Destinations[1]
	f.config.Destinations[1] = newFixture(t).destinations[1]
	require.Contains(t, f.listVanishedKeys(t, 2), "uncopied")
	f.config.Destinations[1] = listed
	require.Equal(t, []string{"uncopied"}, f.listVanishedKeys(t, 3))
}
