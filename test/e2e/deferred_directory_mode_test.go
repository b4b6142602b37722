package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrivateDirectoryReachesTheCopyIfAllItsKeysAreDeferred(t *testing.T) {
	for _, flags := range [][]string{{"--min-age", "1h"}, {"--existing", "skip"}} {
		t.Run(flags[0], func(t *testing.T) {
			f := newFixture(t)
			f.writeSourceKeys("run/only", "run2/only", "run3/DONE")
			common := []string{"--max-cost", "1", "--publish-last", "DONE"}
			f.runCopy(0, common...)
			f.writeSourceFile("run/only", []byte("deferred"))
			f.writeSourceFile("run3/DONE", []byte("deferred"))
			for _, directory := range []string{"run", "run2", "run3"} {
				require.NoError(t, os.Chmod(filepath.Join(f.source, directory), 0o700))
			}
			job := f.runCopy(0, append(flags, common...)...)
			require.Equal(t, "deferred", f.getStatuses(job, 0)["run/only"])
			for _, destination := range f.destinations {
				for _, directory := range []string{"run", "run2", "run3"} {
					requirePermissions(t, 0o700, destination, directory)
				}
				requireContent(t, "run/only", destination, "run/only")
				require.Empty(t, fetchDocument[verification](f, 0, "verify", destination).Problems)
			}
		})
	}
}
