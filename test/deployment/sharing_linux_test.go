package deployment

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

func skipUnlessUnshareSucceeds(t *testing.T, arguments ...string) {
	command := exec.Command("unshare", arguments...)
	if output, err := command.CombinedOutput(); err != nil {
		t.Skipf("%v: %v: %s", command, err, output)
	}
}

func TestJobPausesWhenOneHostHasItsOwnCopyOfAStore(t *testing.T) {
	t.Parallel()
	skipUnlessUnshareSucceeds(t, "--mount", "true")
	for directory, region := range map[string]string{"west": "west", "work": "source", "source": "source"} {
		t.Run(directory, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 0.02, harness.ChooseAddresses(1)...)
			f.generateSource(20 * units.MB)
			require.NoError(t, os.MkdirAll(f.JoinPath(directory), 0o755))
			privateDirectory := t.TempDir()
			f.startCoordinator(0, "--bootstrap")
			f.startHosts("source", "source", "relay", "relay", "relay", "west", "east", "east")
			if region != "source" {
				f.startHosts("source")
			} else {
				f.startHosts("west")
			}
			// The host that joins last is not chosen for the listing.
			f.waitForIdleHosts(9)
			misconfigured := f.startHostWithMount(region, privateDirectory, f.JoinPath(directory))
			f.waitForIdleHosts(10)

			job := f.runCopy(4, "--max-cost", "1")
			require.Contains(t, job.Reason, f.JoinPath(directory)+`" is not shared`)
			entries, err := os.ReadDir(privateDirectory)
			require.NoError(t, err)
			for _, entry := range entries {
				require.Equal(t, ".hopcopy", entry.Name())
			}

			misconfigured.killAndWait()
			f.waitForIdleHosts(9)
			require.Equal(t, job.ID, f.requireDone(f.runCopy(0, "--max-cost", "1")).ID)
		})
	}
}

func TestJobPausesWhenTheCoordinatorHasItsOwnWorkStore(t *testing.T) {
	t.Parallel()
	skipUnlessUnshareSucceeds(t, "--mount", "true")
	f := newFixture(t, 0.02, harness.ChooseAddresses(1)...)
	f.generateSource(units.MB)
	require.NoError(t, os.MkdirAll(f.JoinPath("work"), 0o755))
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("west", "east")
	misconfigured := f.startHostWithMount("source", t.TempDir(), f.JoinPath("work"))
	f.waitForIdleHosts(3)
	job := f.runCopy(4, "--max-cost", "1", "--retry-for", "3s")
	require.Contains(t, job.Reason, "does not find the coordinators' files")

	misconfigured.killAndWait()
	f.waitForIdleHosts(2)
	f.startHosts("source")
	require.Equal(t, job.ID, f.requireDone(f.runCopy(0, "--max-cost", "1")).ID)
}

// startHostWithMount starts a host that sees privateDirectory at mountPoint.
func (f *fixture) startHostWithMount(region, privateDirectory, mountPoint string) machine {
	wrapper := []string{
		"unshare", "--mount", "sh", "-c", `mount --bind "$0" "$1" && shift && exec "$@"`, privateDirectory, mountPoint,
	}
	return f.startMachine(append(wrapper, f.buildHostArguments(region)...)...)
}
