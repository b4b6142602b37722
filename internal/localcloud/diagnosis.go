package localcloud

import (
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	logTailBytes = 256 << 10
	// minFreeSpace covers the two log files that etcd preallocates.
	minFreeSpace = 128 * units.MB
	// minDescriptorLimit covers the emulator of a job with one VM per region. Larger jobs need more.
	minDescriptorLimit = 256
	// tooManyFilesText is the text of EMFILE.
	tooManyFilesText = "too many open files"
)

// getExitCausePattern matches the last message of a process: its own error, a panic or a fatal runtime error.
// Its compilation takes milliseconds, which most processes need not spend.
var getExitCausePattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?m)^(?:hopcopy|panic|fatal error): (.{1,500})`)
})

// describeExits returns why the nodes have exited, one cause for each node that logged one.
func (c Cluster) describeExits(logOffsets map[string]int64) (causes []string) {
	for _, id := range slices.Sorted(maps.Keys(logOffsets)) {
		if matches := getExitCausePattern().FindAllStringSubmatch(c.readLog(id, logOffsets[id]), -1); matches != nil {
			causes = append(causes, id+": "+matches[len(matches)-1][1])
		}
	}
	return causes
}

// checkDescriptorLimit fails if the hard limit of open files, which nodes inherit, is below minDescriptorLimit.
func checkDescriptorLimit() error {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil || limit.Max >= minDescriptorLimit {
		return err
	}
	return fmt.Errorf("a local cluster needs at least %d open files; raise 'ulimit -n' from %d",
		minDescriptorLimit, limit.Max)
}

// ListExhaustedResources describes the limits of this machine that the nodes have reached during the session.
func (s *Session) ListExhaustedResources() (causes []string) {
	// A full disk also loses the log entries that name it.
	var fileSystem syscall.Statfs_t
	if err := syscall.Statfs(s.cluster.Directory, &fileSystem); err == nil {
		if free := units.Bytes(fileSystem.Bavail) * units.Bytes(fileSystem.Bsize); free < minFreeSpace {
			causes = append(causes, fmt.Sprintf("no space left on the disk of the state directory, which has %v free "+
				"and needs %v; free some, or choose another --state-dir", free, minFreeSpace))
		}
	}
	var limit syscall.Rlimit
	for id, offset := range s.logOffsets {
		hasReachedLimit := strings.Contains(s.cluster.readLog(id, offset), tooManyFilesText)
		if hasReachedLimit && syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil {
			return append(causes, fmt.Sprintf("%s: %s; raise 'ulimit -n' from %d", id, tooManyFilesText, limit.Max))
		}
	}
	return causes
}

func (c Cluster) getLogPath(id string) string { return c.joinPath("logs", id+".log") }

// measureLogs returns the size of each node's log.
func (c Cluster) measureLogs(ids []string) map[string]int64 {
	sizes := map[string]int64{}
	for _, id := range ids {
		sizes[id] = 0
		if info, err := os.Stat(c.getLogPath(id)); err == nil {
			sizes[id] = info.Size()
		}
	}
	return sizes
}

// readLog returns at most the last logTailBytes of a node's log after offset, or "" if the log cannot be read.
func (c Cluster) readLog(id string, offset int64) string {
	log, err := os.Open(c.getLogPath(id))
	if err != nil {
		return ""
	}
	defer log.Close()
	size, _ := log.Seek(0, io.SeekEnd)
	content, _ := io.ReadAll(io.NewSectionReader(log, max(offset, size-logTailBytes), logTailBytes))
	return string(content)
}
