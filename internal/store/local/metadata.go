package local

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	metadataPrefix  = store.MetadataDirectory + "/"
	stagingPrefix   = metadataPrefix + "staging/"
	fencesPrefix    = metadataPrefix + "fences/"
	temporaryPrefix = metadataPrefix + "tmp/"
	displacedPrefix = metadataPrefix + "displaced/"
	// maxTemporaryFileAge is the age from which a temporary file is assumed to belong to a crashed process.
	maxTemporaryFileAge = time.Minute
)

// metadataFiles implements store.Metadata.
type metadataFiles struct {
	tree   *directoryTree
	syncer *syncer
	// restriction is nil before the first call of RestrictMetadata.
	restriction atomic.Pointer[metadataRestriction]
}

func isReservedPath(relativePath string) bool {
	prefix := relativePath + "/"
	return strings.HasPrefix(prefix, stagingPrefix) || strings.HasPrefix(prefix, fencesPrefix) ||
		strings.HasPrefix(prefix, temporaryPrefix) || strings.HasPrefix(prefix, displacedPrefix)
}

// locateMetadata returns the path of a metadata file relative to the root.
func locateMetadata(name string) (string, error) {
	err := validatePath(name)
	if isReservedPath(metadataPrefix + name) {
		err = errors.New("the metadata name is reserved")
	}
	if err != nil {
		return "", &store.ObjectError{Key: metadataPrefix + name, Err: err}
	}
	return metadataPrefix + name, nil
}

// ReadMetadata implements store.Metadata.
func (m *metadataFiles) ReadMetadata(_ context.Context, name string) ([]byte, error) {
	relativePath, err := locateMetadata(name)
	if err != nil {
		return nil, err
	}
	content, err := m.tree.readFile(m.tree.resolvePath(relativePath), store.GetMetadataLimit(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("metadata file %q: %w", name, store.ErrNotFound)
	} else if hasErrno(err, unix.EFBIG) {
		return nil, nil // See store.MaxMetadataBytes.
	}
	return content, classifyError(err)
}

// WriteMetadata implements store.Metadata.
func (m *metadataFiles) WriteMetadata(_ context.Context, name string, content []byte) error {
	return classifyError(m.commitMetadata(name, content, m.tree.renamePath))
}

// CreateMetadata implements store.Metadata.
func (m *metadataFiles) CreateMetadata(_ context.Context, name string, content []byte) error {
	err := m.commitMetadata(name, content, m.tree.linkPath)
	if hasErrno(err, unix.EEXIST) {
		return fmt.Errorf("metadata file %q: %w", name, store.ErrExists)
	}
	return classifyError(err)
}

func (m *metadataFiles) commitMetadata(name string, content []byte, publish func(oldPath, newPath string) error) error {
	relativePath, err := locateMetadata(name)
	if err := cmp.Or(err, store.CheckMetadataSize(name, content)); err != nil {
		return err
	}
	for _, directory := range []string{temporaryPrefix, path.Dir(relativePath)} {
		if err := m.tree.createDirectory(directory); err != nil {
			return err
		}
	}
	if err := m.applyRestriction(); err != nil {
		return err
	}
	temporaryPath := m.tree.resolvePath(temporaryPrefix + rand.Text())
	defer m.tree.discardPath(temporaryPath)
	if err := m.tree.writeFile(temporaryPath, content, metadataMode); err != nil {
		return err
	}
	if err := m.tree.syncPath(temporaryPath); err != nil {
		return err
	}
	if err := publish(temporaryPath, m.tree.resolvePath(relativePath)); err != nil {
		return err
	}
	return m.syncer.syncAncestors(relativePath)
}

// ListMetadata implements store.Metadata.
func (m *metadataFiles) ListMetadata(ctx context.Context, directory string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		relativePath := store.MetadataDirectory
		var err error
		if directory != "" {
			relativePath, err = locateMetadata(strings.TrimSuffix(directory, "/"))
		}
		if err == nil {
			err = m.tree.checkDirectory(relativePath)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return
		}
		if err == nil {
			err = m.tree.walkKeys(ctx, relativePath+"/", store.KeyRange{}, func(key string, err error) error {
				if errors.Is(err, store.ErrNotFound) {
					return nil // Writers remove their directories concurrently.
				}
				if err == nil && !strings.HasSuffix(key, "/") && !isReservedPath(key) && !yield(key[len(metadataPrefix):], nil) {
					return fs.SkipAll
				}
				return err
			})
		}
		if err != nil && !errors.Is(err, fs.SkipAll) {
			yield("", classifyError(err))
		}
	}
}

// DeleteMetadata implements store.Metadata.
func (m *metadataFiles) DeleteMetadata(_ context.Context, name string) error {
	relativePath, err := locateMetadata(strings.TrimSuffix(name, "/"))
	if err != nil {
		return err
	}
	parent := path.Dir(relativePath)
	if err := m.tree.removeTree(m.tree.resolvePath(relativePath)); err != nil {
		return classifyError(err)
	}
	return classifyError(ignoreMissing(m.tree.syncPath(m.tree.resolvePath(parent))))
}

// removeStaleTemporaryFiles removes the files of interrupted metadata writes.
func (m *metadataFiles) removeStaleTemporaryFiles() error {
	removeIfStale := func(file confinedPath) error {
		var status unix.Stat_t
		if file.readStatus(&status) == nil && time.Since(time.Unix(status.Mtim.Unix())) > maxTemporaryFileAge {
			return file.removeTree()
		}
		return nil
	}
	return ignoreMissing(m.tree.usePath("clean", m.tree.resolvePath(temporaryPrefix),
		func(directory confinedPath) error { return directory.visitChildren(removeIfStale) }))
}
