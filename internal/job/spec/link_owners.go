package spec

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// maxLinkCount is the number of symbolic links that Linux follows in one path.
const maxLinkCount = 40

// CheckDestinationArgument is CheckLinkOwners for the text that ParseLocation accepts.
func CheckDestinationArgument(text string) error {
	_, url, err := splitLocation(text)
	if err != nil {
		return err
	}
	return CheckLinkOwners(url)
}

// CheckLinkOwners fails if the path of a directory destination passes through a symbolic link that may lead into another
// partner's copy: one whose owner is not root, the user of this process or the owner of its target.
func CheckLinkOwners(url string) error {
	path, isDirectory := storeurl.GetDirectory(url)
	if !isDirectory {
		return nil
	}
	path, err := expandHomeDirectory(path)
	if err != nil {
		return err
	}
	resolved := "."
	if filepath.IsAbs(path) {
		resolved = "/"
	}
	names := strings.Split(path, "/")
	for linkCount := 0; len(names) > 0 && linkCount <= maxLinkCount; {
		next := filepath.Join(resolved, names[0])
		names = names[1:]
		target, err := os.Readlink(next)
		if err != nil { // It is no link, or opening the store reports the error.
			resolved = next
			continue
		}
		if owner := getOwner(os.Lstat(next)); owner > 0 && owner != os.Geteuid() && owner != getOwner(os.Stat(next)) {
			return fmt.Errorf("destination %q passes through the symbolic link %q of user %d, who does not own its target %q; "+
				"remove the link, or give the target's path as the destination", url, next, owner, target)
		}
		linkCount++
		names = slices.Concat(strings.Split(target, "/"), names)
		if filepath.IsAbs(target) {
			resolved = "/"
		}
	}
	return nil
}

// getOwner returns the user ID of info, or -1 if err is not nil.
func getOwner(info fs.FileInfo, err error) int {
	if err != nil {
		return -1
	}
	return int(info.Sys().(*syscall.Stat_t).Uid)
}
