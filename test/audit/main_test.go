//go:build linux

package audit

import (
	"flag"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/hopcopy/hopcopy/test/driver"
)

var (
	seed            = flag.Uint64("seed", 0, "seed of the profiles, datasets and faults; 0 skips the audit")
	binaryPath      = flag.String("binary", "", "hopcopy binary to check (default: build it)")
	recordDirectory = flag.String("record", "", "directory that keeps the records, and the node logs of failed scenarios")
)

func TestMain(m *testing.M) {
	flag.Parse()
	if *seed == 0 {
		m.Run()
		return
	}
	driver.RunWithBinary(binaryPath, m.Run)
}

// newRandom returns a generator that depends only on -seed and name.
func newRandom(name string) *rand.Rand {
	return rand.New(rand.NewPCG(*seed, uint64(crc32.ChecksumIEEE([]byte(name)))))
}
