package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDryRunNamesUnreadableFiles(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("readable", []byte("content"))
	require.NoError(t, os.Chmod(f.writeSourceFile("unreadable", []byte("content")), 0))
	if os.Getuid() == 0 {
		f.CLI.Wrapper = []string{"setpriv", "--inh-caps=-all", "--bounding-set=-all"}
	}
	expected := map[string]string{"readable": "pending", "unreadable": "failed"}
	require.Equal(t, expected, f.getStatuses(f.runCopy(1, "--max-cost", "1", "--dry-run"), 0))
}
