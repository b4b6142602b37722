package e2e

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/test/harness"
)

// startPartner calls take for each path of the first destination that matches pattern, until stopPartner,
// which returns how often each key was taken.
func (f *fixture) startPartner(pattern string, take func(path string) error) (stopPartner func() map[string]int) {
	counts := map[string]int{}
	takeMatches := func() {
		paths, _ := filepath.Glob(filepath.Join(f.destinations[0], pattern)) // The pattern is valid.
		for _, path := range paths {
			if take(path) == nil {
				counts[strings.TrimPrefix(path, f.destinations[0]+"/")]++
			}
		}
	}
	ctx, cancel := context.WithCancel(f.Ctx)
	var poller sync.WaitGroup
	poller.Go(func() {
		for concurrent.Sleep(ctx, f.PollInterval/10) == nil {
			takeMatches()
		}
	})
	return func() map[string]int {
		cancel()
		poller.Wait()
		takeMatches()
		return counts
	}
}

func TestDestinationFilterHidesOnePartnersKeysFromTheOther(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("README", "partner-a/secret-a", "partner-b/secret-b", "unshared")
	filters := []string{
		"--destination-filter", "1=" + f.writeList("\ufeff# Partner A\r\n+ /README\r\n\r\n+ /partner-a/**\r\n- **\r\n"),
		"--destination-filter", "2=" + f.writeList("- partner-a/\n- unshared"), "--max-cost", "1",
	}
	dryRun := f.readOutput(0, f.buildCopyArguments(append(filters, "--dry-run", "--json=false")...)...)
	require.Contains(t, dryRun, "- ** matched 2 objects")
	require.Contains(t, dryRun, "- unshared matched 1 object")
	job := f.runCopy(0, filters...)
	require.EqualValues(t, 3, job.ObjectsTotal)
	for index, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
		own := "partner-" + names[0] + "/secret-" + names[0]
		other := "partner-" + names[1]
		require.Equal(t, map[string]string{"README": "copied", own: "copied"}, f.getStatuses(job, index))
		for _, format := range []string{"--json", "--format=text", "--format=bill"} {
			report := f.readOutput(0, "job", "report", job.ID, format, "--destination", destinationRegions[index])
			require.NotContains(t, report, other)
			require.NotContains(t, report, f.destinations[1-index])
		}
		require.NoDirExists(t, filepath.Join(f.destinations[index], other))
		result := harness.RequireDocument[verification](f, 0, "verify", f.destinations[index])
		require.EqualValues(t, 2, result.ObjectsVerified)
		require.True(t, result.Marker.Partial)
	}
	for _, destination := range f.runCopy(0, filters...).Destinations {
		require.Zero(t, destination.ObjectsNeeded)
	}

	for _, filter := range []string{
		"3=" + f.writeList("- a"), "1=" + f.writeList("partner-a/"), "1=" + f.writeList(""), "1=absent",
		"1=" + f.writeList(`- "partner-a/"`), "1=" + f.writeList("- partner-a/  # note"),
	} {
		f.readOutput(2, f.buildCopyArguments("--max-cost", "1", "--destination-filter", filter)...)
	}
	unmatched := f.buildCopyArguments("--max-cost", "1", "--destination-filter", filters[1],
		"--destination-filter", "2="+f.writeList("+ /nothing"))
	require.Contains(t, f.readOutput(0, unmatched...), "destination 2 selects no key")
	prefixed := f.runCopy(2, "--max-cost", "1", "--destination-filter", filters[1],
		"--destination-filter", "2="+f.writeList("- source/partner-a/*"))
	require.Contains(t, prefixed.Reason, "filter of destination 2")
	withoutSlash := f.runCopy(2, "--max-cost", "1", "--destination-filter", filters[3],
		"--destination-filter", "1="+f.writeList("+ README\n+ partner-a"))
	require.Contains(t, withoutSlash.Reason, "'partner-a' matches only directories")
}

func TestVerifyReportsASampleThatWasRemovedAndThenExcluded(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("kept", "withdrawn/reads")
	f.runCopy(0, "--max-cost", "1")
	f.removeMatches(f.destinations[0], "withdrawn")
	f.runCopy(0, "--max-cost", "1", "--exclude", "withdrawn/")
	require.Contains(t, f.readOutput(0, "verify", f.destinations[0]), `excluded_and_removed: "withdrawn/reads"`)
	f.requireDone(f.runCopy(0, "--max-cost", "1"))
}

