package compare

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var sendingDecisions = []decision.Decision{{Action: decision.Send}, {Action: decision.Send}}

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
	late := manifest.Segment{Entries: []manifest.Entry{{Decisions: sendingDecisions}}}
	var err error
	late.Entries[0].Object, err = f.source.Stat(t.Context(), "late")
	require.NoError(t, err)
	for i := range f.destinations {
		f.copySegment(f.buildFileID(0), late, i)
	}
	for _, key := range append(vanishedKeys, "late", "unchanged") {
		f.source.DeleteObject(key)
	}

	for _, pass := range []uint32{2, 3, 9} { // A loss of coordinator state skips five numbers.
		require.ElementsMatch(t, vanishedKeys, f.listVanishedKeys(t, pass))
	}
}

// listVanishedKeys runs the listing of pass, and returns the keys that it fails because they have left the source.
func (f *fixture) listVanishedKeys(t *testing.T, pass uint32) (keys []string) {
	f.config.Pass = pass
	require.NoError(t, runListing(t.Context(), f.config))
	for segment, err := range f.streamPass(pass).Iterate(t.Context()) {
		require.NoError(t, err)
		for _, entry := range segment.Entries {
			if entry.HasReason(decision.Vanished) {
				keys = append(keys, entry.Key)
			}
		}
	}
	return keys
}

// interruptListing leaves only the first segment of pass, as the concurrent writes of an interrupted listing can.
func (f *fixture) interruptListing(t *testing.T, pass uint32) {
	interrupted := f.config
	interrupted.Pass = pass
	interrupted.Emit = func(*wire.ListBatch) error { return context.Canceled }
	require.ErrorIs(t, runListing(t.Context(), interrupted), context.Canceled)
	directory := manifest.FormatPassDirectory(f.config.JobID, pass)
	for name, err := range f.config.Work.ListMetadata(t.Context(), directory) {
		require.NoError(t, err)
		if !strings.HasPrefix(name, directory+"/0000000000-") {
			require.NoError(t, f.config.Work.DeleteMetadata(t.Context(), name))
		}
	}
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
		f.interruptListing(t, pass)
	}
	f.source.DeleteObject("added")
	for _, pass := range []uint32{14, 15} {
		require.ElementsMatch(t, append(vanishedKeys, "added"), f.listVanishedKeys(t, pass))
	}
}

// Release 36b45491 records neither the start nor the end of a listing.
func TestPassWithoutListingRecordsDoesNotHideAKeyThatLeftTheSource(t *testing.T) {
	f := newFixture(t)
	f.enableRetirement()
	f.addObjects(1000)
	f.source.PutObject("z/reads", "x")
	f.listJob()
	f.source.DeleteObject("z/reads")
	f.interruptListing(t, 2)
	for name, err := range f.config.Work.ListMetadata(t.Context(), manifest.FormatJobDirectory(f.config.JobID)+"/listings") {
		require.NoError(t, err)
		require.NoError(t, f.config.Work.DeleteMetadata(t.Context(), name))
	}
	require.Equal(t, []string{"z/reads"}, f.listVanishedKeys(t, 8)) // A loss of coordinator state skips five numbers.
}

// A pass that does not list a destination sees none of its receipts.
func TestKeyThatLeftTheSourceStopsFailingOnceItsReceiptIsListed(t *testing.T) {
	f := newFixture(t)
	f.enableRetirement()
	copied := manifest.Segment{Entries: []manifest.Entry{{Decisions: sendingDecisions}}}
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
