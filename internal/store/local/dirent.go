package local

import (
	"context"
	"encoding/binary"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/buffer"
)

const (
	// stallWarningDelay is how long the read of one buffer of entries may take before the user is told.
	stallWarningDelay  = 30 * time.Second
	direntBufferBytes  = 32 << 10
	direntLengthOffset = unsafe.Offsetof(unix.Dirent{}.Reclen)
	direntTypeOffset   = unsafe.Offsetof(unix.Dirent{}.Type)
	direntNameOffset   = unsafe.Offsetof(unix.Dirent{}.Name)
)

// visitEntries calls visit with each name in the directory at prefix. The name of a subdirectory ends in "/".
// os.File.ReadDir is not used, because it omits an entry of unknown type whose lookup returns ENOENT.
func (t *directoryTree) visitEntries(ctx context.Context, prefix string, visit func(name string) error) error {
	stallTimer := time.AfterFunc(stallWarningDelay, func() { t.reportStall(prefix) })
	defer stallTimer.Stop()
	fd, err := t.openWithoutCycle(prefix)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	omittedMounts := t.mounts.listChildMounts(prefix)
	if t.FollowsLinks {
		if omittedMounts, err = t.mounts.checkLinkedDirectory(fd, prefix); err != nil {
			return err
		}
	}
	memory := buffer.Get(direntBufferBytes)
	defer memory.Release()
	for ctx.Err() == nil {
		stallTimer.Reset(stallWarningDelay)
		byteCount, err := t.readDirent(fd, memory.Bytes())
		if err != nil {
			return wrapPathError("read directory", t.resolvePath(prefix), err)
		} else if byteCount == 0 {
			return t.visitOmittedMounts(prefix, omittedMounts, visit)
		}
		for records := memory.Bytes()[:byteCount]; len(records) > 0; {
			record := records[:binary.NativeEndian.Uint16(records[direntLengthOffset:])]
			records = records[len(record):]
			name := unix.ByteSliceToString(record[direntNameOffset:])
			if name == "." || name == ".." {
				continue
			}
			if index := slices.Index(omittedMounts, name); index >= 0 {
				omittedMounts = slices.Delete(omittedMounts, index, index+1)
			}
			if t.isDirectoryEntry(fd, name, record[direntTypeOffset]) {
				name += "/"
			}
			if err := visit(name); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (t *directoryTree) isDirectoryEntry(parentFD int, name string, entryType byte) bool {
	if entryType != unix.DT_UNKNOWN && (entryType != unix.DT_LNK || !t.FollowsLinks) {
		return entryType == unix.DT_DIR
	}
	var status unix.Stat_t
	err := unix.Fstatat(parentFD, name, &status, t.getStatFlags())
	return err == nil && status.Mode&unix.S_IFMT == unix.S_IFDIR
}

func (t *directoryTree) canLookUp(key string) bool {
	var status unix.Stat_t
	return unix.Fstatat(unix.AT_FDCWD, t.resolvePath(key), &status, t.getStatFlags()) == nil
}
