package local

import "golang.org/x/sys/unix"

const (
	accessACLName  = "system.posix_acl_access"
	errNoAttribute = unix.ENODATA
)

// newPathACLReader follows symbolic links.
func newPathACLReader(path string) aclReader {
	return func(buffer []byte) (int, error) { return unix.Getxattr(path, accessACLName, buffer) }
}

func newDescriptorACLReader(fd int) aclReader {
	return func(buffer []byte) (int, error) { return unix.Fgetxattr(fd, accessACLName, buffer) }
}
