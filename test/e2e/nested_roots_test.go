package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJobsOfNestedDirectoriesAcceptEachOthersReceipts(t *testing.T) {
	for name, subdirectories := range map[string][2]string{"outer first": {"", "run1"}, "inner first": {"run1", ""}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.StartCluster()
			root := f.destinations[0]
			runJob := func(expectedExitCode int, subdirectory string, flags ...string) {
				f.copyLocations(expectedExitCode, append(flags,
					formatLocation(filepath.Join(f.source, subdirectory)), formatLocation(filepath.Join(root, subdirectory)))...)
			}
			for _, key := range []string{"run1/edited", "run1/removed", "run1/updated"} {
				f.writeSourceFile(key, []byte("old"))
			}
			runJob(0, subdirectories[0])

			f.editCopy("run1/edited", "odd")
			f.writeSourceFile("run1/updated", []byte("newer"))
			runJob(1, subdirectories[1])
			requireContent(t, "newer", root, "run1/updated")
			requireContent(t, "odd", root, "run1/edited")

			// The second job has recorded the equal file as a copy from its source, so it may delete it.
			require.NoError(t, os.Remove(filepath.Join(f.source, "run1/removed")))
			require.NoError(t, os.Remove(filepath.Join(f.source, "run1/edited")))
			runJob(0, subdirectories[1], "--delete")
			require.NoFileExists(t, filepath.Join(root, "run1/removed"))
			requireContent(t, "odd", root, "run1/edited")

			// The first root's own receipt is older than that of the second.
			f.writeSourceFile("run1/updated", []byte("newest"))
			runJob(0, subdirectories[0])
			requireContent(t, "newest", root, "run1/updated")
		})
	}
}

func TestJobsOfNestedDirectoriesRejectTheReceiptsOfAnotherSource(t *testing.T) {
	for name, subdirectories := range map[string][2]string{"outer first": {"", "run1"}, "inner first": {"run1", ""}} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.StartCluster()
			root := f.destinations[0]
			f.writeSourceFile("run1/key", []byte("old"))
			f.copySubdirectory(root, subdirectories[0])
			f.renameSource()
			f.writeSourceFile("run1/key", []byte("new"))
			f.copyLocations(1,
				formatLocation(filepath.Join(f.source, subdirectories[1])), formatLocation(filepath.Join(root, subdirectories[1])))
			requireContent(t, "old", root, "run1/key")
		})
	}
}
