package local

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const errNoAttribute = unix.ENODATA

// newPathACLReader follows symbolic links.
func newPathACLReader(path string) aclReader {
	return func(name string, buffer []byte) (int, error) { return unix.Getxattr(path, name, buffer) }
}

// newKeyACLReader is newPathACLReader for key, whose file is path. From Linux 6.13 on, a file without an ACL needs a
// lookup of only its last name.
func (t *directoryTree) newKeyACLReader(path confinedPath, key string) aclReader {
	return func(name string, buffer []byte) (int, error) {
		if name == accessACLName && path.lacksACL() {
			return 0, errNoAttribute
		}
		return unix.Getxattr(t.root+"/"+key, name, buffer)
	}
}

// lacksACL is false if getxattrat finds an ACL or fails.
func (p confinedPath) lacksACL() bool {
	name, err := unix.BytePtrFromString(p.name)
	if err != nil {
		return false
	}
	var arguments [2]uint64 // A struct xattr_args without a buffer.
	_, _, errno := unix.Syscall6(unix.SYS_GETXATTRAT, uintptr(p.parentFD), uintptr(unsafe.Pointer(name)), 0,
		uintptr(unsafe.Pointer(unsafe.StringData(accessACLName+"\x00"))), uintptr(unsafe.Pointer(&arguments)),
		unsafe.Sizeof(arguments))
	return errno == errNoAttribute
}

func newDescriptorACLReader(fd int) aclReader {
	return func(name string, buffer []byte) (int, error) { return unix.Fgetxattr(fd, name, buffer) }
}
