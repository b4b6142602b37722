package local

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/store"
)

// writerMarkName is the extended attribute that distinguishes the files of a Writer from equal ones of other programs.
const writerMarkName = "user.hopcopy"

// A mark is a version byte and the hash of a path. From contentMarkVersion on, the hash of a job and a checksum follows.
const (
	pathMarkVersion, contentMarkVersion = 1, 2
	pathHashBytes, contentHashBytes     = 11, 8
)

// computeWriterMark hashes the path of key, so that a copy or a rename that keeps extended attributes has no valid mark.
// It ignores the part of jobID from the first ".", which distinguishes the scopes of one job.
func (s *Store) computeWriterMark(key, jobID string, content checksum.Digest) []byte {
	// This is resolvePath for a valid key, without its slow pass over each byte.
	pathHash := checksum.HashObject(append(append([]byte(strings.TrimSuffix(s.root, "/")), '/'), key...))
	contentHash := checksum.HashObject(append([]byte(trimJobScope(jobID)), content[:]...))
	return slices.Concat([]byte{contentMarkVersion}, pathHash[:pathHashBytes], contentHash[:contentHashBytes])
}

// setWriterMark requires write permission. It ignores errors, because a file without the mark is only never deleted
// unless it has a receipt.
func (w *Writer) setWriterMark(fd int, key string, content checksum.Digest) {
	_ = unix.Fsetxattr(fd, writerMarkName, w.store.computeWriterMark(key, w.jobID, content), 0)
}

// canStoreMark sets an invalid mark on the temporary file p.
func (p confinedPath) canStoreMark() bool {
	fd, err := p.openDescriptor(unix.O_RDONLY, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	if unix.Fsetxattr(fd, writerMarkName, []byte{0}, 0) != nil {
		return false
	}
	size, err := unix.Fgetxattr(fd, writerMarkName, make([]byte, 1))
	return err == nil && size == 1
}

// readWriterMark returns nil for a symbolic link, and in a file system without extended attributes.
func (s *Store) readWriterMark(key string) []byte {
	mark := make([]byte, 1+pathHashBytes+contentHashBytes)
	size, err := unix.Lgetxattr(s.resolvePath(key), writerMarkName, mark)
	if err != nil {
		return nil
	}
	return mark[:size]
}

// hasWriterMark reports whether a Writer has created the file at key, whatever its content is now.
func (s *Store) hasWriterMark(key string) bool {
	mark := s.readWriterMark(key)
	pathHash := s.computeWriterMark(key, "", checksum.Digest{})[1 : 1+pathHashBytes]
	return len(mark) > 0 && (mark[0] == pathMarkVersion || mark[0] == contentMarkVersion) &&
		bytes.HasPrefix(mark[1:], pathHash)
}

// KeepsProvenance implements store.ProvenanceKeeper.
func (w *Writer) KeepsProvenance(source store.Object, _ bool) bool {
	return w.attributes.storesMarks && source.Kind == store.KindFile && !strings.HasSuffix(source.Key, "/")
}

// IsWrittenByJob implements store.ContentRecognizer.
func (s *Store) IsWrittenByJob(
	_ context.Context, object store.Object, jobIDs []string, hashContent func() (checksum.Digest, error),
) (bool, error) {
	if len(jobIDs) == 0 || !s.hasWriterMark(object.Key) {
		return false, nil
	}
	mark := s.readWriterMark(object.Key)
	content, err := hashContent()
	return err == nil && slices.ContainsFunc(jobIDs, func(jobID string) bool {
		return bytes.Equal(mark, s.computeWriterMark(object.Key, jobID, content))
	}), err
}
