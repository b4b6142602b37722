package system

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// ReadMemoryLimit returns the machine's memory, or a lower limit of the process's control groups of version 2.
// It returns math.MaxInt64 on a system without /proc.
func ReadMemoryLimit() units.Bytes { return readMemoryLimit(os.DirFS("/")) }

// readMemoryLimit ignores a file that is absent or has no number, such as a limit of "max".
func readMemoryLimit(root fs.FS) units.Bytes {
	limit := units.Bytes(math.MaxInt64)
	applyLimit := func(name, format string, unit units.Bytes) {
		content, _ := fs.ReadFile(root, name)
		var count int64
		if _, err := fmt.Sscanf(string(content), format, &count); err == nil {
			limit = min(limit, units.Bytes(count)*unit)
		}
	}
	applyLimit("proc/meminfo", "MemTotal: %d", units.KiB)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	_, group, _ := strings.Cut("\n"+string(groups), "\n0::")
	for group = path.Join("/", strings.TrimSpace(group)); ; group = path.Dir(group) {
		applyLimit(path.Join("sys/fs/cgroup", group, "memory.max"), "%d", 1)
		if group == "/" {
			return limit
		}
	}
}
