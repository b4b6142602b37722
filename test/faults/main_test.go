//go:build linux

package faults

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

var (
	seedList          = flag.String("seeds", "1-4", "comma-separated seeds and ranges FIRST-LAST of the schedules to run")
	bootSeedList      = flag.String("boot-seeds", "5-6", "seeds of the schedules with slow boots")
	updateSeedList    = flag.String("update-seeds", "7-8,7511", "seeds of the schedules with sentinels and --delete")
	reuseSeedList     = flag.String("reuse-seeds", "9-10", "seeds of the schedules with duplicates; even ones move files")
	maxBootTime       = flag.Duration("max-boot", 2500*time.Millisecond, "longest VM boot of those schedules, such as 2m")
	binaryPath        = flag.String("binary", "", "hopcopy binary to test (default: build it)")
	evidenceDirectory = flag.String("evidence", "",
		"directory that receives the record and the logs of each failed or stalled schedule")
	stallThreshold = flag.Duration("stall", 10*time.Second,
		"time without a fault and without progress after which a schedule counts as stalled")
)

func TestMain(m *testing.M) {
	flag.Parse()
	harness.RunWithBinary(binaryPath, m.Run)
}

func TestSchedulesKeepThePromises(t *testing.T) { runSchedules(t, *seedList, func(*schedule) {}) }

func TestSlowBootsKeepThePromises(t *testing.T) {
	runSchedules(t, *bootSeedList, func(s *schedule) { s.MaxBootTime = *maxBootTime })
}

func TestReuseKeepsThePromises(t *testing.T) {
	runSchedules(t, *reuseSeedList, func(s *schedule) {
		s.HasDuplicates = true
		s.IsUpdate = s.Seed%2 == 0
	})
}

func TestSentinelsAndDeletionsKeepThePromises(t *testing.T) {
	runSchedules(t, *updateSeedList, func(s *schedule) { s.IsUpdate = true })
}

func runSchedules(t *testing.T, seedsText string, adjustSchedule func(*schedule)) {
	t.Parallel()
	seeds, err := harness.ParseSeeds(seedsText)
	require.NoError(t, err)
	for _, seed := range seeds {
		s := generateSchedule(seed)
		adjustSchedule(&s)
		t.Run(fmt.Sprint("seed-", seed), s.runAndCheck)
		if s.PreviousFraction > 0 {
			s.HasOwnPreviousVersions = true
			t.Run(fmt.Sprint("seed-", seed, "-own-versions"), s.runAndCheck)
		}
	}
}

func (s schedule) runAndCheck(t *testing.T) {
	t.Parallel()
	b := newTestbed(t, s)
	t.Log(b.schedule)
	defer b.saveEvidence()
	for broken, evidence := range checkRecord(b.runSchedule(faultInjectors)) {
		t.Errorf("violation of %q, %d times, first %s", broken, len(evidence), evidence[0])
	}
}

// saveEvidence makes the remaining nodes of a failed or stalled schedule log their goroutines, and copies the logs and
// the record.
func (b *testbed) saveEvidence() {
	stall := b.record.findLongestStall()
	b.T.Logf("the longest stall lasted %.1f s, from %.3f s", stall.getDuration().Seconds(), stall.Start.Seconds())
	if !b.T.Failed() && stall.getDuration() < *stallThreshold || *evidenceDirectory == "" {
		return
	}
	b.signalNodes(syscall.SIGQUIT, b.CLI.ListGatewayIDs()...)
	b.signalNodes(syscall.SIGQUIT, b.coordinatorIDs...)
	b.waitForExit(b.CLI.ListGatewayIDs)
	b.signalNodes(syscall.SIGQUIT, emulatorID)
	b.waitForExit(b.listRunningNodeIDs)
	require.NoError(b.T, os.MkdirAll(*evidenceDirectory, 0o755))
	directory, err := os.MkdirTemp(*evidenceDirectory, fmt.Sprintf("seed-%d-", b.schedule.Seed))
	require.NoError(b.T, err)
	require.NoError(b.T, os.CopyFS(directory, os.DirFS(filepath.Join(b.CLI.StateDirectory, "logs"))))
	encoded, err := json.Marshal(b.record)
	require.NoError(b.T, err)
	require.NoError(b.T, os.WriteFile(filepath.Join(directory, "record.json"), encoded, 0o644))
	b.T.Log("the evidence is in", directory)
}
