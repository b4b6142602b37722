package local

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hopcopy/hopcopy/internal/store"
)

var errLookupFailed = store.ErrLookupFailed

// A deletionChecker decides whether a listed name whose lookup failed was deleted. A network or FUSE file system can
// return ENOENT for a file that exists, so only a second listing of the parent directory proves a deletion.
type deletionChecker struct {
	tree *directoryTree
	// last is the most recent second listing, which answers for all names that were deleted before it.
	last *secondListing
}

type secondListing struct {
	prefix    string
	startTime time.Time
	// nameHashes is sorted. A collision fails a deleted key by name.
	nameHashes []uint64
}

func hashName(name string) uint64 { return xxhash.Sum64String(strings.TrimSuffix(name, "/")) }

func (l *secondListing) containsName(name string) bool {
	_, isFound := slices.BinarySearch(l.nameHashes, hashName(name))
	return isFound
}

// isDeleted requires that the lookup of key failed before lookupTime.
func (c *deletionChecker) isDeleted(ctx context.Context, key string, lookupTime time.Time) (bool, error) {
	prefix, name := splitKey(key)
	if c.last != nil && c.last.prefix == prefix {
		if isListed := c.last.containsName(name); !isListed || c.last.startTime.After(lookupTime) {
			return !isListed, nil
		}
	}
	listing := &secondListing{prefix: prefix, startTime: time.Now()}
	err := c.tree.visitEntries(ctx, prefix, func(name string) error {
		listing.nameHashes = append(listing.nameHashes, hashName(name))
		return nil
	})
	if prefix != "" && isMissing(err) && !errors.Is(err, errRoot) {
		return c.isDeleted(ctx, prefix, lookupTime)
	} else if err != nil {
		return false, err
	}
	slices.Sort(listing.nameHashes)
	c.last = listing
	return !listing.containsName(name), nil
}
