package cli

import (
	"io/fs"
	"os"
)

// A changeDetector holds, by path, the state of each regular file before its first read.
type changeDetector map[string]fs.FileInfo

// recordFile must precede the read of path, so that findChangedFile reports every edit that the read may lack.
func (d changeDetector) recordFile(path string) {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && d[path] == nil {
		d[path] = info
	}
}

// findChangedFile returns the path of a recorded file that has changed, or "".
func (d changeDetector) findChangedFile() string {
	for path, info := range d {
		current, err := os.Stat(path)
		if err != nil || !os.SameFile(current, info) || !current.ModTime().Equal(info.ModTime()) ||
			current.Size() != info.Size() {
			return path
		}
	}
	return ""
}
