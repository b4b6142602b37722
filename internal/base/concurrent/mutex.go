package concurrent

import "sync"

// An IOMutex is a mutex that may be held across I/O or a sleep. Its zero value is unlocked.
// A goroutine that waits for a sync.Mutex stops the clock of testing/synctest, so the holder's timers would never fire.
type IOMutex struct {
	initialize sync.Once
	token      chan struct{}
}

// Lock waits until the mutex is unlocked, and locks it.
func (m *IOMutex) Lock() {
	m.initialize.Do(func() { m.token = make(chan struct{}, 1) })
	m.token <- struct{}{}
}

// TryLock locks the mutex if it is unlocked, and reports whether it has.
func (m *IOMutex) TryLock() bool {
	m.initialize.Do(func() { m.token = make(chan struct{}, 1) })
	select {
	case m.token <- struct{}{}:
		return true
	default:
		return false
	}
}

// Unlock panics unless the mutex is locked.
func (m *IOMutex) Unlock() {
	select {
	case <-m.token:
	default:
		panic("unlock of an unlocked IOMutex")
	}
}
