package local

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// copyFile creates a file at path with the content of source. It skips holes, such as the missing parts of an upload.
func (t *directoryTree) copyFile(path string, source *os.File) (err error) {
	target, err := t.openFile(path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, stagingMode)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	size, err := source.Seek(0, io.SeekEnd)
	for offset := int64(0); err == nil && offset < size; {
		offset, err = copyNextExtent(target, source, offset)
	}
	if err != nil && !hasErrno(err, unix.ENXIO) {
		return err
	}
	return target.Truncate(size)
}

// copyNextExtent returns the end of the first extent from offset on, or ENXIO if there is none.
func copyNextExtent(target, source *os.File, offset int64) (int64, error) {
	start, err := source.Seek(offset, unix.SEEK_DATA)
	if err != nil {
		return 0, err
	}
	end, err := source.Seek(start, unix.SEEK_HOLE)
	if err != nil {
		return 0, err
	}
	for _, file := range []*os.File{source, target} {
		if _, err := file.Seek(start, io.SeekStart); err != nil {
			return 0, err
		}
	}
	_, err = io.CopyN(target, source, end-start)
	return end, err
}
