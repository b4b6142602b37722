package local

import (
	"context"
	"io/fs"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
)

// A metadataRestriction removes permission bits from top-level metadata directories.
type metadataRestriction struct {
	// prefixes are relative to the root, and end in "/".
	prefixes   []string
	deniedBits byte
}

// RestrictMetadata implements store.MetadataRestricter.
func (m *metadataFiles) RestrictMetadata(_ context.Context, directories []string, deniedBits fs.FileMode) error {
	restriction := &metadataRestriction{[]string{temporaryPrefix}, byte(deniedBits & groupAndOtherBits)}
	for _, directory := range directories {
		restriction.prefixes = append(restriction.prefixes, metadataPrefix+directory+"/")
	}
	var first unix.Stat_t
	if m.tree.readStatus(m.tree.resolvePath(metadataPrefix+directories[0]), &first) == nil {
		for _, classBits := range []byte{byte(store.GroupBits), byte(store.OtherBits)} {
			if byte(first.Mode)&classBits == 0 {
				restriction.deniedBits |= classBits
			}
		}
	}
	if restriction.deniedBits == 0 {
		return nil
	}
	m.restriction.Store(restriction)
	return classifyError(m.applyRestriction())
}

// applyRestriction restricts the directories that exist. It precedes every write of a metadata file.
func (m *metadataFiles) applyRestriction() error {
	restriction := m.restriction.Load()
	if restriction == nil {
		return nil
	}
	for _, prefix := range restriction.prefixes {
		if err := ignoreMissing(m.tree.removeDirectoryBits(prefix, restriction.deniedBits)); err != nil {
			return wrapPathError("restrict the mode of", m.tree.resolvePath(prefix), err)
		}
	}
	return nil
}

func (t *directoryTree) removeDirectoryBits(relativePath string, deniedBits byte) error {
	fd, err := t.openDirectory(relativePath, false)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	var status unix.Stat_t
	if err := unix.Fstat(fd, &status); err != nil || byte(status.Mode)&deniedBits == 0 {
		return err
	}
	if err := setDirectoryMode(fd, byte(status.Mode&groupAndOtherBits)&^deniedBits); err != nil {
		return err
	}
	return t.syncPath(t.resolvePath(relativePath))
}
