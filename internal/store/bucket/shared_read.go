package bucket

import (
	"context"
	"sync"
	"time"
)

// maxSharedReadDelay keeps one stalled request from delaying every part.
const maxSharedReadDelay = 250 * time.Millisecond

// sharedReads lets concurrent callers share the reads of one metadata file. A caller gets the result of a read that
// started after its call, so the result is as recent as that of its own read.
type sharedReads struct {
	mutex sync.Mutex
	// latest holds, by name, the read that is queued, or else the one that is running.
	latest map[string]*sharedRead
}

type sharedRead struct {
	hasStarted bool
	done       chan struct{}
	content    []byte
	err        error
	// isCanceled means that the context of the caller that made the read has ended.
	isCanceled bool
}

// readSharedMetadata is ReadMetadata for a file that every part needs. The caller must not modify the result.
func (s *Store) readSharedMetadata(ctx context.Context, name string) ([]byte, error) {
	for {
		read, previous, isCreator := s.reads.joinRead(name)
		if isCreator {
			s.runSharedRead(ctx, name, read, previous)
			return read.content, read.err
		}
		if read.waitUntilDone(ctx); ctx.Err() != nil {
			return nil, ctx.Err()
		} else if !read.isCanceled {
			return read.content, read.err
		}
	}
}

func (r *sharedReads) joinRead(name string) (read, previous *sharedRead, isCreator bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if previous = r.latest[name]; previous != nil && !previous.hasStarted {
		return previous, nil, false
	}
	r.latest[name] = &sharedRead{done: make(chan struct{})}
	return r.latest[name], previous, true
}

func (s *Store) runSharedRead(ctx context.Context, name string, read, previous *sharedRead) {
	defer close(read.done)
	if previous != nil {
		waitCtx, cancel := context.WithTimeout(ctx, maxSharedReadDelay)
		previous.waitUntilDone(waitCtx)
		cancel()
	}
	s.reads.mutex.Lock()
	read.hasStarted = true
	s.reads.mutex.Unlock()
	read.content, read.err = s.ReadMetadata(ctx, name)
	read.isCanceled = ctx.Err() != nil
	s.reads.mutex.Lock()
	defer s.reads.mutex.Unlock()
	if s.reads.latest[name] == read {
		delete(s.reads.latest, name)
	}
}

func (r *sharedRead) waitUntilDone(ctx context.Context) {
	select {
	case <-r.done:
	case <-ctx.Done():
	}
}
