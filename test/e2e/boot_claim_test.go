package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestJobThatIsPausedAndCanceledDuringBootLeavesNoOwnerRecord(t *testing.T) {
	f := newFixture(t)
	profileDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(profileDirectory, os.DirFS("testdata/relay")))
	regionsPath := filepath.Join(profileDirectory, "regions.csv")
	content, err := os.ReadFile(regionsPath)
	require.NoError(t, err)
	header, rows, _ := strings.Cut(string(content), "\n")
	rows = strings.Replace(strings.ReplaceAll(rows, "\n", ",0\n"), ",0\n", ",300\n", 1) // The first row is sourceRegion.
	require.NoError(t, os.WriteFile(regionsPath, []byte(header+",vm_boot_seconds\n"+rows), 0o644))
	f.CLI.Flags = []string{"--profile", profileDirectory}
	f.writeSourceKeys("key")
	for _, destination := range f.destinations { // A listing claims no empty destination.
		require.NoError(t, os.Mkdir(destination, 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(destination, "other"), nil, 0o644))
	}
	f.StartCluster()

	job := f.runCopy(0, "--max-cost", "1", "--detach")
	for _, region := range destinationRegions {
		f.WaitUntil("a gateway reports from "+region, func() bool {
			return slices.ContainsFunc(f.GetStatus().Nodes, func(node harness.Node) bool {
				return node.Role == "gateway" && node.Region == region && node.BytesSent > 0
			})
		})
	}
	time.Sleep(2 * time.Second) // The gateways receive their topology.
	f.RunCommand("job", "pause", job.ID)
	f.RunJobCommand(harness.ExitPaused, "job", "wait", job.ID)
	f.RunCommand("job", "cancel", job.ID)
	require.Equal(t, "canceled", f.RunJobCommand(1, "job", "wait", job.ID).State)
	for _, destination := range f.destinations {
		require.NoFileExists(t, filepath.Join(destination, ".hopcopy/owner.json"))
	}
}
