package keylist

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// MaxLookupCount is the length of the longest list whose keys are looked up in a bucket instead of listing it.
	// Their reads cost as much as 80 pages.
	MaxLookupCount    = 1000
	lookupConcurrency = 64
)

// LookupKeys returns what a listing of bucket would show about the remaining keys of c in keys, in key order: the
// object of each, or else the first object of the directory of that name, and the first object of the metadata
// directory in each directory above them.
func (c *Cursor) LookupKeys(ctx context.Context, bucket store.Store, keys store.KeyRange) ([]store.Object, error) {
	var lookups []func(context.Context) (store.Object, error)
	directories := map[string]bool{}
	for c.Key != "" && !keys.EndsBefore(c.Key) {
		key := c.Key
		lookups = append(lookups, func(ctx context.Context) (store.Object, error) { return lookupKey(ctx, bucket, key) })
		for end := range len(key) {
			if key[end] == '/' {
				directories[key[:end+1]] = true
			}
		}
		if err := c.AdvanceKey(ctx); err != nil {
			return nil, err
		}
	}
	for directory := range directories {
		lookups = append(lookups, func(ctx context.Context) (store.Object, error) {
			return findFirstObject(ctx, bucket, directory+store.MetadataDirectory)
		})
	}
	var mutex sync.Mutex
	objectsByKey := map[string]store.Object{}
	err := pipeline.VisitIndexes(ctx, len(lookups), lookupConcurrency, func(ctx context.Context, index int) error {
		object, err := lookups[index](ctx)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && keys.Contains(object.Key) {
			objectsByKey[object.Key] = object
		}
		return err
	})
	return slices.SortedFunc(maps.Values(objectsByKey), func(a, b store.Object) int {
		return strings.Compare(a.Key, b.Key)
	}), err
}

// lookupKey returns an object without a key if there is none.
func lookupKey(ctx context.Context, bucket store.Store, key string) (store.Object, error) {
	object, err := bucket.Stat(ctx, key)
	switch {
	case err == nil && object.Kind == store.KindFile:
		return object, nil
	case err == nil || errors.Is(err, store.ErrNotFound): // Only a listing gives a directory marker its key.
		return findFirstObject(ctx, bucket, strings.TrimSuffix(key, "/"))
	case errors.Is(err, store.ErrOutage) || ctx.Err() != nil:
		return store.Object{}, err
	}
	// The credentials may list an object that they may not read, which then fails by name.
	for object, err := range bucket.List(ctx, store.KeyRange{StartAfter: key[:len(key)-1], LastKey: key}) {
		if err != nil || object.Key == key {
			return object, err
		}
	}
	return store.Object{}, nil
}

// findFirstObject returns an object without a key if directory has none.
func findFirstObject(ctx context.Context, bucket store.Store, directory string) (store.Object, error) {
	for object, err := range bucket.List(ctx, store.KeyRange{StartAfter: directory + ".~", LastKey: directory + "0"}) {
		if err != nil || strings.HasPrefix(object.Key, directory+"/") {
			return object, err
		}
	}
	return store.Object{}, nil
}
