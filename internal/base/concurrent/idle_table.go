package concurrent

import (
	"sync"
	"time"
)

// An IdleTable holds one value for each key that was used recently, and gives each to one user at a time.
type IdleTable[Key comparable, Value any] struct {
	timeout time.Duration
	discard func(*Value)

	mutex   sync.Mutex
	entries map[Key]*idleEntry[Value]
}

type idleEntry[Value any] struct {
	mutex IOMutex
	value Value
	// userCount and timer belong to the table's mutex.
	userCount int
	timer     *time.Timer
}

// NewIdleTable returns a table that calls discard for each value that has had no user for timeout.
func NewIdleTable[Key comparable, Value any](timeout time.Duration, discard func(*Value)) *IdleTable[Key, Value] {
	return &IdleTable[Key, Value]{timeout: timeout, discard: discard, entries: map[Key]*idleEntry[Value]{}}
}

// Acquire waits for the value of key, which is zero at first. The caller must call release.
func (t *IdleTable[Key, Value]) Acquire(key Key) (value *Value, release func()) {
	t.mutex.Lock()
	entry := t.entries[key]
	if entry == nil {
		entry = &idleEntry[Value]{}
		entry.timer = time.AfterFunc(t.timeout, func() { t.removeIfIdle(key, entry) })
		t.entries[key] = entry
	}
	entry.userCount++
	t.mutex.Unlock()
	entry.mutex.Lock()
	return &entry.value, func() {
		entry.mutex.Unlock()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if entry.userCount--; t.entries[key] == entry {
			entry.timer.Reset(t.timeout)
		}
	}
}

func (t *IdleTable[Key, Value]) removeIfIdle(key Key, entry *idleEntry[Value]) {
	t.mutex.Lock()
	isIdle := entry.userCount == 0 && t.entries[key] == entry
	if isIdle {
		delete(t.entries, key)
	}
	t.mutex.Unlock()
	if isIdle {
		t.discard(&entry.value)
	}
}

// Close discards each value once its present user has released it.
func (t *IdleTable[Key, Value]) Close() {
	t.mutex.Lock()
	entries := t.entries
	t.entries = map[Key]*idleEntry[Value]{}
	t.mutex.Unlock()
	for _, entry := range entries {
		entry.timer.Stop()
		entry.mutex.Lock()
		t.discard(&entry.value)
		entry.mutex.Unlock()
	}
}
