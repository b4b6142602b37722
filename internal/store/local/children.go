package local

import (
	"context"
	"errors"
	"io/fs"
	"strings"

	"github.com/hopcopy/hopcopy/internal/store"
)

// VisitChildren implements store.DirectoryLister.
func (s *Store) VisitChildren(ctx context.Context, directory string, visit func(key string)) error {
	err := s.visitEntries(ctx, directory, func(name string) error {
		if directory != "" || strings.TrimSuffix(name, "/") != store.MetadataDirectory {
			visit(directory + name)
		}
		return nil
	})
	switch isBelowRoot := directory != "" && !errors.Is(err, errRoot); {
	case isBelowRoot && isMissing(err):
		return nil
	case isBelowRoot && errors.Is(err, fs.ErrPermission):
		return &store.ObjectError{Key: directory, Err: err}
	}
	return classifyError(err)
}
