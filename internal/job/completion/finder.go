// Package completion finds the sentinels that mark a directory of a source as complete. See journal/complete-only.md.
package completion

import (
	"context"
	"errors"
	"strings"

	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A Finder looks into single directories of Source, each of which is "" or ends in "/".
type Finder struct {
	Source store.Store
	// Matcher has the globs of --publish-last.
	Matcher *selection.Matcher
}

// IsSentinel reports whether key marks its directory as complete.
func (f Finder) IsSentinel(key string) bool {
	return !strings.HasSuffix(key, "/") && f.Matcher.IsPublishedLast(key)
}

// FindSentinel returns a sentinel in directory that isPreferred accepts, or else any, or nil. It lists directory only
// if a sentinel's name is not literal. A directory that cannot be read is a *store.ObjectError.
func (f Finder) FindSentinel(ctx context.Context, directory string, isPreferred func(*store.Object) bool,
) (found *store.Object, _ error) {
	keys, isExhaustive := f.Matcher.ListSentinelNames(directory)
	for index, name := range keys {
		keys[index] = directory + name
	}
	if !isExhaustive {
		err := store.VisitChildren(ctx, f.Source, directory, func(key string) {
			if f.IsSentinel(key) {
				keys = append(keys, key)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	for _, key := range keys {
		switch object, err := f.Source.Stat(ctx, key); {
		case errors.Is(err, store.ErrNotFound):
		case err != nil:
			return nil, err
		case isPreferred(&object):
			return &object, nil
		default:
			found = &object
		}
	}
	return found, nil
}
