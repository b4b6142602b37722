package source

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A lockCache holds one destination's reply to DestinationRequest.list_locks.
type lockCache struct {
	mutex concurrent.IOMutex
	// pass is zero before the first reply.
	pass   uint32
	causes map[string]error
}

// getLocks returns, by prefix, why the destination accepts no key below a directory. It must follow the withdrawals of
// pass at that destination, as every task that publishes there does.
func (c *destinationClient) getLocks(ctx context.Context, pass uint32) (map[string]error, error) {
	c.locks.mutex.Lock()
	defer c.locks.mutex.Unlock()
	if c.locks.pass != pass {
		reply, err := c.sendCall(ctx, 0, &wire.DestinationRequest{Kind: &wire.DestinationRequest_ListLocks{ListLocks: true}})
		if err != nil {
			return nil, err
		}
		c.locks.pass, c.locks.causes = pass, map[string]error{}
		cause := c.decodeError(reply.GetObjectErrors()[0])
		for _, prefix := range reply.GetLockedPrefixes() {
			c.locks.causes[string(prefix)] = cause
		}
	}
	return c.locks.causes, nil
}

// failLockedEntries fails the keys below the sentinels that a destination could not withdraw, before they are sent.
func (t *Transfer) failLockedEntries(ctx context.Context) error {
	if len(t.source.config.Assignment.GetSpec().GetSelection().GetPublishLast()) == 0 {
		return nil
	}
	var neededMask uint32
	for i := range t.tracker.entries {
		neededMask |= t.tracker.entries[i].GetNeedMask()
	}
	var calls errgroup.Group
	for index := range bitmask.IterateIndexes(neededMask) {
		calls.Go(func() error {
			causes, err := t.source.destinations[index].getLocks(ctx, t.token.GetPass().GetNumber())
			for i := 0; i < len(t.tracker.entries) && len(causes) > 0; i++ {
				for prefix := t.tracker.entries[i].Key; prefix != ""; {
					if prefix = manifest.GetParentPrefix(prefix); causes[prefix] != nil {
						t.tracker.recordError(i, 1<<index, causes[prefix])
					}
				}
			}
			return err
		})
	}
	return calls.Wait()
}
