package local

import (
	"cmp"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
)

// maxPublicationAttempts bounds how often a publication starts again because another process has changed its key.
const maxPublicationAttempts = 3

var errAlreadyPublished = errors.New("another write has published the object")

// A publication gives a staged file the key of source.
type publication struct {
	writer            *Writer
	source            store.Object
	staged, published confinedPath
	// verified is the status of the staged file when its content was checked.
	verified *unix.Stat_t
	// keepsExisting and replaceableVersion are as in store.WholeObject.
	keepsExisting      bool
	replaceableVersion store.Version
	delivery           *delivery
}

// moveFile publishes the staged file. If isPublished accepts an existing file, which may have a receipt, moveFile
// keeps it and returns errAlreadyPublished.
func (p publication) moveFile(isPublished func() bool) error {
	for range maxPublicationAttempts {
		if err := p.attemptMove(isPublished); !errors.Is(err, store.ErrChanged) {
			return err
		}
		// Another program may have edited the staged file while it had the key.
		s := p.writer.store
		if fingerprint, err := s.readFingerprint(p.staged); err != nil || fingerprint != s.computeFingerprint(p.verified) {
			return cmp.Or(err, store.ErrExists)
		}
	}
	return store.ErrExists
}

// createKey returns EEXIST if the key exists. It links a name, because Linux serializes all renames between
// directories of one file system. Only a delivery needs the atomic removal of the staged name.
func (p publication) createKey() error {
	if p.delivery != nil && p.delivery.absenceErr != nil {
		if err := p.published.readStatus(&unix.Stat_t{}); err != nil {
			return cmp.Or(ignoreMissing(err), p.delivery.absenceErr)
		}
		return unix.EEXIST
	}
	if p.delivery != nil {
		if err := p.writer.store.renameFile(p.staged, p.published, renameExclusive); !isRenameModeUnsupported(err) {
			return err
		}
	}
	if err := p.staged.linkTo(p.published); err != nil {
		return err
	}
	return p.staged.removeFile()
}

// attemptMove returns store.ErrChanged if the key changes during the call.
func (p publication) attemptMove(isPublished func() bool) error {
	err := p.createKey()
	if !hasErrno(err, unix.EEXIST) {
		return err
	}
	s := p.writer.store
	var staged, existing unix.Stat_t
	err = cmp.Or(s.nameCollisions.checkExisting(p.published.parentFD, p.published.name), p.staged.readStatus(&staged))
	if err != nil {
		return err
	}
	switch err = p.published.readStatus(&existing); {
	case err != nil:
		return cmp.Or(ignoreMissing(err), store.ErrChanged)
	case existing.Dev == staged.Dev && existing.Ino == staged.Ino:
		// An interrupted completion or a retransmitted NFS request has made the link.
	case existing.Mode&unix.S_IFMT == unix.S_IFDIR:
		return unix.EISDIR
	case isPublished():
		return errAlreadyPublished
	case !p.keepsExisting:
		return p.staged.renameTo(p.published)
	case s.computeVersion(p.source.Key, &existing) != p.replaceableVersion:
		return store.ErrExists
	default:
		err = displacement{p.writer, p.source.Key, p.published, &existing}.replaceFile(p.staged)
	}
	if err != nil {
		return err
	}
	return p.staged.removeFile()
}

// findEqualCopy returns the version of the published file if it is durable, equals the staged file and has none of its
// removedBits. Otherwise it returns "". compareContent stores the status of the file that it has read.
func (p publication) findEqualCopy(removedBits uint32, compareContent func(*unix.Stat_t) (bool, error)) store.Version {
	s := p.writer.store
	key := p.source.Key
	var status unix.Stat_t
	if p.published.readStatus(&status) != nil || status.Size != p.verified.Size ||
		uint32(status.Mode) != uint32(p.verified.Mode)&^removedBits || //nolint:unconvert // Mode has 16 bits on darwin.
		status.Mtim != p.verified.Mtim && !p.source.ModTime.IsZero() && !p.writer.attributes.isTimeIgnored {
		return ""
	}
	// A second link may be the staging name of another writer, whose removal will change the version. The result then
	// costs the next job a hash, which a write that may replace the file avoids.
	mayReplace := !p.keepsExisting || s.computeVersion(key, &status) == p.replaceableVersion
	if mayReplace && status.Nlink != 1 {
		return ""
	}
	// Where files have marks, one without a mark is another program's.
	if p.keepsExisting && p.writer.KeepsProvenance(p.source, false) && !s.hasWriterMark(key) {
		return ""
	}
	if isEqual, err := compareContent(&status); !isEqual || err != nil {
		return ""
	}
	if p.source.Kind != store.KindSymlink && s.syncConfinedPath(s.resolvePath(key)) != nil {
		return ""
	}
	return s.computeVersion(key, &status)
}
