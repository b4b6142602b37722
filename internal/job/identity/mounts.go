package identity

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// ContainsPath reports whether inner is outer or lies below it on this machine, also if the two paths pass through
// different mounts of one file system. Both are absolute and have no symbolic link, and neither has to exist.
// It writes nothing, and compares inodes, so it does not recognize a file system that is attached twice as two devices.
func ContainsPath(outer, inner string) bool {
	existing := outer
	existingInfo, err := os.Stat(existing)
	for err != nil && existing != filepath.Dir(existing) {
		existing = filepath.Dir(existing)
		existingInfo, err = os.Stat(existing)
	}
	for ancestor := inner; ; ancestor = filepath.Dir(ancestor) {
		info, err := os.Stat(ancestor)
		if err == nil && os.SameFile(info, existingInfo) &&
			isAtOrBelow(inner, filepath.Join(ancestor, strings.TrimPrefix(outer, existing))) {
			return true
		}
		if ancestor == filepath.Dir(ancestor) {
			break
		}
	}
	// The ancestors of a mounted subdirectory are not those of its mount point. A system without a mount table has none.
	mounts, _ := mountinfo.GetMounts(nil)
	return slices.ContainsFunc(mounts, func(mount *mountinfo.Info) bool {
		return isAtOrBelow(inner, mount.Mountpoint) && isMountedFromBelow(mount, outer)
	})
}

// OverlapPaths reports whether either path contains the other, or a mount point that overlaps the other.
// The paths are as for ContainsPath.
func OverlapPaths(first, second string) bool {
	areNested := func(a, b string) bool { return ContainsPath(a, b) || ContainsPath(b, a) }
	mounts, _ := mountinfo.GetMounts(nil)
	// Only a mount of the other path's device is examined, so an unrelated share that does not answer delays nothing.
	hasOverlappingMount := func(directory, other string) bool {
		return slices.ContainsFunc(mounts, func(inner *mountinfo.Info) bool {
			holdsOther := func(outer *mountinfo.Info) bool {
				return outer.Major == inner.Major && outer.Minor == inner.Minor && isAtOrBelow(other, outer.Mountpoint)
			}
			return isAtOrBelow(inner.Mountpoint, directory) && slices.ContainsFunc(mounts, holdsOther) &&
				areNested(inner.Mountpoint, other)
		})
	}
	return areNested(first, second) || hasOverlappingMount(first, second) || hasOverlappingMount(second, first)
}

func isAtOrBelow(path, directory string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(directory, "/")+"/")
}

// isMountedFromBelow reports whether the root of mount is a subdirectory of directory. That subdirectory's path ends
// like the mount's path in its file system, which NFS reports as part of the source.
func isMountedFromBelow(mount *mountinfo.Info, directory string) bool {
	mounted, err := os.Stat(mount.Mountpoint)
	if err != nil {
		return false
	}
	_, suffix, _ := strings.Cut(filepath.Join(mount.Source, mount.Root), "/")
	for ; suffix != ""; _, suffix, _ = strings.Cut(suffix, "/") {
		candidate := filepath.Join(directory, suffix)
		if info, err := os.Stat(candidate); err == nil && os.SameFile(info, mounted) {
			if resolved, _ := filepath.EvalSymlinks(candidate); resolved == candidate {
				return true
			}
		}
	}
	return false
}
