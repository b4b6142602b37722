package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/extsort"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// In each directory, the walker looks ahead by at most lookaheadKeys keys or prefetchDirectories subdirectories.
	lookaheadKeys       = 1024
	prefetchDirectories = 64
	// maxPrefetchEntries bounds the memory of a prefetch. A larger directory is read when the walk reaches it.
	maxPrefetchEntries = 4096
)

var errEntryLimit = errors.New("directory exceeds the entry limit")

// walker visits keys in byte order. Sorting a subdirectory by its name plus "/" makes depth-first order byte order.
type walker struct {
	tree *directoryTree
	store.KeyRange
	visitKey      func(key string, err error) error
	prefetchSlots chan struct{}
}

// directoryListing holds the names in a directory that are in the range or contain its start.
type directoryListing struct {
	names *extsort.Sorter
	// entryCount includes the names outside the range.
	entryCount int
	err        error
}

// walkKeys calls visitKey for each non-directory, empty directory and unreadable directory below prefix whose key
// is in the range. It reads only the directories that can contain such keys. A directory that was listed but is
// not found is visited with store.ErrNotFound, even if it contains keys.StartAfter.
func (t *directoryTree) walkKeys(
	ctx context.Context, prefix string, keys store.KeyRange, visitKey func(key string, err error) error,
) error {
	w := walker{
		tree: t, KeyRange: keys, visitKey: visitKey, prefetchSlots: make(chan struct{}, prefetchDirectories),
	}
	listing := w.readDirectory(ctx, prefix, math.MaxInt)
	defer listing.names.Close()
	if listing.err != nil {
		return listing.err
	}
	return w.visitChildren(ctx, prefix, listing)
}

func (w *walker) visitChildren(ctx context.Context, prefix string, listing *directoryListing) error {
	var (
		keys         = make([]string, 0, min(listing.entryCount, lookaheadKeys))
		prefetches   []<-chan *directoryListing
		previousName string
	)
	visitOldest := func() error {
		key := keys[0]
		keys = keys[1:]
		if !strings.HasSuffix(key, "/") {
			return w.visitKey(key, nil)
		}
		prefetched := <-prefetches[0]
		prefetches = prefetches[1:]
		return w.visitDirectory(ctx, key, prefetched)
	}
	err := listing.names.VisitValues(func(name string) (err error) {
		// readdir may return a name twice if it is replaced concurrently.
		if name == previousName {
			return nil
		}
		previousName = name
		keys = append(keys, prefix+name)
		if strings.HasSuffix(name, "/") {
			prefetches = append(prefetches, w.prefetchDirectory(ctx, prefix+name))
		}
		for err == nil && (len(keys) >= lookaheadKeys || len(prefetches) >= prefetchDirectories) {
			err = visitOldest()
		}
		return err
	})
	for err == nil && len(keys) > 0 {
		err = visitOldest()
	}
	return err
}

func (w *walker) visitDirectory(ctx context.Context, prefix string, listing *directoryListing) error {
	if errors.Is(listing.err, errEntryLimit) {
		listing.names.Close()
		listing = w.readDirectory(ctx, prefix, math.MaxInt)
	}
	defer listing.names.Close()
	switch err := listing.err; {
	case err == nil && listing.entryCount > 0:
		return w.visitChildren(ctx, prefix, listing)
	case errors.Is(err, errRoot):
		return err
	case isMissing(err):
		return w.visitKey(prefix, store.ErrNotFound)
	case err != nil && w.tree.mayOmitDirectory(prefix, err):
		if prefix <= w.StartAfter {
			return nil
		}
		return w.visitKey(prefix, &store.ObjectError{Key: prefix, Err: err})
	case err != nil && !errors.Is(err, fs.ErrPermission):
		return err
	case prefix > w.StartAfter:
		return w.visitKey(prefix, err)
	case prefix == w.StartAfter:
		return nil
	default:
		// The walk resumes inside this directory, so a failure cannot be reported in key order.
		return err
	}
}

// mayOmitDirectory reports whether a listing continues without the subdirectory at prefix, whose read failed with err.
// No job writes through a mount point below a destination.
func (t *directoryTree) mayOmitDirectory(prefix string, err error) bool {
	isMount := errors.Is(err, errUnmounted) || t.mounts.hasSubmount(strings.TrimSuffix(prefix, "/"))
	return t.IsDestination && isMount || t.IsExcluded != nil && t.IsExcluded(prefix)
}

func (w *walker) prefetchDirectory(ctx context.Context, prefix string) <-chan *directoryListing {
	result := make(chan *directoryListing, 1)
	w.prefetchSlots <- struct{}{}
	go func() {
		result <- w.readDirectory(ctx, prefix, maxPrefetchEntries)
		<-w.prefetchSlots
	}()
	return result
}

func (w *walker) readDirectory(ctx context.Context, prefix string, maxEntries int) *directoryListing {
	listing := &directoryListing{names: extsort.New(w.tree.runLimitBytes)}
	listing.err = w.readNames(ctx, prefix, maxEntries, listing)
	return listing
}

func (w *walker) readNames(ctx context.Context, prefix string, maxEntries int, listing *directoryListing) error {
	startAfter, containsStart := strings.CutPrefix(w.StartAfter, prefix)
	lastKey, containsEnd := strings.CutPrefix(w.LastKey, prefix)
	containsEnd = containsEnd && w.LastKey != ""
	err := w.tree.visitEntries(ctx, prefix, func(name string) error {
		listing.entryCount++
		switch {
		case listing.entryCount > maxEntries:
			return errEntryLimit
		case prefix == "" && strings.TrimSuffix(name, "/") == store.MetadataDirectory:
			return nil
		case containsStart && strings.HasPrefix(startAfter, name+"/") && !w.tree.canLookUp(prefix+name) &&
			!w.tree.mayOmitDirectory(prefix+name+"/", errLookupFailed):
			// The walk may resume inside this name, as in a link whose target is missing for a while.
			return wrapPathError("list", prefix+name, errLookupFailed)
		case containsStart && !hasKeysAfter(name, startAfter), containsEnd && name > lastKey:
			return nil
		}
		return wrapSpillError(listing.names.AddValue(name))
	})
	if err != nil {
		return err
	}
	return wrapSpillError(listing.names.FinishInput())
}

// hasKeysAfter reports whether name, or a key below it, can follow startAfter.
func hasKeysAfter(name, startAfter string) bool {
	return name > startAfter || strings.HasSuffix(name, "/") && strings.HasPrefix(startAfter, name)
}

// wrapSpillError omits the errno from the error chain, so that a missing temporary directory is not mistaken
// for a deleted source directory.
func wrapSpillError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: sort a large directory in %q: %s", store.ErrUnavailable, os.TempDir(), err.Error())
}
