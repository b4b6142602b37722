package model

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
	"github.com/hopcopy/hopcopy/test/model/cluster"
	"github.com/hopcopy/hopcopy/test/model/history"
	"github.com/hopcopy/hopcopy/test/model/membucket"
	"github.com/hopcopy/hopcopy/test/model/oracle"
)

const (
	historiesPerCore = 40
	// minCoveringCount histories reach each of requiredCases at least ten times on average.
	minCoveringCount = 200
	// attemptCount is how often a candidate of the shrinker runs, because a history does not fix the goroutine order.
	attemptCount = 3
)

// requiredCases fails a harness whose jobs or faults no longer do anything.
var requiredCases = []string{
	"job done", "job failed", "job paused", "job canceled", "row copied", "row unchanged", "row adopted", "row failed",
	"row deferred", "row deleted", "row removed_at_source", "action crash", "action hold", "action restart",
	"hedged read", "verify verified", "verification done", "verification failed", "history copied",
	"history deleted", "row excluded",
}

var (
	seedsFlag = flag.String(
		"seeds",
		"",
		"seeds of TestGeneratedHistories, such as 1-10000,12345 (default: by the cores)",
	)
	historyFlag    = flag.String("history", "", "`file` for TestSavedHistories to run instead of testdata/*.history")
	traceFlag      = flag.Bool("trace-history", false, "print the product's log and every change of a bucket")
	maxShrunkCount = flag.Int64("shrink", 3, "the number of failures to shrink")
)

func TestMain(m *testing.M) {
	membucket.ReplaceProviders()
	if err := cluster.InitializeCodecs(); err != nil {
		panic(err)
	}
	debug.SetGCPercent(400)
	os.Exit(m.Run())
}

func runText(t *testing.T, text string, coverage *Coverage) *oracle.Violation {
	steps, err := history.Parse(text)
	if err != nil {
		return &oracle.Violation{Rule: "syntax", Detail: err.Error()}
	}
	if *traceFlag {
		return Run(t, steps, os.Stdout, coverage)
	}
	return Run(t, steps, nil, coverage)
}

// shrinkFailure returns a shorter history that violates the same rule, and its violation.
func shrinkFailure(t *testing.T, text string, violation *oracle.Violation) (string, *oracle.Violation) {
	shrunk := history.Shrink(text, func(candidate string) bool {
		for range attemptCount {
			found := runText(t, candidate, &Coverage{})
			if found != nil && found.Rule == violation.Rule {
				violation = found
				return true
			}
		}
		return false
	})
	return shrunk, violation
}

func TestGeneratedHistories(t *testing.T) {
	runGeneratedHistories(t, history.Generate, historiesPerCore, requiredCases)
}

func runGeneratedHistories(
	t *testing.T,
	generate func(seed uint64) string,
	historiesPerCore int,
	requiredCases []string,
) {
	coreCount := runtime.GOMAXPROCS(0)
	seedsText := *seedsFlag
	if seedsText == "" {
		seedsText = fmt.Sprint("1-", historiesPerCore*coreCount)
	}
	seeds, err := harness.ParseSeeds(seedsText)
	require.NoError(t, err)
	var coverage Coverage
	var nextIndex, failureCount atomic.Int64
	var workers sync.WaitGroup
	for range coreCount {
		workers.Go(func() {
			for index := nextIndex.Add(1) - 1; index < int64(len(seeds)); index = nextIndex.Add(1) - 1 {
				text := generate(seeds[index])
				violation := runText(t, text, &coverage)
				if violation == nil {
					continue
				}
				if violation.Rule != RuleStoppedClock && failureCount.Add(1) <= *maxShrunkCount {
					text, violation = shrinkFailure(t, text, violation)
				}
				t.Errorf("seed %d: %v\n%s", seeds[index], violation, text)
			}
		})
	}
	workers.Wait()
	t.Logf("%d histories have covered:\n%v", len(seeds), &coverage)
	for _, name := range requiredCases {
		if len(seeds) >= minCoveringCount && coverage.CountCase(name) == 0 {
			t.Errorf("no history has covered %q", name)
		}
	}
}

func TestSavedHistories(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.history")
	require.NoError(t, err)
	if *historyFlag != "" {
		paths = []string{*historyFlag}
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".history"), func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			if violation := runText(t, string(text), &Coverage{}); violation != nil {
				t.Error(violation)
			}
		})
	}
}

// A history does not fix the goroutine order, so each gets several attempts to show its violation.
func TestKnownBug467To469HistoriesViolateTheModel(t *testing.T) {
	const maxAttemptCount = 20
	for number, expected := range map[int]string{
		630: "second delivery",
		720: ".hold1:[corrupt_metadata]",
	} {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(fmt.Sprintf("testdata/known-bugs/%d.history", number))
			require.NoError(t, err)
			for range maxAttemptCount {
				if violation := runText(t, string(text), &Coverage{}); violation != nil {
					require.Contains(t, fmt.Sprint(violation), expected)
					return
				}
			}
			t.Errorf("no violation in %d attempts, expected %q", maxAttemptCount, expected)
		})
	}
}
