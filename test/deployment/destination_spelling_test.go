package deployment

import (
	"testing"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestAnotherNameOfADestinationIsNoLostMount(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.writeFile("source/object", "content")
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("source", "west", "east")
	path := f.JoinPath("copy")
	for _, destination := range []string{"west=" + path, "west=file://" + path + "?sync=fsync", "east=" + path, "west=" + path} {
		f.waitForIdleHosts(3)
		f.RunJobCommand(0, "cp", "source="+f.JoinPath("source"), destination, "--max-cost", "1")
	}
}
