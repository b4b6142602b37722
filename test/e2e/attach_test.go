package e2e

import (
	"testing"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestAttachedCopyCoversTheSourceAtItsOwnStart(t *testing.T) {
	f := newFixture(t)
	f.generateSource(40*units.MB, 50)
	first, _ := f.startCopy("--max-cost", "1")
	f.writeSourceKeys("added")
	f.requireDone(f.runCopy(0, "--max-cost", "1"))
	f.WaitForJob(first, 0)
}
