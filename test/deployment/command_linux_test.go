package deployment

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/harness"
)

// In the fake provider a VM is a gateway process, and a file named "REGION GATEWAY_ID" that holds its PID.
// While the file hung/REGION exists, the VMs of that region are not deleted and their stops do not return.
var fakeProviderScripts = map[string]string{
	"start": `
		echo "$* $(env | grep ^HOPCOPY_)" >>starts
		[ "$1" != vacant ] || exit 75
		cat >"$2.json"
		(
			sh -c 'echo $$ >"$0"; exec "$@"' "vms/$1 $2" "$binary" gateway --launch "$2.json"
			[ -e "hung/$1" ] || rm -f "vms/$1 $2"
		) >>gateways.log 2>&1 &`,
	"list": `ls vms`,
	"stop": `
		while [ -e "hung/$1" ]; do sleep 0.1; done
		[ ! -s "vms/$1 $2" ] || kill -KILL "$(cat "vms/$1 $2")"; rm -f "vms/$1 $2"`,
	"extend": `echo "$*" >>extensions`,
}

// writeFakeProvider returns the flags of a coordinator that uses fakeProviderScripts.
func (f *fixture) writeFakeProvider() []string {
	flags := []string{"--bootstrap", "--provisioner=command", "--list-interval=200ms", "--lease=10s"}
	for name, script := range fakeProviderScripts {
		// A shell would split this path.
		path := f.writeFile("provider; scripts/"+name,
			fmt.Sprintf("#!/bin/sh\ncd '%s' || exit\nbinary='%s'\n%s\n", f.Root, binaryPath, script))
		flags = append(flags, "--"+name+"-command", path)
	}
	return flags
}

func TestJobRunsOnVMsOfOperatorExecutables(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0.02, harness.ChooseAddresses(1)...)
	f.generateSource(30 * units.MB)
	f.writeFile("vms/relay gw-0rphan", "")
	isFleetEmpty := func() bool {
		entries, err := os.ReadDir(f.JoinPath("vms"))
		return err == nil && len(entries) == 0
	}
	f.startCoordinator(0, f.writeFakeProvider()...)
	f.WaitUntil("the orphan is deleted", isFleetEmpty)

	job := f.runCopy(0, "--max-cost", "1", "--detach")
	f.WaitForDelivery(job.ID, 0.3)
	for _, node := range f.GetStatus().Nodes {
		if node.Region == "west" {
			require.NoError(t, exec.Command(f.JoinPath("provider; scripts/stop"), node.Region, node.ID).Run())
		}
	}
	require.NotEmpty(t, f.requireDone(job).FindEvents("gateway_lost"))
	f.WaitUntil("all VMs are deleted", isFleetEmpty)

	starts, err := os.ReadFile(f.JoinPath("starts"))
	require.NoError(t, err)
	require.True(t, bytes.Contains(starts, []byte("HOPCOPY_CLUSTER_ID=cluster-")))
	require.False(t, bytes.Contains(starts, []byte("credentialsPem")))
	require.FileExists(t, f.JoinPath("extensions"))
}

func TestOneHungStopOfFiveIsReportedAndFourVMsAreReleased(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0.02, harness.ChooseAddresses(1)...)
	f.generateSource(30 * units.MB)
	// The fastest plan then has two VMs in the source region and one in each of three others.
	limitVMs := func(region *profile.Region) {
		region.MaxVMs = 1
		if region.Name == "source" {
			region.MaxVMs = 2
		}
	}
	require.NoError(t, buildProfile(0.02).EditRegions(limitVMs).Save(f.JoinPath("profile")))
	f.writeFile("hung/relay", "")
	require.NoError(t, os.Mkdir(f.JoinPath("vms"), 0o755))
	listVMs := func() []os.DirEntry {
		entries, err := os.ReadDir(f.JoinPath("vms"))
		require.NoError(t, err)
		return entries
	}
	f.startCoordinator(0, f.writeFakeProvider()...)

	job := f.runCopy(0, "--max-cost", "1", "--deny-region", "vacant", "--detach")
	f.WaitForDelivery(job.ID, 0.2)
	require.Len(t, listVMs(), 5)
	f.RunJobCommand(0, "job", "pause", job.ID)
	job = f.RunJobCommand(4, "job", "wait", job.ID)

	remainingVMs := listVMs()
	require.Len(t, remainingVMs, 1)
	region, gatewayID, _ := strings.Cut(remainingVMs[0].Name(), " ")
	require.Equal(t, "relay", region)
	reports := job.FindEvents("stop_unconfirmed")
	require.Len(t, reports, 1)
	require.Contains(t, reports[0].Message, gatewayID)
}
