package bucket

import (
	"context"
	"time"

	"github.com/hopcopy/hopcopy/internal/groupcommit"
)

// maxSharedReadDelay keeps one stalled request from delaying every part.
const maxSharedReadDelay = 250 * time.Millisecond

// sharedReads is keyed by the name of a metadata file.
type sharedReads = groupcommit.Queue[string, sharedRead]

type sharedRead struct {
	content []byte
	// isCanceled means that the context of the caller that made the read has ended.
	isCanceled bool
}

// readSharedMetadata is ReadMetadata for a file that every part needs. Concurrent callers share a read that starts
// after their calls, so the result is as recent as that of their own. The caller must not modify it.
func (s *Store) readSharedMetadata(ctx context.Context, name string) ([]byte, error) {
	for {
		group := s.reads.JoinGroup(name, nil, func(read *sharedRead) (err error) {
			read.content, err = s.ReadMetadata(ctx, name)
			read.isCanceled = ctx.Err() != nil
			return err
		})
		if err := group.Wait(ctx); ctx.Err() != nil {
			return nil, ctx.Err()
		} else if !group.Value.isCanceled {
			return group.Value.content, err
		}
	}
}
