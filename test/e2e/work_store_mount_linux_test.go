package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecondMountGivesNoJobAccessToTheWorkStore(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		work, mirror, metadataMirror := f.T.TempDir(), f.T.TempDir(), f.T.TempDir()
		f.writeSourceKeys("reads")
		f.StartCluster("--work-store", work)
		f.bindDirectory(work, mirror)
		f.bindDirectory(work+"/.hopcopy", metadataMirror)
		destination := f.destinations[0]
		f.destinations = []string{mirror + "/inbox"}
		require.Contains(f.T, f.runCopy(1, "--max-cost", "1").Reason, "overlaps the work store")
		require.NoDirExists(f.T, work+"/inbox")

		f.source, f.destinations = metadataMirror, []string{destination}
		require.Contains(f.T, f.runCopy(1, "--max-cost", "1").Reason, "overlaps the work store")
	})
}
