package local

import (
	"cmp"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// errLinkCycle is an fs.ErrPermission, so that a listing fails only the link's key.
var errLinkCycle = fmt.Errorf("a link leads to a directory that contains it: %w", fs.ErrPermission)

func (t *directoryTree) getStatFlags() int {
	if t.FollowsLinks {
		return 0
	}
	return unix.AT_SYMLINK_NOFOLLOW
}

func (t *directoryTree) adaptOpenFlags(flags int) int {
	if t.FollowsLinks {
		return flags &^ unix.O_NOFOLLOW
	}
	return flags
}

// openWithoutCycle is openDirectory that fails if a followed link leads back to one of its ancestors.
func (t *directoryTree) openWithoutCycle(relativePath string) (int, error) {
	if !t.FollowsLinks {
		return t.resumeTraversal(relativePath, relativePath, false, func(int, int) error { return nil })
	}
	var ancestors []unix.Stat_t
	var status unix.Stat_t
	for path := t.root; path != "/"; {
		path = filepath.Dir(path)
		if unix.Stat(path, &status) == nil {
			ancestors = append(ancestors, status)
		}
	}
	isSameDirectory := func(other unix.Stat_t) bool { return other.Dev == status.Dev && other.Ino == status.Ino }
	return t.traversePath(relativePath, false, func(_, fd int) error {
		if err := unix.Fstat(fd, &status); err != nil || slices.ContainsFunc(ancestors, isSameDirectory) {
			return cmp.Or(err, errLinkCycle)
		}
		ancestors = append(ancestors, status)
		return nil
	})
}
