package compare

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/gateway/split"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// A source with a metadata directory in or above the directory of a key is itself a copy, so the destination may hold
// the original of that key. This file determines decision.Facts.IsFromCopy.

// bucketCopies holds what one listing of a source bucket knows about its metadata directories.
type bucketCopies struct {
	isRootInCopy func() (bool, error)
	// prefixes has a key for each subdirectory in which the listing has passed a metadata directory.
	prefixes sync.Map
	// startLookups holds a cached lookup for each directory above the first key of the listing.
	startLookups sync.Map
}

// observeKey receives each key of the listing.
func (b *bucketCopies) observeKey(key string) {
	directory, name, isMetadata := strings.Cut(key, "/"+store.MetadataDirectory+"/")
	if isMetadata && !isRestoredCopy(name) {
		b.prefixes.LoadOrStore(directory+"/", nil)
	}
}

// isRestoredCopy reports whether the metadata file with name belongs to a source. Any file of a destination precedes it.
func isRestoredCopy(name string) bool { return strings.HasPrefix(name, store.RestoredCopyPrefix) }

// findBucketCopyAtRoot looks at the source's root and the prefixes above it.
func (c *Config) findBucketCopyAtRoot(ctx context.Context) (bool, error) {
	var isFound atomic.Bool
	urls := storeurl.ListAncestors(c.spec.GetSource().GetUrl())
	err := pipeline.VisitIndexes(ctx, len(urls)+1, len(urls)+1, func(ctx context.Context, i int) (err error) {
		root := c.Source
		if i < len(urls) {
			root, err = c.GetAncestorStore(urls[i])
		}
		isCopy := false
		if err == nil {
			isCopy, err = isDestinationRoot(ctx, root)
		}
		if isCopy {
			isFound.Store(true)
		}
		// Credentials that are restricted to the source's prefix deny every request above it.
		if errors.Is(err, store.ErrOutage) || outcome.ClassifyError(err) == outcome.Interrupted {
			return fmt.Errorf("look for %s in or above the source: %w", store.MetadataDirectory, err)
		}
		return nil
	})
	return isFound.Load(), err
}

// isDestinationRoot reports whether root has a metadata directory other than that of a work store.
func isDestinationRoot(ctx context.Context, root store.Metadata) (bool, error) {
	hasFiles, err := hasMetadataFiles(ctx, root, "")
	if err != nil {
		marker, _ := receipt.ReadMarker(ctx, root) // A grant may permit reads and no listing.
		return marker != nil, err
	}
	if !hasFiles {
		return false, nil
	}
	isWorkStore, err := hasMetadataFiles(ctx, root, identity.LimitRecordDirectory)
	return !isWorkStore, err
}

func hasMetadataFiles(ctx context.Context, root store.Metadata, directory string) (bool, error) {
	for name, err := range root.ListMetadata(ctx, directory) {
		return err == nil && !isRestoredCopy(name), err
	}
	return false, nil
}

// A copyDetector serves the keys of one range. It is not safe for concurrent use.
type copyDetector struct {
	*Config
	// lastKey is that of the range. The listing has passed it.
	lastKey string
	// results is keyed by key prefix, and paths by absolute path.
	results, paths map[string]bool
}

func (c *Config) newCopyDetector(lastKey string) *copyDetector {
	return &copyDetector{Config: c, lastKey: lastKey, results: map[string]bool{}, paths: map[string]bool{}}
}

// markEntry sets IsFromCopy, if that can affect the job's decisions.
func (d *copyDetector) markEntry(ctx context.Context, entry *manifest.Entry) (err error) {
	if d.options.IsConditional() {
		entry.IsFromCopy, err = d.isInCopy(ctx, manifest.GetParentPrefix(entry.Key))
	}
	return err
}

func (d *copyDetector) isInCopy(ctx context.Context, prefix string) (isInCopy bool, err error) {
	if known, isKnown := d.results[prefix]; isKnown {
		return known, nil
	}
	if prefix != "" {
		isInCopy, err = d.isInCopy(ctx, manifest.GetParentPrefix(prefix))
	}
	switch {
	case isInCopy || err != nil:
	case d.knownMounts != nil: // A link or a bind mount may lead into a copy.
		resolved := d.knownMounts.resolvePrefix(prefix)
		traced, _ := d.mounts.TracePath(resolved)
		isInCopy = d.isPathInCopy(resolved) || d.isPathInCopy(traced)
	case prefix == "":
		isInCopy, err = d.bucketCopies.isRootInCopy()
	default:
		isInCopy, err = d.hasMetadataKeys(ctx, prefix)
	}
	d.results[prefix] = isInCopy
	return isInCopy, err
}

func (d *copyDetector) isPathInCopy(path string) bool {
	isInCopy, isKnown := d.paths[path]
	if !isKnown {
		if info, err := os.Stat(filepath.Join(path, store.MetadataDirectory)); err == nil && info.IsDir() {
			_, err := os.Lstat(filepath.Join(path, store.MetadataDirectory, identity.LimitRecordDirectory))
			isInCopy = err != nil
		}
		isInCopy = isInCopy || path != filepath.Dir(path) && d.isPathInCopy(filepath.Dir(path))
		d.paths[path] = isInCopy
	}
	return isInCopy
}

// hasMetadataKeys makes a request only if the metadata directory of prefix lies outside the part that is listed.
func (d *copyDetector) hasMetadataKeys(ctx context.Context, prefix string) (bool, error) {
	metadataPrefix := prefix + store.MetadataDirectory + "/"
	lookUp := func() (bool, error) { return d.hasKeyBelow(ctx, metadataPrefix) }
	if metadataPrefix <= string(d.Checkpoint.GetLastKey()) || !d.matcher.GetDirectories().ContainsKey(metadataPrefix) {
		cached, _ := d.bucketCopies.startLookups.LoadOrStore(prefix, concurrent.CacheResult(lookUp))
		return cached.(func() (bool, error))()
	} else if d.lastKey != "" && metadataPrefix >= d.lastKey {
		return lookUp()
	}
	_, isObserved := d.bucketCopies.prefixes.Load(prefix)
	return isObserved, nil
}

func (c *Config) hasKeyBelow(ctx context.Context, metadataPrefix string) (bool, error) {
	for object, err := range c.Source.List(ctx, store.KeyRange{StartAfter: split.FindPredecessor(metadataPrefix)}) {
		if objectErr, isObjectError := errors.AsType[*store.ObjectError](err); isObjectError {
			object.Key, err = objectErr.Key, nil
		}
		if err != nil || object.Key >= metadataPrefix {
			name, isMetadata := strings.CutPrefix(object.Key, metadataPrefix)
			return isMetadata && !isRestoredCopy(name), err
		}
	}
	return false, ctx.Err()
}
