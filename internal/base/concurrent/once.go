package concurrent

import "sync/atomic"

// CacheResult is sync.OnceValues for a function that does I/O; see IOMutex.
func CacheResult[T any](compute func() (T, error)) func() (T, error) {
	var (
		mutex  IOMutex
		isDone atomic.Bool
		value  T
		err    error
	)
	return func() (T, error) {
		if !isDone.Load() {
			mutex.Lock()
			defer mutex.Unlock()
			if !isDone.Load() {
				value, err = compute()
				isDone.Store(true)
			}
		}
		return value, err
	}
}

// CacheSuccess is CacheResult, except that a call after a failure runs compute again.
// Concurrent calls share one run, and its error.
func CacheSuccess[T any](compute func() (T, error)) func() (T, error) {
	var current atomic.Pointer[func() (T, error)]
	current.Store(new(CacheResult(compute)))
	return func() (T, error) {
		run := current.Load()
		value, err := (*run)()
		if err != nil {
			current.CompareAndSwap(run, new(CacheResult(compute)))
		}
		return value, err
	}
}
