//go:build linux

package faults

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
	"github.com/hopcopy/hopcopy/test/harness"
)

const (
	emulatorID = "emulator"
	// hangTimeout bounds a whole schedule, whose job takes about 10 s without faults.
	hangTimeout = 5 * time.Minute
	// maxBootCount is the number of slow boots that are added to hangTimeout.
	maxBootCount = 6
)

// testbed is the cluster, the stores and the observer of one schedule.
type testbed struct {
	observer
	harness.Fixture
	schedule       schedule
	coordinatorIDs []string
	// replacesForeignObjects gives each cp --existing replace instead of the default.
	replacesForeignObjects bool
	// controlMutex serializes the faults and commands that stop or start coordinators or the emulator.
	// It also guards diskFaultCount.
	controlMutex   sync.Mutex
	diskFaultCount int
	// faultMutex is shared by the faults in progress. The operator acquires it to act in their absence.
	faultMutex sync.RWMutex
}

func newTestbed(t *testing.T, s schedule) *testbed {
	b := &testbed{Fixture: harness.NewFixture(t, *binaryPath, s.computeTimeout()), schedule: s}
	b.replacesForeignObjects = s.PreviousFraction > 0 && !s.HasOwnPreviousVersions
	profileDirectory := b.JoinPath("profile")
	b.CLI.StateDirectory = b.JoinPath("state")
	b.CLI.Flags = []string{"--profile", profileDirectory}
	b.observer = observer{cli: b.CLI, startTime: time.Now(), reportError: t.Error}
	for index := range s.CoordinatorCount {
		b.coordinatorIDs = append(b.coordinatorIDs, fmt.Sprint("coordinator-", index+1))
	}
	require.NoError(t, writeProfile(profileDirectory, s))
	b.createStores()
	t.Cleanup(b.killAllNodes)
	return b
}

func (b *testbed) getSourcePath() string { return filepath.Join(b.Root, "source") }

func (b *testbed) createStores() {
	require.NoError(b.T, dataset.Generate(b.getSourcePath(), b.schedule.Dataset))
	b.addDuplicates()
	b.record.Source = (&scanner{root: b.getSourcePath()}).scanObjects()
	random := rand.New(rand.NewPCG(b.schedule.Seed, 3))
	for index := range b.schedule.DestinationRegions {
		name := fmt.Sprint("destination-", index)
		s := &scanner{root: filepath.Join(b.Root, name)}
		for _, key := range slices.Sorted(maps.Keys(b.record.Source)) {
			if path := filepath.Join(s.root, key); random.Float64() < b.schedule.PreviousFraction {
				// A previous version of the same size differs only in its checksum.
				size := max(chooseElement(random, b.record.Source[key].Size, 100), 16)
				require.NoError(b.T, os.MkdirAll(filepath.Dir(path), 0o755))
				require.NoError(b.T, os.WriteFile(path, make([]byte, size), 0o644))
			}
		}
		b.scanners = append(b.scanners, s)
		b.record.Destinations = append(b.record.Destinations, &destinationRecord{Path: name, Previous: s.scanObjects()})
	}
}

func (b *testbed) logEvent(format string, arguments ...any) {
	b.T.Logf("%s %7.3f s: %s", time.Now().Format("15:04:05.000"), b.getTime().Seconds(), fmt.Sprintf(format, arguments...))
}

// runCommand fails the test unless the command exits with 0.
func (b *testbed) runCommand(arguments ...string) {
	if result := b.RunCommand(arguments...); result.ExitCode != 0 && b.Ctx.Err() == nil {
		b.T.Errorf("%v exited with %d: %s", arguments, result.ExitCode, result.Stderr)
	}
}

// startNodes starts the nodes that are not running, and waits until every coordinator votes.
func (b *testbed) startNodes() {
	b.runCommand("cluster", "up", "--detach", "--coordinators", strconv.Itoa(b.schedule.CoordinatorCount))
}

// changeLink retries while another fault keeps the emulator from answering.
func (b *testbed) changeLink(src, dst string, change ...string) {
	waitUntil(b.Ctx, func() bool {
		return b.CLI.ChangeLink(b.Ctx, src, dst, change...) == nil || !sleepContext(b.Ctx, 300*time.Millisecond)
	})
}

// listNodes returns the nodes that the cluster reports. It includes gateways only while there is a leader.
func (b *testbed) listNodes() []harness.Node {
	status, _ := harness.FetchDocument[harness.Status](b.Ctx, b.CLI, "cluster", "status")
	return status.Nodes
}

func (b *testbed) listRunningNodeIDs() []string {
	return slices.Sorted(maps.Keys(b.CLI.FindProcesses()))
}

func (b *testbed) signalNodes(signal syscall.Signal, ids ...string) (signaledPIDs []int) {
	pids := b.CLI.FindProcesses()
	for _, id := range ids {
		if pid, isRunning := pids[id]; isRunning && b.CLI.SignalProcess(pid, signal) {
			signaledPIDs = append(signaledPIDs, pid)
		}
	}
	return signaledPIDs
}

// killNodes returns once all threads of the nodes have exited, which releases their locks and ports.
func (b *testbed) killNodes(ids ...string) {
	for _, pid := range b.signalNodes(syscall.SIGKILL, ids...) {
		waitUntil(context.Background(), func() bool {
			threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
			return len(threads) <= 1 && !b.CLI.SignalProcess(pid, 0)
		})
	}
}

// suspendNodes returns once all threads of the nodes have stopped.
// They keep running until one of them handles the signal.
func (b *testbed) suspendNodes(ids ...string) {
	for _, pid := range b.signalNodes(syscall.SIGSTOP, ids...) {
		waitUntil(context.Background(), func() bool {
			paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
			// The signal is repeated in case an overlapping fault has continued the node.
			return !b.CLI.SignalProcess(pid, syscall.SIGSTOP) || !slices.ContainsFunc(paths, func(path string) bool {
				status, err := os.ReadFile(path)
				return err == nil && !bytes.Contains(status, []byte("State:\tT"))
			})
		})
	}
}

func (b *testbed) killAllNodes() {
	for ids := b.listRunningNodeIDs(); len(ids) > 0; ids = b.listRunningNodeIDs() {
		b.killNodes(ids...)
	}
}
