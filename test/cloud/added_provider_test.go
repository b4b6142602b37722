package cloud

import (
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
)

func TestForcedCleanupVisitsAProviderThatAnotherMachineAdded(t *testing.T) {
	t.Parallel()
	readGate := newRequestGate(t, isSourceRead)
	f := newFixture(t, installGates(fakecloud.Config{}, readGate), 30*units.MB, "gs")
	f.runInit("", "--provider", "aws,gcp")
	require.NoError(t, exec.Command("cp", "-aT", f.JoinPath(".config"), f.JoinPath("second")).Run())
	f.RunJSONCommand(0, "init")
	f.RunJobCommand(0, f.buildCopyArguments("--detach", "--relay-provider", "akamai")...)
	hasRelay := func() bool {
		return slices.ContainsFunc(f.listExistingVMs(), func(vm fakecloud.VM) bool { return vm.Region == akamaiRegion })
	}
	f.WaitUntil("the job has a relay at Akamai", hasRelay)

	f.WithCLI(f.buildSecondCLI()).RunJSONCommand(0, "cleanup", "--force")
	require.Empty(t, f.listExistingVMs())
}
