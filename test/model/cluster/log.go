package cluster

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
)

// A memoryLog replaces etcd.
type memoryLog struct {
	mutex       sync.Mutex
	valuesByKey map[string][]byte
	currentTerm *term
}

// A term implements replicated.Term.
type term struct{ log *memoryLog }

func newMemoryLog() *memoryLog { return &memoryLog{valuesByKey: map[string][]byte{}} }

// startTerm ends the previous term.
func (l *memoryLog) startTerm() *term {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.currentTerm = &term{l}
	return l.currentTerm
}

func (t *term) LoadState(_ context.Context, prefix string, visit func(key string, value []byte) error) error {
	t.log.mutex.Lock()
	valuesByKey := maps.Clone(t.log.valuesByKey)
	t.log.mutex.Unlock()
	for _, key := range slices.Sorted(maps.Keys(valuesByKey)) {
		if !strings.HasPrefix(key, prefix) {
			continue
		}
		if err := visit(key, slices.Clone(valuesByKey[key])); err != nil {
			return err
		}
	}
	return nil
}

func (t *term) CommitWrites(ctx context.Context, writes []replicated.Write) error {
	t.log.mutex.Lock()
	defer t.log.mutex.Unlock()
	if t.log.currentTerm != t || ctx.Err() != nil {
		return errors.New("the term has ended")
	}
	for _, write := range writes {
		switch {
		case write.Value != nil:
			t.log.valuesByKey[write.Key] = slices.Clone(write.Value)
		case write.IsPrefix:
			maps.DeleteFunc(t.log.valuesByKey, func(key string, _ []byte) bool { return strings.HasPrefix(key, write.Key) })
		default:
			delete(t.log.valuesByKey, write.Key)
		}
	}
	return nil
}
