package scan

import "github.com/hopcopy/hopcopy/internal/base/concurrent"

// A Cache keeps the value of one snapshot of a store between the tasks of a gateway. The zero value is empty.
type Cache[T any] struct {
	mutex      concurrent.IOMutex
	isLoaded   bool
	snapshotID uint64
	value      T
}

// Load calls read unless the cache has the value of snapshotID. It does not keep an error.
func (c *Cache[T]) Load(snapshotID uint64, read func() (T, error)) (_ T, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isLoaded || c.snapshotID != snapshotID {
		c.value, err = read()
		c.isLoaded, c.snapshotID = err == nil, snapshotID
	}
	return c.value, err
}
