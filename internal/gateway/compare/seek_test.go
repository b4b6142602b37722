package compare

import (
	"context"
	"fmt"
	"io/fs"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const keysPerWeek = 2000

func formatWeekKey(week, index int) string {
	return fmt.Sprintf("runs/week%02d/%s", week, formatKey(index))
}

// newYearFixture returns a fixture whose destinations have the 52 weeks of its source, except newWeek.
func newYearFixture(t *testing.T, newWeek int) (f *fixture, newKeys []string) {
	t.Parallel()
	f = newFixture(t)
	for index := range 52 * keysPerWeek {
		if key := formatWeekKey(index/keysPerWeek, index); index/keysPerWeek == newWeek {
			newKeys = append(newKeys, key)
		} else {
			f.source.PutObject(key, "x")
		}
	}
	f.runJob()
	for _, key := range newKeys {
		f.source.PutObject(key, "x")
	}
	return f, newKeys
}

func (f *fixture) applyRules(rules ...*hopcopyv1.FilterRule) {
	require.NoError(f.t, f.config.ApplySelection(&hopcopyv1.JobSpec{Selection: &hopcopyv1.Selection{Rules: rules}}))
}

func (f *fixture) requireSeekingJobs(newKeys []string) {
	for _, expectedKeys := range [][]string{newKeys, nil} {
		var listedCount atomic.Int64
		f.source.Intercept = func(method, _ string) error {
			if method == "List" {
				listedCount.Add(1)
			}
			return nil
		}
		require.Equal(f.t, [2][]string{expectedKeys, expectedKeys}, f.runJob())
		require.Equal(f.t, newKeys, getKeys(f.readEntries()))
		require.LessOrEqual(f.t, listedCount.Load(), int64(keysPerWeek+2*seekCheckInterval))
		// The listing may also have requested the page after its last key.
		require.LessOrEqual(f.t, f.destinations[0].inventoryCalls.Load(), int64(3))
		require.Less(f.t, f.destinations[0].wireBytes.Load(), int64(2*firstPageLimit*fingerprintSize))
	}
}

func TestAnchoredGlobSeeksInAllStores(t *testing.T) {
	f, newKeys := newYearFixture(t, 47)
	f.applyRules(&hopcopyv1.FilterRule{Glob: "/runs/week47/"}, &hopcopyv1.FilterRule{Glob: "*", Exclude: true})
	f.requireSeekingJobs(newKeys)
}

// countListedKeys returns the number of source keys that one listing passes, and the keys that it selects.
func (f *fixture) countListedKeys(selection *hopcopyv1.Selection, lines ...string) (int64, []string) {
	spec := &hopcopyv1.JobSpec{Source: &hopcopyv1.Location{Url: "s3://source"}, Selection: selection}
	require.NoError(f.t, f.config.ApplySelection(spec))
	if lines != nil {
		f.setFileList(lines)
	}
	var listedCount atomic.Int64
	f.source.Intercept = func(method, _ string) error {
		if method == "List" {
			listedCount.Add(1)
		}
		return nil
	}
	keys := getKeys(f.listJob())
	return listedCount.Load(), keys
}

func newWeeksFixture(t *testing.T) *fixture {
	t.Parallel()
	f := newFixture(t)
	for index := range 30 * keysPerWeek {
		f.source.PutObject(formatWeekKey(index/keysPerWeek, index), "x")
	}
	return f
}

func TestAlternativesListOnlyTheirPrefixes(t *testing.T) {
	listedCount, keys := newWeeksFixture(t).countListedKeys(
		&hopcopyv1.Selection{Rules: []*hopcopyv1.FilterRule{{Glob: "/runs/week{03,09,15,21,27}/"}}})
	require.Len(t, keys, 5*keysPerWeek)
	require.LessOrEqual(t, listedCount, int64(len(keys)+seekCheckInterval))
}

func TestAnchoredGlobListsOnlyTheSentinelsAboveIt(t *testing.T) {
	f := newWeeksFixture(t)
	sentinels := []string{"runs/week20/zDONE", "runs/zDONE", "zDONE"}
	for _, key := range append(sentinels, "runs/week10/zDONE") {
		f.source.PutObject(key, "x")
	}
	listedCount, keys := f.countListedKeys(&hopcopyv1.Selection{
		Rules: []*hopcopyv1.FilterRule{{Glob: "/runs/week20/"}}, PublishLast: []string{"zDONE"},
	})
	require.Subset(t, keys, sentinels)
	require.LessOrEqual(t, listedCount, int64(keysPerWeek+seekCheckInterval+len(sentinels)))
}

func TestShortFileListOfABucketIsLookedUp(t *testing.T) {
	f := newWeeksFixture(t)
	f.source.PutObject("runs/week29/"+receipt.MarkerPath, "x")
	present, missing := []string{formatWeekKey(4, 4*keysPerWeek), formatWeekKey(29, 29*keysPerWeek)}, "runs/week05/x"
	listedCount, keys := f.countListedKeys(nil, present[0], present[1], missing, "runs", "runs/week07/")
	require.Equal(t, []string{present[0], missing, present[1]}, keys)
	require.LessOrEqual(t, listedCount, int64(5), "one key of each listed directory and of each metadata directory")
	for _, entry := range f.readEntries() {
		require.Equal(t, entry.Key == present[1], entry.IsFromCopy, entry.Key)
		require.Equal(t, entry.Key == missing, entry.GetMask(decision.Fail) != 0, entry.Key)
	}
}

func TestFileListSeeksInAllStores(t *testing.T) {
	f, newKeys := newYearFixture(t, 50)
	f.setFileList(newKeys)
	f.requireSeekingJobs(newKeys)
}

func TestComparisonSkipsObjectsOfOtherPrograms(t *testing.T) {
	f := newFixture(t)
	for index := range 100_000 {
		f.destinations[0].PutObject(formatWeekKey(1, index), "x")
	}
	f.source.PutObject(formatWeekKey(2, 0), "x")
	f.applyRules()
	f.requireSeekingJobs([]string{formatWeekKey(2, 0)})
}

func TestSeekDoesNotSkipAnUnreadableAncestor(t *testing.T) {
	f := newFixture(t)
	f.addObjects(10 * seekCheckInterval)
	f.source.PutObject("weeks/", "")
	f.source.Intercept = failOperation("List", "weeks/", &store.ObjectError{Key: "weeks/", Err: fs.ErrPermission})
	f.applyRules(&hopcopyv1.FilterRule{Glob: "/weeks/53/"})
	require.Equal(t, []string{"weeks/"}, getKeys(f.listJob()))
}

func TestSeekDoesNotSkipADanglingLinkToAnAncestor(t *testing.T) {
	f := newFixture(t)
	f.addObjects(10 * seekCheckInterval)
	f.source.PutObject("weeks", "")
	f.source.Intercept = failOperation("List", "weeks", &store.ObjectError{Key: "weeks", Err: store.ErrLookupFailed})
	f.applyRules(&hopcopyv1.FilterRule{Glob: "/weeks/53/"})
	require.Equal(t, []string{"weeks"}, getKeys(f.listJob()))
}

func TestDanglingLinkIsSkippedIfTheGlobSelectsNothingBelowIt(t *testing.T) {
	f := newFixture(t)
	f.source.PutObject("run/a.bam", "x")
	f.source.PutObject("run/latest", "")
	f.source.Intercept = failOperation("List", "run/latest",
		&store.ObjectError{Key: "run/latest", Err: store.ErrLookupFailed})
	f.applyRules(&hopcopyv1.FilterRule{Glob: "/run/*.bam"})
	require.Equal(t, []string{"run/a.bam"}, getKeys(f.listJob()))
}

func TestSeekDoesNotSkipTheOwnerOfAnAncestor(t *testing.T) {
	f := newFixture(t)
	destination := f.destinations[0]
	for index := range 2 * firstPageLimit {
		destination.PutObject(formatWeekKey(1, index), "x")
	}
	require.NoError(t, receipt.WriteOwner(t.Context(), func(_ context.Context, _ string, content []byte) error {
		destination.PutObject("runs/week02/"+receipt.OwnerPath, string(content))
		return nil
	}, receipt.Owner{}))
	destination.inventoryServer.policy.CheckNestedOwner = func(context.Context, *receipt.Owner, string) (bool, error) {
		return true, nil
	}
	f.source.PutObject(formatWeekKey(2, 0), "x")
	require.ErrorIs(t, runListing(t.Context(), f.config), receipt.ErrOwned)
}

// retireWeeks removes the first weekCount weeks from the source, and records that as a completed job does.
func (f *fixture) retireWeeks(weekCount int, state receipt.State) {
	ctx := f.t.Context()
	f.jobCount++
	for _, destination := range f.destinations {
		table, err := receipt.OpenTable(ctx, destination.Store)
		require.NoError(f.t, err)
		id := receipt.FileID{JobID: "retiring", Pass: &wire.Pass{StartUnixNanos: f.jobCount}, Run: receipt.RunRetired}
		for week := range weekCount {
			var keys []string
			for index := range keysPerWeek {
				keys = append(keys, formatWeekKey(week, week*keysPerWeek+index))
				f.source.DeleteObject(keys[index])
			}
			receipts, err := table.LookupKeys(ctx, keys)
			require.NoError(f.t, err)
			for i := range receipts {
				receipts[i].State = state
				if state.IsTombstone() {
					destination.DeleteObject(keys[i])
				}
			}
			id.SegmentIndex++
			require.NoError(f.t, receipt.WriteFile(ctx, destination.Store, id, receipts))
		}
		table, err = receipt.OpenTable(ctx, destination.Store)
		require.NoError(f.t, err)
		require.NoError(f.t, table.FindRetiredRanges(ctx))
		require.NoError(f.t, table.WriteIndex(ctx))
	}
}

func TestComparisonSkipsRetiredWeeksUnlessTheyAreDeletedOrListed(t *testing.T) {
	f, newKeys := newYearFixture(t, 51)
	f.enableRetirement()
	f.retireWeeks(50, receipt.StateRemovedAtSource)
	for index := range keysPerWeek {
		f.source.DeleteObject(formatWeekKey(50, 50*keysPerWeek+index))
	}
	entries := f.listJob()
	require.Len(t, entries, 2*keysPerWeek)
	require.Equal(t, formatWeekKey(50, 50*keysPerWeek), entries[0].Key)
	require.EqualValues(t, 0b11, entries[0].GetMask(decision.Retire))
	require.Equal(t, newKeys, getKeys(entries[keysPerWeek:]))
	require.Less(t, f.destinations[0].wireBytes.Load(), int64(2*keysPerWeek*fingerprintSize))

	restored := f.source.PutObject(formatWeekKey(20, 20*keysPerWeek), "x")
	entries = f.listJob()
	require.Len(t, entries, 2*keysPerWeek+1)
	require.Equal(t, restored.Key, entries[0].Key)
	require.EqualValues(t, 0b11, entries[0].SelectMask(decision.Recording))

	f.config.options.DeletesRemoved = true
	for _, destination := range f.destinations {
		destination.inventoryServer.policy.DeletesRemoved = true
	}
	require.Len(t, f.listJob(), 52*keysPerWeek)
}

func TestComparisonSkipsConsumedWeeksUnlessTheyAreListed(t *testing.T) {
	f, newKeys := newYearFixture(t, 51)
	f.enableRetirement()
	f.retireWeeks(51, receipt.StateConsumed)
	f.config.spec = &hopcopyv1.JobSpec{Selection: &hopcopyv1.Selection{DeliverOnce: true, DeleteRemoved: true}}
	f.config.options = decision.NewOptions(f.config.spec.Selection)
	for _, destination := range f.destinations {
		destination.inventoryServer.policy.DeliversOnce = true
		destination.inventoryServer.policy.DeletesRemoved = true
	}
	require.Equal(t, newKeys, getKeys(f.listJob()))
	require.Less(t, f.destinations[0].wireBytes.Load(), int64(keysPerWeek*fingerprintSize))

	f.source.PutObject(formatWeekKey(20, 20*keysPerWeek), "x")
	restored := f.listJob()[0]
	require.Zero(t, restored.GetNeedMask())
	require.EqualValues(t, 0b11, restored.SelectMask(decision.Recording))
}

func TestListingWithoutDeleteOmitsTheKeysThatEarlierJobsFoundRemoved(t *testing.T) {
	f, newKeys := newYearFixture(t, 51)
	f.enableRetirement()
	f.retireWeeks(51, receipt.StateRemovedAtSource)
	for _, destination := range f.destinations {
		destination.DeleteObject(formatWeekKey(20, 20*keysPerWeek))
	}
	require.Equal(t, newKeys, getKeys(f.listJob()))
}

func TestDirectoryJobAcceptsASentinelGlobWithoutALiteralPrefix(t *testing.T) {
	for _, glob := range []string{"*.done", "[Ff]lowcell7.done", "?lowcell7.done", "{f,*}lowcell7.done", "**.done"} {
		f := newFixture(t)
		expectedKeys := []string{"run7/S1.cram", "run7/flowcell7.done"}
		for _, key := range append([]string{"run6/S1.cram", "run8/S1.cram"}, expectedKeys...) {
			f.source.PutObject(key, "x")
		}
		_, keys := f.countListedKeys(&hopcopyv1.Selection{Directories: []string{"run7/"}, PublishLast: []string{glob}})
		require.ElementsMatch(t, expectedKeys, keys, glob)
	}
}
