package deployment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestKnownBug189RefusedJobCreatesItsDestination(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.generateSource(100 * units.MB)
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("source", "west")
	f.waitForIdleHosts(2)
	job := fetchDocument[harness.Job](f, 3,
		"cp", "source="+f.joinPath("source"), "west="+f.joinPath("copy"), "--max-cost", "0.005")
	require.FileExists(t, f.joinPath("copy/.hopcopy/identities/"+job.ID))
}
