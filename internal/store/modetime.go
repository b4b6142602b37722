package store

import (
	"context"
	"fmt"
	"io/fs"
)

// ModeTimeWriter is implemented by the Writer of a store that can change an object's permission bits and
// modification time without writing its content.
type ModeTimeWriter interface {
	// SetModeAndTime applies the updates, and returns one result for each. It is fenced and durable like PutObjects.
	// The result of an object that no longer has the update's Version is ErrChanged.
	SetModeAndTime(ctx context.Context, updates []ModeTimeUpdate) ([]PutResult, error)
}

// ModeTimeUpdate gives the published copy of Source, which has Version, the mode and modification time of Source,
// and gives its directories the ParentModes of Source.
type ModeTimeUpdate struct {
	Source  Object
	Version Version
	// OnlyRestricts means that the update only removes, from those directories of Source that exist, the bits that
	// ParentModes lacks. The key need not have an object, and the result has no version.
	OnlyRestricts bool
	// OnlySetsTime means that the update only sets the modification time of the directory Source, if that exists.
	OnlySetsTime bool
}

// HasModeAndTimeOf reports whether a copy has the mode and modification time of source, or is in a store without modes.
func (o Object) HasModeAndTimeOf(source Object) bool {
	difference := o.Mode ^ source.Mode
	if o.Kind == KindDirectory {
		difference &^= 0o700 // A published directory always grants its owner full access.
	}
	return o.Mode == 0 || (source.Mode == 0 || difference == 0) &&
		(source.ModTime.IsZero() || o.ModTime.Equal(source.ModTime))
}

// FormatRootMarker names an empty metadata file, which states that hopcopy created the root and gave it these group and
// other permission bits. While the root has those bits, a Writer removes any that the source's root lacks.
func FormatRootMarker(mode byte) string { return fmt.Sprintf("root-mode-v1-%02o", mode) }

// GroupAndOtherBits are the permission bits that decide who else can read an object.
const GroupAndOtherBits fs.FileMode = 0o077

// Restrict removes the bits that the same directory of existing lacks. It leaves the root, which a Writer only restricts.
func (m DirectoryModes) Restrict(existing DirectoryModes) DirectoryModes {
	modes := []byte(m)
	for depth := 1; depth < min(len(modes), len(existing)); depth++ {
		modes[depth] &= existing[depth]
	}
	return DirectoryModes(modes)
}
