package deployment

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestFollowerWithAStalledDiskLosesItsVote(t *testing.T) {
	if err := exec.Command("strace", "-o", os.DevNull, "true").Run(); err != nil || os.Geteuid() != 0 {
		t.Skip("attaching strace needs the program and root:", err)
	}
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(3)...)
	var coordinators []machine
	for index := range f.addresses {
		coordinators = append(coordinators, f.startCoordinator(index, "--bootstrap"))
	}
	f.waitForVoters()
	leaderIndex := f.findLeaderIndex()
	stalled, restartedIndex := coordinators[(leaderIndex+1)%3], (leaderIndex+2)%3
	hasLogged := func(process machine, text string) bool {
		log, err := os.ReadFile(process.Stderr.(*os.File).Name())
		require.NoError(t, err)
		return strings.Contains(string(log), text)
	}
	tracer := f.startMachine("strace", "-f", "-o", os.DevNull, "-p", fmt.Sprint(stalled.Process.Pid),
		"-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=600s")
	f.WaitUntil("strace has attached", func() bool { return hasLogged(tracer, "attached") })
	f.RunJSONCommand(0, "cluster", "page", "--rotate-token")
	f.WaitUntil("the leader evicts the follower", func() bool { return hasLogged(coordinators[leaderIndex], "evicting") })
	f.RunJSONCommand(0, "cluster", "page", "--rotate-token")

	coordinators[restartedIndex].killAndWait()
	f.startCoordinator(restartedIndex)
	f.RunJSONCommand(0, "cluster", "page", "--rotate-token")
}
