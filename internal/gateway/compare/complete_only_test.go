package compare

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/decision"
)

// selectCompleteOnly gives the fixture a job with --complete-only, which requires the sentinels of directories.
func (f *fixture) selectCompleteOnly(directories ...string) {
	require.NoError(f.t, f.config.ApplySelection(&hopcopyv1.JobSpec{
		Source: &hopcopyv1.Location{Url: "s3://data/runs"}, Destinations: []*hopcopyv1.Location{{}, {}},
		Selection: &hopcopyv1.Selection{
			PublishLast: []string{"done"}, CompleteOnly: true, Directories: directories, RequiresSentinels: directories != nil,
		},
	}))
}

// listKeysByAction lists a job, and returns the keys of the first destination in order.
func (f *fixture) listKeysByAction() map[decision.Action][]string {
	keys := map[decision.Action][]string{}
	for _, entry := range f.listJob() {
		action := entry.Decisions[0].Action
		keys[action] = append(keys[action], entry.Key)
		slices.Sort(keys[action])
	}
	return keys
}

func TestCompleteOnlyLooksUpOnlyTheDirectoriesAtTheEndsOfABatch(t *testing.T) {
	f := newFixture(t)
	var expected []string
	addRun := func(name string, fileCount int, isComplete bool) {
		var keys []string
		for index := range fileCount {
			keys = append(keys, fmt.Sprintf("%s/%s/%05d", name, []string{"before", "later"}[index%2], index))
		}
		if isComplete {
			keys = append(keys, name+"/done")
			expected = append(expected, keys...)
		}
		for _, key := range keys {
			f.source.PutObject(key, "x")
		}
	}
	addRun("a", 3*batchEntryCount, true)
	addRun("b", 2*batchEntryCount, false)
	for index := range 500 {
		addRun(fmt.Sprint("c/", index), 3, index%3 == 0)
	}
	slices.Sort(expected)
	var statCount int
	f.source.Intercept = func(method, key string) error {
		if method == "Stat" && f.config.matcher.IsPublishedLast(key) {
			statCount++
		}
		return nil
	}
	f.selectCompleteOnly()
	require.Equal(t, map[decision.Action][]string{decision.Send: expected}, f.listKeysByAction())
	require.Less(t, statCount, 12)
}

func TestCompleteOnlyDefersTheDirectoryOfASentinelThatIsWrittenDuringTheListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for _, key := range []string{"early/done", "late/data", "late/done", "later/data"} {
			f.source.PutObject(key, "x")
		}
		f.config.Source = datedSource{f.source, time.Now()}
		f.selectCompleteOnly()
		require.NoError(t, f.config.DeferLaterSentinels(t.Context(), time.Now()))
		keys := f.listKeysByAction()
		require.Equal(t, []string{"early/done"}, keys[decision.Send])
		require.Equal(t, []string{"late/data", "late/done"}, keys[decision.Defer])
	})
}

func TestRequiredDirectoryWithoutASentinelFailsByName(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"b/data", "b/done", "c/data", "e/done"} {
		f.source.PutObject(key, "x")
	}
	f.selectCompleteOnly("a/", "b/", "c/", "d/", "f/")
	require.Equal(t, map[decision.Action][]string{
		decision.Send: {"b/data", "b/done"}, decision.Fail: {"a/", "c/", "d/", "f/"},
	}, f.listKeysByAction())
}
