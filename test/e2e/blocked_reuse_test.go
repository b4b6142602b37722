package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeFileTakesANameThatItsJobDeletes(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	content := generateBytes(2 << 20)
	f.StartCluster()
	for _, key := range []string{"sample", "sample/reads.bam", "sample"} {
		require.NoError(t, os.RemoveAll(filepath.Join(f.source, "sample")))
		f.writeSourceFile(key, content)
		f.requireDone(f.runCopy(0, "--max-cost", "1", "--delete"))
	}
}
