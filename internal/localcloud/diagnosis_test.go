package localcloud

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func newClusterDirectory(t *testing.T) Cluster {
	cluster := Cluster{Directory: t.TempDir()}
	require.NoError(t, os.Mkdir(cluster.joinPath("run"), 0o700))
	require.NoError(t, os.Mkdir(cluster.joinPath("logs"), 0o700))
	return cluster
}

func TestNodeWithoutAFreeDescriptorKeepsServingItsCommand(t *testing.T) {
	cluster := newClusterDirectory(t)
	for _, name := range []string{sessionLock, workLock} {
		lock, err := cluster.acquireLock(name, syscall.LOCK_SH)
		require.NoError(t, err)
		defer lock.Close()
	}
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	isAbandoned, isSuspended := cluster.isAbandoned(), cluster.isSuspended()
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.False(t, isAbandoned)
	require.False(t, isSuspended)
}

func TestClusterWithoutACommandOrADirectoryIsAbandoned(t *testing.T) {
	cluster := newClusterDirectory(t)
	require.True(t, cluster.isAbandoned())
	require.NoError(t, os.RemoveAll(cluster.Directory))
	require.True(t, cluster.isAbandoned())
}

func TestDescriptorLimitIsNamedIfANodeReachedItDuringTheSession(t *testing.T) {
	cluster := newClusterDirectory(t)
	line := "accept4: " + syscall.EMFILE.Error() + "\n"
	require.NoError(t, os.WriteFile(cluster.getLogPath(emulatorID), []byte(line), 0o600))
	session := Session{cluster: cluster, logOffsets: cluster.measureLogs([]string{emulatorID})}
	require.Empty(t, session.ListExhaustedResources())

	require.NoError(t, os.WriteFile(cluster.getLogPath(emulatorID), []byte(line+line), 0o600))
	require.Regexp(t, `^\[emulator: too many open files; raise 'ulimit -n' from \d+\]$`, session.ListExhaustedResources())
}
