package local

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// maxCheckedFileBytes bounds the content that is passed to RootCheck.
const maxCheckedFileBytes = 4096

// checkRoot returns an error unless fd, the open root directory, is on the pinned mount and passes RootCheck.
func (t *directoryTree) checkRoot(fd int) error {
	if err := t.mounts.checkRoot(fd); err != nil || t.RootCheck == nil {
		return err
	}
	relativePath := metadataPrefix + t.RootCheck.Name
	fileFD, err := unix.Openat(fd, relativePath, unix.O_RDONLY|fileFlags, 0)
	if err != nil {
		return t.convertRootError(wrapPathError("open", t.resolvePath(relativePath), err))
	}
	file := os.NewFile(uintptr(fileFD), t.resolvePath(relativePath))
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxCheckedFileBytes))
	if err != nil {
		return err
	}
	return t.RootCheck.CheckContent(content, true)
}

// convertRootError replaces the absence of the root or of RootCheck's file, which must not pass for that of a key.
func (t *directoryTree) convertRootError(err error) error {
	if t.RootCheck != nil && errors.Is(err, fs.ErrNotExist) {
		return t.RootCheck.CheckContent(nil, false)
	}
	return err
}
