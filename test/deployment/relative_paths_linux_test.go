package deployment

import (
	"os"
	"strings"
	"testing"

	"github.com/hopcopy/hopcopy/test/harness"
)

func TestGroupOfCoordinatorsRunsExecutablesWithRelativePaths(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0.02, harness.ChooseAddresses(3)...)
	orphanPath := f.writeFile("vms/relay gw-0rphan", "")
	flags := f.writeFakeProvider()
	for index, flag := range flags {
		flags[index] = strings.Replace(flag, f.Root, ".", 1)
	}
	f.CLI.Wrapper = []string{"env", "-C", f.Root}
	for index := range f.addresses {
		f.startCoordinator(index, flags...)
	}
	f.WaitUntil("the orphan is deleted", func() bool {
		_, err := os.Stat(orphanPath)
		return err != nil
	})
}
