package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
	"github.com/hopcopy/hopcopy/test/harness"
)

// runInUserNamespace runs test in a child process with a private mount table. There, userID 0 may mount a tmpfs,
// and any other userID is subject to file permissions, whichever user runs the tests.
func runInUserNamespace(t *testing.T, userID int, test func(*fixture)) {
	runInNamespace(t, buildUserNamespaceAttributes(userID), test)
}

func buildUserNamespaceAttributes(userID int) *syscall.SysProcAttr {
	return &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{ContainerID: userID, HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: userID, HostID: os.Getgid(), Size: 1}},
	}
}

// runInMountNamespace keeps the privileges of root, which loop devices require.
func runInMountNamespace(t *testing.T, test func(*fixture)) {
	runInNamespace(t, &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}, test)
}

func runInNamespace(t *testing.T, attributes *syscall.SysProcAttr, test func(*fixture)) {
	const markerVariable = "HOPCOPY_TEST_IN_NAMESPACE"
	if os.Getenv(markerVariable) != "" {
		test(newFixture(t))
		return
	}
	t.Parallel()
	var output bytes.Buffer
	child := exec.Command(os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")
	child.Env = append(os.Environ(), markerVariable+"=1", binaryVariable+"="+binaryPath)
	child.Stdout = &output
	child.Stderr = &output
	child.SysProcAttr = attributes
	if err := child.Start(); err != nil {
		t.Skip("cannot create a namespace:", err)
	}
	err := child.Wait()
	require.NoError(t, err, output.String())
	if bytes.Contains(output.Bytes(), []byte("--- SKIP")) {
		t.Skip(output.String())
	}
}

// mountDestination puts the second destination on a tmpfs, and returns a function that changes its flags and size.
func (f *fixture) mountDestination(size units.Bytes) (remount func(flags uintptr, size units.Bytes)) {
	path := f.destinations[1]
	mount := func(flags uintptr, size units.Bytes) error {
		return syscall.Mount("tmpfs", path, "tmpfs", flags, fmt.Sprint("size=", int64(size)))
	}
	require.NoError(f.T, os.Mkdir(path, 0o755))
	if err := mount(0, size); err != nil {
		f.T.Skip("cannot mount a tmpfs:", err)
	}
	f.T.Cleanup(func() { require.NoError(f.T, syscall.Unmount(path, syscall.MNT_DETACH)) })
	return func(flags uintptr, size units.Bytes) {
		f.WaitUntil("no open file prevents the remount", func() bool { return mount(syscall.MS_REMOUNT|flags, size) == nil })
	}
}

func (f *fixture) requirePauseCause(job harness.Job, cause syscall.Errno) {
	f.T.Helper()
	require.Contains(f.T, job.Reason, cause.Error())
	require.Contains(f.T, job.Reason, f.destinations[1])
	f.requireWithinCap(job)
}

func TestFullDestinationPausesWithTheCauseAndResumes(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		f.generateSource(20*units.MB, 100)
		remount := f.mountDestination(8 * units.MB)
		job := f.runCopy(4, "--max-cost", "1")
		f.requirePauseCause(job, syscall.ENOSPC)
		f.requirePauseCause(f.RunJobCommand(4, "job", "resume", job.ID), syscall.ENOSPC)
		remount(0, 100*units.MB)
		f.requireDone(f.RunJobCommand(0, "job", "resume", job.ID))
	})
}

func TestReadOnlyDestinationPausesWithTheCauseAndResumes(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		const capacity = 200 * units.MB
		f.generateSource(50*units.MB, 100)
		remount := f.mountDestination(capacity)
		process, job := f.startCopy("--max-cost", "1")
		remount(syscall.MS_RDONLY, capacity)
		f.requirePauseCause(f.WaitForJob(process, 4), syscall.EROFS)
		remount(0, capacity)
		f.requireDone(f.RunJobCommand(0, "job", "resume", job.ID))
	})
}

func TestSourceObjectsThatChangeVanishOrAreUnreadableFailByName(t *testing.T) {
	runInUserNamespace(t, 1000, func(f *fixture) {
		t := f.T
		content := generateBytes(24e6)
		f.generateSource(4*units.MB, 50)
		// Objects are sent in descending key order, so only the last key is partly sent when the source changes.
		vanished := f.writeSourceFile("a-vanished", content[:1e6])
		unreadable := f.writeSourceFile("b-unreadable", content[:100])
		f.writeSourceFile("m-intact", content)
		changed := f.writeSourceFile("z-changed", generateBytes(48e6))
		require.NoError(t, os.Chmod(unreadable, 0))
		process, _ := f.startCopy("--max-cost", "1")
		require.NoError(t, os.Remove(vanished))
		require.NoError(t, os.WriteFile(changed, make([]byte, 48e6), 0o644))

		result := process.WaitForResult()
		failed, err := harness.DecodeResult[harness.Job](result, 1)
		require.NoError(t, err)
		require.Equal(t, "failed", failed.State)
		require.EqualValues(t, 3, failed.ObjectsFailed)
		for _, path := range []string{vanished, unreadable, changed} {
			require.Contains(t, result.Stdout, filepath.Base(path))
			require.NoError(t, os.RemoveAll(path))
		}
		for _, destination := range f.destinations {
			require.NoError(t, dataset.CompareTrees(f.source, destination))
			require.NoFileExists(t, filepath.Join(destination, ".hopcopy/complete.json"))
		}
		f.requireWithinCap(failed)
	})
}
