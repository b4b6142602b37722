package deployment

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/units"
)

// In the fake provider a VM is a gateway process, and a file named "REGION GATEWAY_ID" that holds its PID.
var fakeProviderScripts = map[string]string{
	"start": `
		echo "$* $(env | grep ^HOPCOPY_)" >>starts
		[ "$1" != vacant ] || exit 75
		cat >"$2.json"
		(
			sh -c 'echo $$ >"$0"; exec "$@"' "vms/$1 $2" "$binary" gateway --launch "$2.json"
			rm -f "vms/$1 $2"
		) >>gateways.log 2>&1 &`,
	"list":   `ls vms`,
	"stop":   `[ ! -s "vms/$1 $2" ] || kill -KILL "$(cat "vms/$1 $2")"; rm -f "vms/$1 $2"`,
	"extend": `echo "$*" >>extensions`,
}

func TestJobRunsOnVMsOfOperatorExecutables(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0.02, chooseAddresses(1)...)
	f.generateSource(30 * units.MB)
	flags := []string{"--bootstrap", "--provisioner=command", "--list-interval=200ms", "--lease=10s"}
	for name, script := range fakeProviderScripts {
		// A shell would split this path.
		path := f.writeFile("provider; scripts/"+name, fmt.Sprintf("#!/bin/sh\ncd '%s' || exit\nbinary='%s'\n%s\n", f.root, binaryPath, script))
		flags = append(flags, "--"+name+"-command", path)
	}
	f.writeFile("vms/relay gw-0rphan", "")
	isFleetEmpty := func() bool {
		entries, err := os.ReadDir(f.joinPath("vms"))
		return err == nil && len(entries) == 0
	}
	f.startCoordinator(0, flags...)
	f.waitUntil("the orphan is deleted", isFleetEmpty)

	job := f.runCopy(0, "--max-cost", "1", "--detach")
	f.waitForDelivery(job, 0.3)
	for _, node := range f.getStatus().Nodes {
		if node.Region == "west" {
			require.NoError(t, exec.Command(f.joinPath("provider; scripts/stop"), node.Region, node.ID).Run())
		}
	}
	require.Positive(t, countEvents(f.requireDone(job), "gateway_lost"))
	f.waitUntil("all VMs are deleted", isFleetEmpty)

	starts, err := os.ReadFile(f.joinPath("starts"))
	require.NoError(t, err)
	require.True(t, bytes.Contains(starts, []byte("HOPCOPY_CLUSTER_ID=cluster-")))
	require.False(t, bytes.Contains(starts, []byte("credentialsPem")))
	require.FileExists(t, f.joinPath("extensions"))
}
