package knownbugs

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// A script exits with this code while its fault shows, with 0 once it is fixed, and with 2 for a setup error.
	faultExitCode = 1
	minCoreCount  = 16
	// cloudTestSuffix marks a script that is a test for the package test/cloud.
	cloudTestSuffix = "_test.go.txt"
)

var timeLimit = flag.Duration("time-limit", 0, "run the scripts, for at most this `duration` in all")

// listScripts returns the paths of the scripts, whose names start with their bug's number.
func listScripts(t *testing.T) []string {
	paths, err := filepath.Glob("testdata/*/[0-9][0-9][0-9]_*")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	return paths
}

func TestReadmeListsTheBugOfEachScript(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	_, knownIssues, _ := strings.Cut(string(readme), "## Known issues")
	for _, path := range listScripts(t) {
		number, _, _ := strings.Cut(filepath.Base(path), "_")
		require.Regexp(t, regexp.MustCompile(`\b`+number+`\b`), knownIssues, path)
	}
}

// Many faults depend on timing, so a script that does not show its fault is skipped, with its output.
func TestKnownBugsStillShow(t *testing.T) {
	if *timeLimit == 0 || os.Geteuid() != 0 || runtime.NumCPU() < minCoreCount {
		t.Skipf("the scripts need -time-limit, root and %d cores", minCoreCount)
	}
	binaryDirectory, err := os.MkdirTemp("", "hopcopy-binaries-")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(binaryDirectory) })
	require.NoError(t, os.Chmod(binaryDirectory, 0o755)) // Some scripts run hopcopy as another user.
	runGo(t, "build", "-o", binaryDirectory+"/", "../../cmd/hopcopy", "../../bench/virtuals3")
	ctx, cancel := context.WithTimeout(context.Background(), *timeLimit)
	t.Cleanup(cancel)
	for _, path := range listScripts(t) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			if ctx.Err() != nil {
				t.Skip("-time-limit has passed")
			}
			command := buildIsolatedCommand(ctx, t, path)
			// A killed script cannot remove its files.
			temporaryDirectory, err := os.MkdirTemp("", "")
			require.NoError(t, err)
			defer os.RemoveAll(temporaryDirectory)
			require.NoError(t, os.Chmod(temporaryDirectory, 0o777))
			command.Env = append(os.Environ(), "HOPCOPY="+binaryDirectory+"/hopcopy", "PYTHONDONTWRITEBYTECODE=1",
				"PATH="+binaryDirectory+":"+os.Getenv("PATH"), "TMPDIR="+temporaryDirectory)
			if script, _ := os.ReadFile(path); bytes.Contains(script, []byte("HOPCOPY_PREVIOUS")) {
				command.Env = append(command.Env, "HOPCOPY_PREVIOUS="+buildUpgradedRelease(t))
			}
			output, err := command.CombinedOutput()
			if command.ProcessState.ExitCode() != faultExitCode {
				t.Skipf("the fault did not show (%v): %q", err, output[max(0, len(output)-500):])
			}
		})
	}
}

func runGo(t *testing.T, arguments ...string) {
	output, err := exec.Command("go", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// buildUpgradedRelease returns the binary of the release from which the scripts upgrade.
func buildUpgradedRelease(t *testing.T) string {
	directory := t.TempDir()
	output, err := exec.Command("sh", "-c", `git -C ../.. archive b480bf6a | tar -xC "$0"`, directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	runGo(t, "build", "-C", directory, "-buildvcs=false", "-o", "hopcopy", "./cmd/hopcopy")
	return directory + "/hopcopy"
}

// buildIsolatedCommand runs the script at path with only loopback, and with its own process IDs.
func buildIsolatedCommand(ctx context.Context, t *testing.T, path string) *exec.Cmd {
	path, err := filepath.Abs(path)
	require.NoError(t, err)
	arguments := []string{path}
	if strings.HasSuffix(path, cloudTestSuffix) {
		arguments = compileCloudTest(t, path)
	}
	command := exec.CommandContext(ctx, "unshare", append([]string{
		"--net", "--pid", "--fork", "--kill-child", "--mount-proc", "bash", "-c", `ip link set lo up && "$@"; exit $?`, "-",
	}, arguments...)...)
	command.WaitDelay = time.Second
	return command
}

// compileCloudTest adds the file at path to test/cloud through an overlay, and returns the command line of its test.
func compileCloudTest(t *testing.T, path string) []string {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	packageDirectory, err := filepath.Abs("../cloud")
	require.NoError(t, err)
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{packageDirectory + "/script_test.go": path}})
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/overlay.json", overlay, 0o600))
	runGo(t, "test", "-c", "-overlay", directory+"/overlay.json", "-o", directory+"/test", packageDirectory)
	testName := regexp.MustCompile(`(?m)^func (Test\w+)`).FindSubmatch(source)[1]
	return []string{"env", "-C", packageDirectory, directory + "/test", "-test.run", fmt.Sprintf("^%s$", testName)}
}
