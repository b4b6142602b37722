package local

// The copy of a followed link's target gets the directory modes of the link's key, and not those on the target's path.
// The mode of the object must therefore deny what the latter deny.

import (
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// linkPrivacy describes the directory at prefix, which may be reached through links.
type linkPrivacy struct {
	prefix string
	// exemptPaths holds the resolved directories of prefix, whose modes are copied, and those above the root.
	exemptPaths map[string]bool
	// deniedBits applies to each entry that is not a link itself.
	deniedBits fs.FileMode
}

func (t *directoryTree) readLinkPrivacy(prefix string) (*linkPrivacy, error) {
	privacy := &linkPrivacy{prefix: prefix, exemptPaths: map[string]bool{}}
	resolved, err := filepath.EvalSymlinks(t.root)
	for path := resolved; err == nil && !privacy.exemptPaths[path]; path = filepath.Dir(path) {
		privacy.exemptPaths[path] = true
	}
	for end := 0; end < len(prefix) && err == nil; end++ {
		if prefix[end] == '/' {
			resolved, err = filepath.EvalSymlinks(t.resolvePath(prefix[:end]))
			privacy.exemptPaths[resolved] = true
		}
	}
	if err == nil {
		privacy.deniedBits, err = privacy.readDeniedBits(resolved)
	}
	return privacy, err
}

// readDeniedBits returns the group and other bits if any user cannot search a directory above the resolved path.
func (p *linkPrivacy) readDeniedBits(resolved string) (fs.FileMode, error) {
	for path := filepath.Dir(resolved); path != resolved; resolved, path = path, filepath.Dir(path) {
		if p.exemptPaths[path] {
			continue
		}
		info, err := os.Stat(path)
		if err != nil {
			return 0, err
		}
		if restrictMode(info.Mode().Perm(), newPathACLReader(path))&searchBits == 0 {
			return groupAndOtherBits, nil
		}
	}
	return 0, nil
}

// readDeniedBits returns the permission bits that the object of key must lack. It follows openParent for that key.
func (c *parentCache) readDeniedBits(key, name string) (fs.FileMode, error) {
	if !c.store.FollowsLinks {
		return 0, nil
	}
	if c.privacy == nil || c.privacy.prefix != c.prefix {
		privacy, err := c.store.readLinkPrivacy(c.prefix)
		if err != nil {
			return 0, err
		}
		c.privacy = privacy
	}
	var status unix.Stat_t
	if err := unix.Fstatat(c.fd, name, &status, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return 0, wrapPathError("stat", key, err)
	}
	if status.Mode&unix.S_IFMT != unix.S_IFLNK {
		return c.privacy.deniedBits, nil
	}
	resolved, err := filepath.EvalSymlinks(c.store.resolvePath(key))
	if err != nil {
		return 0, err
	}
	return c.privacy.readDeniedBits(resolved)
}
