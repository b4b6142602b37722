package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
)

func TestCopyThatFailsItsProviderChecksumIsSentAgain(t *testing.T) {
	f := newFixture(t)
	directory := t.TempDir()
	server := bucketserver.StartInDirectory(t, "s3", "west", directory)
	require.NoError(t, server.CreateBucket(f.Ctx, "data"))
	f.CLI.Environment = server.ListEnvironment()
	f.CLI.Flags = []string{"--profile", "testdata/buckets"}
	f.destinations = []string{"s3://data/copy"}
	f.writeSourceFile("key", []byte("ACGT"))
	f.runCopy(0, "--max-cost", "1")
	copyPath := filepath.Join(directory, "data/copy/key")
	requireOutcome := func(expectedExitCode int, expectedStatus, expectedContent, existing string) {
		job := f.runCopy(expectedExitCode, "--max-cost", "1", "--existing", existing)
		require.Equal(t, map[string]string{"key": expectedStatus}, f.getStatuses(job, 0))
		requireContent(t, expectedContent, filepath.Dir(copyPath), "key")
	}
	require.NoError(t, os.WriteFile(copyPath, []byte("TCGT"), 0o600))
	require.Contains(t, f.RunCommand("verify", f.destinations[0]).Stdout, "altered")
	requireOutcome(0, "copied", "ACGT", "update")

	// Without a receipt, nothing shows that the object is this source's.
	require.NoError(t, os.WriteFile(copyPath, []byte("TCGT"), 0o600))
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "data/copy/.hopcopy/receipts")))
	requireOutcome(1, "failed", "TCGT", "update")
	requireOutcome(0, "copied", "ACGT", "replace")
}
