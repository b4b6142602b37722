package compare

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// A mountTracer maps the key prefixes of a source directory to paths and mount points.
type mountTracer struct {
	// root has no symbolic link.
	root         string
	followsLinks bool
}

// newMountTracer returns nil unless the source is a directory.
func newMountTracer(spec *hopcopyv1.JobSpec) *mountTracer {
	root, isDirectory := storeurl.GetDirectory(spec.GetSource().GetUrl())
	if !isDirectory || root == "" {
		return nil
	}
	return &mountTracer{root: filepath.Clean(resolveRoot(root)), followsLinks: spec.GetSelection().GetCopyLinks()}
}

// ListMountNames returns the names, in FormatMountDirectory, of the mounts that hold the source objects of receipts.
func ListMountNames(spec *hopcopyv1.JobSpec, receipts []receipt.Receipt) []string {
	tracer := newMountTracer(spec)
	if tracer == nil {
		return nil
	}
	keys := make([]string, len(receipts))
	for i := range receipts {
		keys[i] = receipts[i].Key
	}
	return tracer.listNames(keys)
}

// formatName hashes a mount point below the root as a key prefix, and any other as an absolute path.
func (t *mountTracer) formatName(mountPoint string) string {
	prefix := mountPoint + "/"
	if mountPoint != t.root {
		prefix = strings.TrimPrefix(prefix, strings.TrimSuffix(t.root, "/")+"/")
	}
	digest := checksum.HashObject([]byte(prefix))
	return fmt.Sprintf("%s%x", mountRecordPrefix, digest[:16])
}

// resolvePrefix returns the path of the directory at prefix, which need not exist.
func (t *mountTracer) resolvePrefix(prefix string) string {
	for existing := prefix; t.followsLinks && existing != ""; existing = manifest.GetParentPrefix(existing) {
		if resolved, err := filepath.EvalSymlinks(filepath.Join(t.root, existing)); err == nil {
			return filepath.Join(resolved, prefix[len(existing):])
		}
	}
	return filepath.Join(t.root, prefix)
}

// listNames returns the sorted names of the mounts, other than "/", that hold a directory above one of keys.
func (t *mountTracer) listNames(keys []string) []string {
	names, visitedPrefixes, visitedPaths := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, key := range keys {
		for prefix := manifest.GetParentPrefix(key); !visitedPrefixes[prefix]; prefix = manifest.GetParentPrefix(prefix) {
			visitedPrefixes[prefix] = true
			for path := t.resolvePrefix(prefix); path != filepath.Dir(path) && !visitedPaths[path]; path = filepath.Dir(path) {
				visitedPaths[path] = true
				if local.IsMountPoint(path) {
					names[t.formatName(path)] = true
					break
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// resolveRoot returns root without symbolic links, or unchanged after an error, which the listing reports.
func resolveRoot(root string) string {
	resolved, _ := filepath.EvalSymlinks(root)
	return cmp.Or(resolved, root)
}

// ListSelectedMounts is MountTable.ListMountPrefixes without the mounts that the globs exclude, which may not answer.
func (c *Config) ListSelectedMounts(mounts identity.MountTable, root string) []string {
	return slices.DeleteFunc(mounts.ListMountPrefixes(root),
		func(prefix string) bool { return prefix != "" && !c.matcher.IsIncluded(prefix, true) })
}
