package source

import (
	"context"
	"sync"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// revocations cancels the tasks that serve a destination which the leader has separated from the others, and the list
// tasks of an earlier pass.
type revocations struct {
	mutex    sync.Mutex
	topology *wire.Topology
	watches  map[*revocationWatch]struct{}
}

type revocationWatch struct {
	taskID          uint64
	destinationMask uint32
	// listedPass is zero unless the task is a list task.
	listedPass uint32
	cancel     context.CancelFunc
}

func (w *revocationWatch) applyTopology(topology *wire.Topology) {
	if w.taskID <= topology.GetLastRevokedTaskId() && w.destinationMask&topology.GetRevokedMask() != 0 ||
		w.listedPass != 0 && w.listedPass < topology.GetPass() {
		w.cancel()
	}
}

func (r *revocations) applyTopology(topology *wire.Topology) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.topology = topology
	for watch := range r.watches {
		watch.applyTopology(topology)
	}
}

// WatchRevocation returns a child of ctx that ends when a topology revokes task. The caller must call stop.
func (s *Source) WatchRevocation(ctx context.Context, task *wire.Task) (_ context.Context, stop func()) {
	watch := &revocationWatch{taskID: task.GetId(), destinationMask: task.GetSegment().GetDestinationMask()}
	if list := task.GetList(); list != nil {
		watch.destinationMask, watch.listedPass = ^list.GetUnlistedMask(), task.GetPass().GetNumber()
	}
	ctx, watch.cancel = context.WithCancel(ctx)
	r := &s.revocations
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.watches == nil {
		r.watches = map[*revocationWatch]struct{}{}
	}
	r.watches[watch] = struct{}{}
	watch.applyTopology(r.topology)
	return ctx, func() {
		watch.cancel()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.watches, watch)
	}
}
