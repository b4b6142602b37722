package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestCommonSpellingsOfFlagsAreAccepted(t *testing.T) {
	f := newFixture(t)
	arguments := strings.Fields("plan --from aws:source --to gcp:west --size 100GB")
	expected := harness.RequireDocument[harness.Plan](f, 0, append(arguments, "--objects", "90000000", "--deadline",
		"48h")...)
	actual := harness.RequireDocument[harness.Plan](f, 0, append(arguments, "--objects", "90M", "--deadline", "2d")...)
	require.Equal(t, expected, actual)
	require.Equal(t, f.RunCommand("version"), f.RunCommand("--version"))
}

func TestUsageErrorPrintsAJSONDocument(t *testing.T) {
	f := newFixture(t)
	for arguments, expected := range map[string]string{
		"cp --unknown":        "unknown flag",
		"cp a b --max-cost 1": "invalid location",
		"job status job-0":    "no such job",
	} {
		require.Contains(t, harness.RequireDocument[struct{ Error string }](f, 2, strings.Fields(arguments)...).Error,
			expected)
	}
}

func TestFullStateDiskIsNamed(t *testing.T) {
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skip(err)
	}
	f := newFixture(t)
	mountPoint := t.TempDir()
	cli := f.CLI
	cli.StateDirectory = filepath.Join(mountPoint, "state")
	script := `mount -t tmpfs -o size=2m tmpfs "$0" && exec "$@"`
	cli.Wrapper = []string{"unshare", "--mount", "sh", "-c", script, mountPoint}
	require.Contains(t, cli.RunCommand(f.Ctx, f.buildCopyArguments("--max-cost", "1")...).Stderr, "no space left")
}

func TestExhaustedDescriptorLimitIsNamed(t *testing.T) {
	f := newFixture(t)
	cli := f.CLI
	cli.Wrapper = []string{"sh", "-c", `ulimit -n 32 && exec "$@"`, "sh"}
	result := cli.RunCommand(f.Ctx, f.buildCopyArguments("--max-cost", "1")...)
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "at least 256 open files; raise 'ulimit -n' from 32")
	require.NoFileExists(t, filepath.Join(cli.StateDirectory, "logs", "emulator.log"))
}
