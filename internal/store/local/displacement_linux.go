package local

import "golang.org/x/sys/unix"

const zfsSuperMagic = 0x2fc12fc1

func renameFile(source, target confinedPath, mode renameMode) error {
	flags := [...]uint{renameExchange: unix.RENAME_EXCHANGE, renameExclusive: unix.RENAME_NOREPLACE}[mode]
	if flags == 0 {
		return source.renameTo(target)
	}
	return unix.Renameat2(source.parentFD, source.name, target.parentFD, target.name, flags)
}

// excludeWriters takes a read lease, if the file system grants one, so that an open for writing waits for release.
// hasWriter means that a process has the file open or mapped for writing. The kernel then denies the lease, as a network
// file system also does for other reasons.
func (p confinedPath) excludeWriters() (release func(), hasWriter bool) {
	fd, err := p.openDescriptor(unix.O_RDONLY, 0)
	if err != nil {
		return func() {}, false
	}
	release = func() { unix.Close(fd) }
	var fileSystem unix.Statfs_t
	_, err = unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_RDLCK)
	if !hasErrno(err, unix.EAGAIN) || unix.Fstatfs(fd, &fileSystem) != nil {
		return release, false
	}
	switch uint32(fileSystem.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC,
		unix.OVERLAYFS_SUPER_MAGIC, zfsSuperMagic:
		return release, true
	}
	return release, false
}
