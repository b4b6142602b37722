package concurrent

import "sync/atomic"

// CacheResult is sync.OnceValues for a function that does I/O; see IOMutex.
func CacheResult[T any](compute func() (T, error)) func() (T, error) {
	var (
		once  IOOnce
		value T
		err   error
	)
	return func() (T, error) {
		once.Do(func() { value, err = compute() })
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

// An IOOnce is a sync.Once for a function that does I/O; see IOMutex.
type IOOnce struct {
	mutex  IOMutex
	isDone atomic.Bool
}

// Do calls run unless an earlier call has, and returns after that call.
func (o *IOOnce) Do(run func()) {
	if o.isDone.Load() {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isDone.Load() {
		defer o.isDone.Store(true)
		run()
	}
}
