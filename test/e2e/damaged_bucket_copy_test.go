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
	require.NoError(t, server.CreateBucket(f.ctx, "data"))
	f.cli.Environment = server.ListEnvironment()
	f.cli.Flags = []string{"--profile", "testdata/buckets"}
	f.destinations = []string{"s3://data/copy"}
	f.writeSourceFile("key", []byte("ACGT"))
	f.runCopy(0, "--max-cost", "1")
	copyPath := filepath.Join(directory, "data/copy/key")
	for _, discardReceipt := range []func(){
		func() { require.Contains(t, f.cli.RunCommand(f.ctx, "verify", f.destinations[0]).Stdout, "altered") },
		func() { require.NoError(t, os.RemoveAll(filepath.Join(directory, "data/copy/.hopcopy/receipts"))) },
	} {
		require.NoError(t, os.WriteFile(copyPath, []byte("TCGT"), 0o600))
		discardReceipt()
		require.Equal(t, map[string]string{"key": "copied"}, f.getStatuses(f.runCopy(0, "--max-cost", "1"), 0))
		content, err := os.ReadFile(copyPath)
		require.NoError(t, err)
		require.Equal(t, "ACGT", string(content))
	}
}
