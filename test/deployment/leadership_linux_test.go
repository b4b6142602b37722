package deployment

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/test/harness"
)

func (f *fixture) findLeaderIndex() int {
	return slices.IndexFunc(f.GetStatus().Nodes, func(node harness.Node) bool { return node.Leader })
}

// waitForVoters returns when every coordinator has caught up.
func (f *fixture) waitForVoters() {
	credentials, err := pki.ReadCredentials(f.JoinPath("keys/client.pem"), pki.RoleClient)
	require.NoError(f.T, err)
	client := http.Client{Transport: credentials.NewTransport(pki.HasRole(pki.RoleCoordinator))}
	defer client.CloseIdleConnections()
	for _, address := range f.addresses {
		f.WaitUntil(address+" is ready", func() bool {
			response, err := client.Get("https://" + address + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
}

// mountWorkStore points a coordinator's symbolic link, which stands for its mount, at target.
func (f *fixture) mountWorkStore(index int, target string) string {
	path := f.JoinPath(fmt.Sprint("mount-", index))
	require.NoError(f.T, renameio.Symlink(target, path))
	return path
}

func TestLeadershipMovesToACoordinatorWithTheWorkStore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(3)...)
	work := f.JoinPath("work")
	file := f.writeFile("not-a-directory", "")
	// Coordinator 1 creates the group, and so is its first Raft leader.
	for index, target := range []string{t.TempDir(), work, work} {
		f.startCoordinator(index, "--bootstrap", "--work-store", f.mountWorkStore(index, target))
	}
	leaderIndex := f.findLeaderIndex()
	require.Positive(t, leaderIndex)

	f.waitForVoters()
	f.mountWorkStore(leaderIndex, file)
	f.generateSource(units.MB)
	f.startHosts("source", "west", "east")
	f.requireDone(f.runCopy(0, "--max-cost", "1"))
	require.Equal(t, 3-leaderIndex, f.findLeaderIndex())
}

func TestClusterServesDuringAndAfterAStallOfTheLeadersDisk(t *testing.T) {
	if err := exec.Command("strace", "-o", os.DevNull, "true").Run(); err != nil || os.Geteuid() != 0 {
		t.Skip("attaching strace needs the program and root:", err)
	}
	t.Parallel()
	t.Run("log first", func(t *testing.T) { checkDiskStall(t, false) })
	t.Run("database first", func(t *testing.T) { checkDiskStall(t, true) })
}

// isSyncing reports whether a thread of the process is in fdatasync.
func isSyncing(pid int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", pid))
	return slices.ContainsFunc(paths, func(path string) bool {
		call, _ := os.ReadFile(path)
		return strings.HasPrefix(string(call), fmt.Sprint(syscall.SYS_FDATASYNC, " "))
	})
}

// checkDiskStall stalls the leader's disk. With waitsForSync, the next command follows etcd's periodic sync of its
// database, if one is due.
func checkDiskStall(t *testing.T, waitsForSync bool) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(3)...)
	var coordinators []machine
	for index := range f.addresses {
		coordinators = append(coordinators, f.startCoordinator(index, "--bootstrap"))
	}
	job := f.runCopy(0, "--max-cost", "1", "--detach")
	f.waitForVoters()
	stalledIndex := f.findLeaderIndex()
	if waitsForSync {
		f.WaitUntil("the job waits for hosts", func() bool {
			return f.GetJob(job.ID).Reason != ""
		})
		f.RunJSONCommand(0, "cluster", "page", "--rotate-token")
	}
	tracer := f.startMachine("strace", "-f", "-o", os.DevNull, "-p", fmt.Sprint(coordinators[stalledIndex].Process.Pid),
		"-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=600s")
	f.WaitUntil("strace has attached", func() bool {
		log, _ := os.ReadFile(tracer.Stderr.(*os.File).Name())
		return strings.Contains(string(log), "attached")
	})
	syncDeadline := time.Now().Add(2 * time.Second)
	f.WaitUntil("a sync is stalled", func() bool {
		return !waitsForSync || isSyncing(coordinators[stalledIndex].Process.Pid) || time.Now().After(syncDeadline)
	})

	f.RunJobCommand(0, "job", "pause", job.ID)
	successorIndex := f.findLeaderIndex()
	require.NotEqual(t, stalledIndex, successorIndex)
	tracer.sendSignal(syscall.SIGTERM)
	_ = tracer.Wait()
	f.waitForVoters()
	f.RunJobCommand(0, "job", "cancel", job.ID)
}

func TestSecondClusterIsRefusedTheWorkStore(t *testing.T) {
	t.Parallel()
	owner := newFixture(t, 1, harness.ChooseAddresses(1)...)
	owner.startCoordinator(0, "--bootstrap")
	owner.GetStatus()
	other := newFixture(t, 1, harness.ChooseAddresses(1)...)
	other.startCoordinator(0, "--bootstrap", "--work-store", owner.JoinPath("work"))
	require.Contains(t, other.RunCommand("job", "list").Stderr, "the work store belongs to another cluster")

	require.NoError(t, os.RemoveAll(owner.JoinPath("work/.hopcopy/claims")))
	other.WaitUntil("the second cluster serves", func() bool {
		return other.RunCommand("job", "list").ExitCode == 0
	})
}

func TestRotatedReadTokenSurvivesARestart(t *testing.T) {
	t.Parallel()
	type page struct{ Token string }
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	coordinator := f.startCoordinator(0, "--bootstrap")
	first := harness.RequireDocument[page](f, 0, "cluster", "page")
	rotated := harness.RequireDocument[page](f, 0, "cluster", "page", "--rotate-token")
	require.NotEqual(t, first, rotated)
	coordinator.killAndWait()
	f.startCoordinator(0)
	require.Equal(t, rotated, harness.RequireDocument[page](f, 0, "cluster", "page"))
}
