package store

import (
	"context"
	"errors"
	"fmt"
)

// DirectoryLister is implemented by a Store that can list a directory without the keys of its subdirectories.
type DirectoryLister interface {
	// VisitChildren calls visit, in any order and possibly repeatedly, with the key of each object and subdirectory in
	// directory, which is "" or ends in "/". So does the key of a subdirectory. A missing subdirectory has no children,
	// and one that cannot be read is an *ObjectError.
	VisitChildren(ctx context.Context, directory string, visit func(key string)) error
}

// VisitChildren calls that method of source, or fails if source is no DirectoryLister.
func VisitChildren(ctx context.Context, source Store, directory string, visit func(key string)) error {
	lister, isSupported := source.(DirectoryLister)
	if !isSupported {
		return fmt.Errorf("list the children of directory %q: %w", directory, errors.ErrUnsupported)
	}
	return lister.VisitChildren(ctx, directory, visit)
}
