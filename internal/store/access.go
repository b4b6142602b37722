package store

import (
	"context"
	"io/fs"
)

// The permission bits of the two classes of users other than the owner.
const (
	GroupBits fs.FileMode = 0o070
	OtherBits fs.FileMode = 0o007

	readBits   = 0o044
	searchBits = 0o011
)

// MetadataRestricter is implemented by a Store whose metadata has permission bits.
type MetadataRestricter interface {
	// RestrictMetadata removes deniedBits from top-level metadata directories, also if this Store creates them later.
	// It also removes all bits of each class of users to which the first of directories already grants none.
	RestrictMetadata(ctx context.Context, directories []string, deniedBits fs.FileMode) error
}

// selectLackingClasses returns all bits of each class in which mode lacks one of requiredBits.
func selectLackingClasses(mode, requiredBits fs.FileMode) (classBits fs.FileMode) {
	for _, class := range [...]fs.FileMode{GroupBits, OtherBits} {
		if requiredBits&class&^mode != 0 {
			classBits |= class
		}
	}
	return classBits
}

// ComputeDeniedBits returns the bits of each class that can enter the root, but cannot list or read the object.
func (o *Object) ComputeDeniedBits() fs.FileMode {
	if o.ParentModes == "" {
		return 0
	}
	commonBits := GroupBits | OtherBits
	for _, mode := range []byte(o.ParentModes) {
		commonBits &= fs.FileMode(mode)
	}
	deniedBits := selectLackingClasses(commonBits, readBits|searchBits)
	if o.Kind == KindFile {
		deniedBits |= selectLackingClasses(o.Mode, readBits)
	}
	return deniedBits &^ selectLackingClasses(fs.FileMode(o.ParentModes[0]), searchBits)
}

// RestrictRootMode returns the group and other bits of a destination's root without those that let a class enter or
// list it although the source's root does not.
func RestrictRootMode(current, source byte) byte {
	closedBits := byte(selectLackingClasses(fs.FileMode(source), searchBits))
	return current &^ closedBits &^ (readBits &^ source)
}
