package e2e

import (
	"encoding/binary"
	"io/fs"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	readerUserID, readerGroupID = 4321, 4322
	otherGroupID                = 2345
)

// setACL gives path a POSIX ACL with the owner, mask and other bits of mode, and an entry for readerUserID.
func setACL(t *testing.T, path, aclName string, mode, groupBits, readerBits uint64) {
	const noID = math.MaxUint32
	acl := binary.LittleEndian.AppendUint32(nil, 2)
	for _, entry := range []struct{ tag, bits, id uint64 }{
		{1, mode >> 6, noID}, {2, readerBits, readerUserID}, {4, groupBits, noID}, {16, mode >> 3, noID}, {32, mode, noID},
	} {
		acl = binary.LittleEndian.AppendUint64(acl, entry.tag|entry.bits&0o7<<16|entry.id<<32)
	}
	if err := unix.Setxattr(path, "system.posix_acl_"+aclName, acl, 0); err != nil {
		t.Skip("no POSIX ACLs:", err)
	}
}

// isReadableByReader passes a descriptor of root, so the directories above it do not count.
func isReadableByReader(t *testing.T, root, key string) bool {
	directory, err := os.Open(root)
	require.NoError(t, err)
	defer directory.Close()
	command := exec.Command("cat", "/proc/self/fd/3/"+key)
	command.ExtraFiles = []*os.File{directory}
	command.SysProcAttr = &syscall.SysProcAttr{
		Credential: &syscall.Credential{Uid: readerUserID, Gid: readerGroupID, Groups: []uint32{uint32(os.Getegid())}},
	}
	return command.Run() == nil
}

func TestNoCopyIsReadableByAUserWhoCannotReadItsSource(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("chown and setuid need root")
	}
	f := newFixture(t)
	privateKeys := []string{"denied-group", "denied-user", "denying-directory/file", "group", "group-directory/file"}
	f.writeSourceKeys(append(privateKeys, "public")...)
	f.writeSourceFile("group-large", generateBytes(5e6))
	privateKeys = append(privateKeys, "group-large")
	for key, mode := range map[string]fs.FileMode{"group": 0o640, "group-large": 0o640, "group-directory": 0o750} {
		require.NoError(t, os.Chown(filepath.Join(f.source, key), 0, otherGroupID))
		require.NoError(t, os.Chmod(filepath.Join(f.source, key), mode))
	}
	require.NoError(t, os.Chown(filepath.Join(f.source, "denied-group"), 0, readerGroupID))
	require.NoError(t, os.Chmod(filepath.Join(f.source, "denied-group"), 0o604))
	setACL(t, filepath.Join(f.source, "denied-user"), "access", 0o644, 4, 0)
	setACL(t, filepath.Join(f.source, "denying-directory"), "access", 0o755, 5, 0)
	shared := f.destinations[1]
	require.NoError(t, os.Mkdir(shared, 0o755))
	require.NoError(t, os.Chown(shared, 0, readerGroupID))
	require.NoError(t, os.Chmod(shared, fs.ModeSetgid|0o775))
	setACL(t, shared, "default", 0o775, 7, 7)

	f.runCopy(0, "--max-cost", "1")
	for _, root := range append([]string{f.source}, f.destinations...) {
		require.True(t, isReadableByReader(t, root, "public"), root)
		for _, key := range privateKeys {
			require.FileExists(t, filepath.Join(root, key))
			require.False(t, isReadableByReader(t, root, key), "%s in %s", key, root)
		}
	}
	rerun := f.runCopy(0, "--max-cost", "1")
	for index := range f.destinations {
		for key, status := range f.getStatuses(rerun, index) {
			require.Equal(t, "unchanged", status, key)
		}
	}
}

func TestPrivateDirectoryFailsByNameWhereChmodIsDenied(t *testing.T) {
	f := newSingleDestinationFixture(t)
	f.writeSourceKeys("private/file", "public/file")
	require.NoError(t, os.Chmod(filepath.Join(f.source, "private"), 0o700))
	f.mountShare(f.destinations[0], &faultyShare{deniesAttributes: true})
	job := f.runCopy(1, "--max-cost", "1")
	require.EqualValues(t, 1, job.ObjectsFailed)
	require.NoFileExists(t, filepath.Join(f.destinations[0], "private/file"))
	require.FileExists(t, filepath.Join(f.destinations[0], "public/file"))

	require.NoError(t, os.Chmod(f.destinations[0]+"-backing", 0o700))
	f.runCopy(0, "--max-cost", "1")
	require.FileExists(t, filepath.Join(f.destinations[0], "private/file"))
}
