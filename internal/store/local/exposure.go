package local

// A copy has neither the group nor the ACL of its source, and its directory may give it others. Its group and other
// bits may therefore apply to any user, so they grant only the read and search permissions that all users have.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// accessBits are the read and search permissions of the group and of others.
	accessBits fs.FileMode = 0o055
	readBits   fs.FileMode = 0o044
	searchBits fs.FileMode = 0o011

	accessACLName = "system.posix_acl_access"
	// A POSIX ACL is a header and entries, each of a 16-bit tag, 16 permission bits and a 32-bit ID.
	aclHeaderBytes, aclEntryBytes = 4, 8
	aclOwnerTag                   = 1
)

var errExposed = errors.New("users who cannot read the source could read the copy; " +
	"use a destination directory that admits only its owner")

// An aclReader is getxattr for the ACLs of one file.
type aclReader func(name string, buffer []byte) (size int, err error)

func (readACL aclReader) readAll(name string) ([]byte, error) {
	size, err := readACL(name, nil)
	if err != nil || size == 0 {
		return nil, err
	}
	acl := make([]byte, size)
	size, err = readACL(name, acl)
	return acl[:max(size, 0)], err
}

func isACLUnsupported(err error) bool {
	return hasErrno(err, unix.ENOTSUP, unix.EOPNOTSUPP, unix.ENOSYS)
}

// restrictMode returns the permission bits for the copy of a file or directory. If it has an ACL, or if its group and
// others differ in read or search permission, both get only the permissions that they and all ACL entries share.
func restrictMode(mode fs.FileMode, readACL aclReader) fs.FileMode {
	common := mode >> 3 & mode & 0o7
	hasACL := false
	if common != 0 {
		var aclBits fs.FileMode
		aclBits, hasACL = readCommonACLBits(readACL)
		common &= aclBits
	}
	restricted := mode&0o700 | common<<3 | common
	if !hasACL && (mode^restricted)&accessBits == 0 {
		return mode.Perm()
	}
	return restricted
}

// readCommonACLBits returns the permissions that all entries but the owner's grant, and none after an error.
func readCommonACLBits(readACL aclReader) (common fs.FileMode, hasACL bool) {
	acl, err := readACL.readAll(accessACLName)
	switch {
	case isACLUnsupported(err):
		return readCommonShareBits(readACL), false
	case hasErrno(err, errNoAttribute) || err == nil && len(acl) == 0:
		return 0o7, false
	case err != nil:
		return 0, true
	}
	common = 0o7
	for offset := aclHeaderBytes; offset+aclEntryBytes <= len(acl); offset += aclEntryBytes {
		if binary.LittleEndian.Uint16(acl[offset:]) != aclOwnerTag {
			common &= fs.FileMode(binary.LittleEndian.Uint16(acl[offset+2:]))
		}
	}
	return common, true
}

// An exposureCheck follows a path of published directories from the root.
type exposureCheck struct {
	// isClosed means that the directory at closedDepth admits only its owner.
	isClosed    bool
	closedDepth int
}

// checkDirectory fails if fd has kept a permission that sourceMode lacks. Its ancestors must be the last directories
// that were checked at each lower depth.
func (c *exposureCheck) checkDirectory(depth, fd int, sourceMode byte) error {
	c.isClosed = c.isClosed && c.closedDepth < depth
	var status unix.Stat_t
	if err := unix.Fstat(fd, &status); err != nil || c.isClosed {
		return err
	}
	mode := fs.FileMode(status.Mode).Perm()
	if mode&accessBits&^fs.FileMode(sourceMode) != 0 {
		return fmt.Errorf("a directory keeps the mode %04o, expected group and other bits %02o: %w",
			mode, sourceMode, errExposed)
	}
	c.isClosed, c.closedDepth = mode&searchBits == 0, depth
	return nil
}

// validateWrite is validateObject that also rejects a private object if even its staged file would be exposed.
func (w *Writer) validateWrite(source store.Object) error {
	if err := w.store.validateObject(source); err != nil || !w.attributes.exposesFiles {
		return err
	}
	isPublic := source.Mode == 0 || source.Mode&readBits == readBits
	for _, mode := range []byte(source.ParentModes) {
		isPublic = isPublic && fs.FileMode(mode)&searchBits == searchBits
	}
	if isPublic {
		return nil
	}
	return &store.ObjectError{
		Key: source.Key,
		Err: fmt.Errorf("the file system stores no permission bits, or its files inherit an ACL: %w", errExposed),
	}
}
