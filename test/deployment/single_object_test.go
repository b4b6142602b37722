package deployment

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestSourceIsASingleFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	sourcePath := f.writeFile("source/object", "content")
	f.writeFile("source/sibling", "other content")
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)

	fetchDocument[harness.Job](f, 0, "cp", "source="+sourcePath, "west="+f.joinPath("west"), "--max-cost", "1")
	content, err := os.ReadFile(f.joinPath("west/object"))
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	require.NoFileExists(t, f.joinPath("west/sibling"))
}
