package selection

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/store"
)

// The limits of Selection.directories, which each job record and each claim of a destination repeats.
const (
	MaxDirectoryCount = 1000
	MaxDirectoryBytes = 64 << 10
)

// Directories is the key range of a job: the keys that start with one of its prefixes. Each ends in "/", they ascend,
// and none starts with another. The nil value is the whole root, and any other empty value has no key.
type Directories []string

// NewDirectories returns the range that covers paths, which are relative to the root. It is nil if there are none.
func NewDirectories(paths ...string) Directories {
	if len(paths) == 0 {
		return nil
	}
	prefixes := make([]string, len(paths))
	for i, path := range paths {
		prefixes[i] = strings.TrimSuffix(path, "/") + "/"
	}
	return Directories(newPrefixSet(prefixes))
}

// GetDirectories returns the range of selection, which may be nil.
func GetDirectories(selection *hopcopyv1.Selection) Directories {
	if len(selection.GetDirectories()) == 0 {
		return nil
	}
	return selection.GetDirectories()
}

// IsWholeRoot reports whether d has every key.
func (d Directories) IsWholeRoot() bool { return d == nil }

// ContainsKey reports whether key is in the range.
func (d Directories) ContainsKey(key string) bool {
	prefix, exists := prefixSet(d).findPrefix(key)
	return d == nil || exists && strings.HasPrefix(key, prefix)
}

// OverlapsPrefix reports whether a key of the range starts with prefix.
func (d Directories) OverlapsPrefix(prefix string) bool {
	next, exists := prefixSet(d).findPrefix(prefix)
	return d == nil || exists && (strings.HasPrefix(prefix, next) || strings.HasPrefix(next, prefix))
}

// Overlaps reports whether the two ranges share a key.
func (d Directories) Overlaps(other Directories) bool {
	if other == nil {
		return d.OverlapsPrefix("")
	}
	return slices.ContainsFunc(other, d.OverlapsPrefix)
}

// AddPrefix returns the range in the keys of a directory above the root, in which the root has prefix.
func (d Directories) AddPrefix(prefix string) Directories {
	if prefix == "" {
		return d
	} else if d == nil {
		return Directories{prefix}
	}
	converted := make(Directories, len(d))
	for i := range d {
		converted[i] = prefix + d[i]
	}
	return converted
}

// RemovePrefix returns the part of the range below the directory with prefix, in the keys of that directory.
func (d Directories) RemovePrefix(prefix string) Directories {
	if d.ContainsKey(prefix) {
		return nil
	}
	converted := Directories{}
	for _, directory := range d {
		if suffix, isBelow := strings.CutPrefix(directory, prefix); isBelow {
			converted = append(converted, suffix)
		}
	}
	return converted
}

// RemoveCovered returns the range without the directories that are entirely in other.
func (d Directories) RemoveCovered(other Directories) Directories {
	if other.IsWholeRoot() {
		return Directories{}
	}
	return slices.DeleteFunc(slices.Clone(d), other.ContainsKey)
}

// FindDirectoryEnd returns the first string that follows all keys below prefix, which ends in "/".
func FindDirectoryEnd(prefix string) string { return strings.TrimSuffix(prefix, "/") + "0" }

// restrictPrefixes returns the intersection of prefixes with the range.
func (d Directories) restrictPrefixes(prefixes prefixSet) prefixSet {
	if d == nil {
		return prefixes
	}
	common := slices.DeleteFunc(slices.Concat(prefixes, prefixSet(d)),
		func(prefix string) bool { return !d.ContainsKey(prefix) || !Directories(prefixes).ContainsKey(prefix) })
	return newPrefixSet(common)
}

func validateDirectories(selection *hopcopyv1.Selection) error {
	directories := GetDirectories(selection)
	byteCount := 0
	for _, prefix := range directories {
		byteCount += len(prefix)
		path := strings.TrimSuffix(prefix, "/")
		if !fs.ValidPath(path) || path == "." || strings.Contains(path, "\x00") ||
			slices.Contains(strings.Split(path, "/"), store.MetadataDirectory) {
			return fmt.Errorf("directory %q is invalid, expected a clean path below the source and outside %s",
				path, store.MetadataDirectory)
		}
	}
	switch {
	case len(directories) > MaxDirectoryCount || byteCount > MaxDirectoryBytes:
		return fmt.Errorf("the job has %d directories with %d bytes of names, expected at most %d and %d",
			len(directories), byteCount, MaxDirectoryCount, MaxDirectoryBytes)
	case !slices.Equal(directories, NewDirectories(directories...)):
		return errors.New(`selection.directories must ascend, must each end in "/", and must not be nested`)
	case directories != nil && (selection.GetFileList() != nil || selection.GetConfirmMounts()):
		return errors.New("a job for some directories cannot have --files-from or --confirm-mounts")
	}
	return nil
}
