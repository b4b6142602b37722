package deployment

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestRefusedJobLeavesItsDestinationsAsTheyWere(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.generateSource(100 * units.MB)
	require.NoError(t, os.Mkdir(f.JoinPath("empty"), 0o755))
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)
	f.RunJobCommand(3, "cp", "source="+f.JoinPath("source"),
		"west="+f.JoinPath("new"), "west="+f.JoinPath("empty"), "--max-cost", "0.005")
	require.NoDirExists(t, f.JoinPath("new"))
	entries, err := os.ReadDir(f.JoinPath("empty"))
	require.NoError(t, err)
	require.Empty(t, entries)
}
