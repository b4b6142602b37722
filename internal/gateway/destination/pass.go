package destination

import (
	"context"
	"sync"
)

// A passScope cancels the writes of a listing pass when the next pass starts. A stalled duplicate write could
// otherwise replace the copy of a newer source version. The zero value is ready for use.
type passScope struct {
	mutex  sync.Mutex
	number uint32
	writes map[context.Context]context.CancelFunc
}

func (s *passScope) setNumber(number uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.number != 0 && number > s.number {
		for _, cancel := range s.writes {
			cancel()
		}
	}
	s.number = number
}

// bindContext returns a child of ctx that ends with the current pass.
func (s *passScope) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writes == nil {
		s.writes = map[context.Context]context.CancelFunc{}
	}
	s.writes[ctx] = cancel
	return ctx, func() {
		cancel()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.writes, ctx)
	}
}