func TestMinimumAgeDefersAnObjectAndItsSentinels(t *testing.T) {
	f := newFixture(t)
	oldKeys := []string{"Done", "finished/Done", "finished/reads", "running/Done", "running/early"}
	for _, key := range oldKeys {
		require.NoError(t, os.Chtimes(f.writeSourceFile(key, []byte(key)), time.Time{}, time.Now().Add(-2*time.Hour)))
	}
	f.writeSourceKeys("running/lane/reads")
	job := f.runCopy(0, "--max-cost", "1", "--publish-last", "Done", "--min-age", "1h")
	f.requirePublishedFiles("finished/Done", "finished/reads", "running/early")
	require.Equal(t, "deferred", f.getStatuses(job, 0)["running/Done"])
	require.True(t, harness.RequireDocument[verification](f, 0, "verify", f.destinations[0]).Marker.Partial)
	f.requireDone(f.runCopy(0, "--max-cost", "1", "--publish-last", "Done"))
}

func TestSentinelIsWithdrawnWhileItsDirectoryChanges(t *testing.T) {
	t.Parallel()
	t.Run("default", func(t *testing.T) { checkSentinelWithdrawal(t) })
	t.Run("deliver-once", func(t *testing.T) { checkSentinelWithdrawal(t, "--deliver-once") })
}

func checkSentinelWithdrawal(t *testing.T, flags ...string) {
	f := newFixture(t)
	f.writeSourceKeys("changed/Done", "changed/reads", "unchanged/Done", "unchanged/reads")
	flags = append(flags, "--max-cost", "1", "--publish-last", "Done")
	f.StartCluster()
	f.runCopy(0, flags...)
	for index := range 20 {
		f.writeSourceFile(fmt.Sprint("changed/lane-", index), generateBytes(500_000))
	}
	// A scan between two observations of the same sentinel must find none or all of the new files.
	stopPartner := f.startPartner("changed/Done", func(path string) error {
		before, beforeErr := os.Stat(path)
		lanes, _ := filepath.Glob(filepath.Join(filepath.Dir(path), "lane-*"))
		after, afterErr := os.Stat(path)
		if beforeErr == nil && afterErr == nil && os.SameFile(before, after) {
			assert.Contains(t, []int{0, 20}, len(lanes))
		}
		return nil
	})
	job := f.runCopy(0, flags...)
	stopPartner()
	f.requireDone(job)
	statuses := f.getStatuses(job, 0)
	require.Equal(t, "copied", statuses["changed/Done"])
	require.Equal(t, "unchanged", statuses["unchanged/Done"])
}

func TestPartnerThatTakesEachSampleAtItsSentinelGetsItOnce(t *testing.T) {
	const sampleCount, sampleBytes = 200, 300_000
	f := newFixture(t)
	writeSample := func(index int) {
		f.writeSourceFile(formatSampleKey(index), generateBytes(sampleBytes + index)[index:])
		directory := filepath.Dir(formatSampleKey(index))
		f.writeSourceKeys(directory+"/Done", directory+"/summary")
	}
	for index := range sampleCount {
		writeSample(index)
	}
	var takenCount atomic.Int64
	stopPartner := f.startPartner("*/Done", func(path string) error {
		taken := filepath.Join(t.TempDir(), "sample")
		assert.NoError(t, os.Rename(filepath.Dir(path), taken))
		info, err := os.Stat(filepath.Join(taken, "reads")) // A repeated sentinel has no data.
		if err == nil {
			assert.EqualValues(t, sampleBytes, info.Size())
			takenCount.Add(1)
		}
		return err
	})
	flags := []string{"--max-cost", "1", "--publish-last", "Done", "--deliver-once", "--compress", "off"}
	f.StartCluster("--coordinators", "3")
	job := f.runCopy(0, append(flags, "--detach")...)
	waitForSamples := func(count int64) {
		f.WaitUntil("samples are taken", func() bool { return takenCount.Load() >= count })
	}

	waitForSamples(sampleCount / 10)
	f.killNodes(func(node harness.Node) bool { return node.Region == sourceRegion })
	waitForSamples(sampleCount / 3)
	f.killNodes(func(node harness.Node) bool { return node.Region == destinationRegions[0] })
	waitForSamples(sampleCount / 2)
	job = f.GetJob(job.ID)
	require.Less(t, job.Destinations[0].BytesVerified, job.BytesTotal-sampleBytes,
		"sentinels must precede the last sample")
	f.killNodes(func(node harness.Node) bool { return node.Leader })
	require.Equal(t, "done", f.RunJobCommand(0, "job", "wait", job.ID).State)

	writeSample(sampleCount)
	require.EqualValues(t, 3, f.runCopy(0, flags...).Destinations[0].ObjectsNeeded)
	counts := stopPartner()
	require.Equal(t, slices.Repeat([]int{1}, sampleCount+1), slices.Collect(maps.Values(counts)))
	require.Contains(t, f.readOutput(0, "verify", f.destinations[0]),
		"603 objects were delivered once, and have been consumed")
}
