package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestWriteFailureWithholdsASentinelOnlyAtItsDestination(t *testing.T) {
	for _, key := range []string{"run/private/reads", "run/shared"} {
		for _, size := range []units.Bytes{10, 20 * units.MB} {
			t.Run(filepath.Base(key)+"-"+size.String(), func(t *testing.T) {
				f := newFixture(t)
				blockedPath := filepath.Join(f.destinations[0], key)
				require.NoError(t, os.MkdirAll(filepath.Dir(blockedPath), 0o755))
				require.NoError(t, syscall.Mkfifo(blockedPath, 0o644)) // No listing finds it.
				f.copyWithPrivateDirectory(key, size, "--existing", "fail")
				require.FileExists(t, filepath.Join(f.destinations[1], "run/DONE"))
			})
		}
	}
}

// copyWithPrivateDirectory runs a job in which failingKey fails, and only the first destination gets run/private/.
func (f *fixture) copyWithPrivateDirectory(failingKey string, size units.Bytes, flags ...string) {
	f.writeSourceKeys("run/DONE", "run/private/DONE", "run/private/reads", "run/shared")
	f.writeSourceFile(failingKey, make([]byte, size))
	job := f.runCopy(1, append(flags, "--max-cost", "1", "--publish-last", "DONE",
		"--destination-filter", "2="+f.writeList("- private/\n"))...)
	require.EqualValues(f.T, 1, job.ObjectsFailed)
	require.NoFileExists(f.T, filepath.Join(f.destinations[0], "run/DONE"))
	require.NoFileExists(f.T, filepath.Join(f.destinations[0], filepath.Dir(failingKey), "DONE"))
}

func TestFailureAtOneDestinationWithholdsNoSentinelAtAnother(t *testing.T) {
	for _, isListingFailure := range []bool{true, false} {
		t.Run(fmt.Sprint("isListingFailure=", isListingFailure), func(t *testing.T) {
			f := newFixture(t)
			f.writeSourceKeys("DONE")
			flags := []string{"--checksums", f.writeList("00000000000000000000000000000000  run/private/reads\n")}
			if !isListingFailure {
				flags = nil
				require.NoError(t, os.MkdirAll(filepath.Join(f.destinations[0], "run/private/reads/child"), 0o755))
			}
			f.copyWithPrivateDirectory("run/private/reads", 10, flags...)
			require.NoFileExists(t, filepath.Join(f.destinations[0], "DONE"))
			for _, key := range []string{"DONE", "run/DONE", "run/shared"} {
				require.FileExists(t, filepath.Join(f.destinations[1], key))
			}
		})
	}
}
