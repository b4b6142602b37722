package source

import (
	"context"
	"errors"
	"sync"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// An emptinessHint says whether the current topology reports a destination as empty.
type emptinessHint struct {
	mutex   sync.Mutex
	isEmpty bool
	// cancelCalls interrupts the inventory calls in progress.
	cancelCalls map[*wire.ListInventoryRequest]context.CancelFunc
}

func (h *emptinessHint) setEmpty(isEmpty bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isEmpty = isEmpty; isEmpty {
		for _, cancel := range h.cancelCalls {
			cancel()
		}
	}
}

func (h *emptinessHint) isReportedEmpty() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.isEmpty
}

func (h *emptinessHint) registerCall(
	request *wire.ListInventoryRequest,
	cancel context.CancelFunc,
) (unregister func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.cancelCalls == nil {
		h.cancelCalls = map[*wire.ListInventoryRequest]context.CancelFunc{}
	}
	h.cancelCalls[request] = cancel
	return func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		delete(h.cancelCalls, request)
	}
}

// ListInventory returns a page from the destination, or an empty last page as soon as the hint says that it is empty.
func (c *destinationClient) ListInventory(ctx context.Context, request *wire.ListInventoryRequest,
) (*wire.ListInventoryResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer c.emptiness.registerCall(request, cancel)()
	if c.emptiness.isReportedEmpty() {
		return &wire.ListInventoryResponse{}, nil
	}
	reply, err := c.sendCall(ctx, getShardAffinity(ctx), &wire.DestinationRequest{
		Kind: &wire.DestinationRequest_ListInventory{ListInventory: request},
	})
	if c.emptiness.isReportedEmpty() && errors.Is(err, context.Canceled) {
		return &wire.ListInventoryResponse{}, nil
	}
	if err == nil {
		c.newestRunStart.Store(reply.GetInventory().GetNewestRunStart())
		c.raiseNestedRootCount(reply.GetInventory().GetNestedRootCount())
	}
	return reply.GetInventory(), err
}

func (c *destinationClient) raiseNestedRootCount(count int64) {
	for known := c.nestedRootCount.Load(); known < count && !c.nestedRootCount.CompareAndSwap(known, count); {
		known = c.nestedRootCount.Load()
	}
}
