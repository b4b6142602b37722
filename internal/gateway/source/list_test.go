package source

import (
	"runtime"
	"testing"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestMemoryLimitBoundsListTasksOnBucket(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	assignment := &wire.Assignment{Spec: &hopcopyv1.JobSpec{Source: &hopcopyv1.Location{Url: "s3://source/data"}}}
	for memoryLimit, expectedCount := range map[units.Bytes]int{
		16 * units.MiB: 2, 64 * units.MiB: 2, 128 * units.MiB: 4, units.GiB: 8,
	} {
		source := &Source{config: Config{Assignment: assignment, MemoryLimit: memoryLimit}}
		if count := source.computeListTaskLimit(); count != expectedCount {
			t.Errorf("MemoryLimit %v: task limit is %d, expected %d", memoryLimit, count, expectedCount)
		}
	}
}
