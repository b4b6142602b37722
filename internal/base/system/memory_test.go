package system

import (
	"math"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestMemoryLimitIsTheLowestOfTheMachineAndItsGroups(t *testing.T) {
	root := fstest.MapFS{}
	require.EqualValues(t, math.MaxInt64, readMemoryLimit(root))
	root["proc/meminfo"] = &fstest.MapFile{Data: []byte("MemTotal:        8388608 kB\nMemFree: 1 kB\n")}
	root["proc/self/cgroup"] = &fstest.MapFile{Data: []byte("1:name=systemd:/other\n0::/slice/service\n")}
	root["sys/fs/cgroup/slice/service/memory.max"] = &fstest.MapFile{Data: []byte("max\n")}
	require.Equal(t, 8*units.GiB, readMemoryLimit(root))
	root["sys/fs/cgroup/slice/memory.max"] = &fstest.MapFile{Data: []byte("1073741824\n")}
	require.Equal(t, units.GiB, readMemoryLimit(root))
}
