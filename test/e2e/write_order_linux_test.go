package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// denyMetadataWrites creates a read-only directory below the metadata directory of the second destination.
func (f *fixture) denyMetadataWrites(name string) (allowWrites func()) {
	path := filepath.Join(f.destinations[1], ".hopcopy", name)
	require.NoError(f.T, os.MkdirAll(path, 0o755))
	require.NoError(f.T, os.Chmod(path, 0o555))
	return func() { require.NoError(f.T, os.Chmod(path, 0o755)) }
}

func TestSegmentWithoutItsReceiptsIsNotDone(t *testing.T) {
	t.Parallel()
	// The call that completes the uploads of a small segment also writes its receipts.
	for name, size := range map[string]int{"whole": 100, "multipart": 1e6} {
		t.Run(name, func(t *testing.T) {
			runInUserNamespace(t, 1000, func(f *fixture) {
				f.writeSourceFile("object", generateBytes(size))
				allowWrites := f.denyMetadataWrites("receipts")
				job := f.runCopy(4, "--max-cost", "1", "--retry-for", "1s")
				f.requirePauseCause(job, syscall.EACCES)
				require.Zero(t, job.Destinations[1].ObjectsVerified)
				require.Empty(t, job.FindEvents("relisting"), "only the final check of the pass noticed the error")
				allowWrites()
				f.requireDone(f.runCopy(0, "--max-cost", "1", "--retry-for", "1m"))
			})
		})
	}
}

func TestObjectIsNotReplacedBeforeItsIntentIsDurable(t *testing.T) {
	t.Parallel()
	for name, content := range map[string][]byte{"whole": generateBytes(100), "multipart": generateBytes(1e6)} {
		t.Run(name, func(t *testing.T) {
			runInUserNamespace(t, 1000, func(f *fixture) {
				f.writeSourceFile("object", []byte("previous"))
				f.runCopy(0, "--max-cost", "1")
				f.writeSourceFile("object", content)
				f.denyMetadataWrites("unconfirmed")
				f.requirePauseCause(f.runCopy(4, "--max-cost", "1", "--retry-for", "1s"), syscall.EACCES)
				actual, err := os.ReadFile(filepath.Join(f.destinations[1], "object"))
				require.NoError(t, err)
				require.Equal(t, "previous", string(actual))
			})
		})
	}
}
