package cloud

import (
	"context"
	"fmt"
	"time"

	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A tenancy is the sequence of gateways on one VM, as far as this process has started them.
// Its fields require the mutex of its joinService.
type tenancy struct {
	current *pendingJoin
	// formerIDs are the gateways that have passed the VM on. Stopping one of them stops nothing.
	formerIDs map[string]bool
	// isClosed is set once the VM takes no further gateway.
	isClosed bool
	// changed is closed and replaced when current changes.
	changed chan struct{}
}

// takeOverVM makes launch the next gateway of the VM of its previous gateway.
func (s *joinService) takeOverVM(launch *wire.Launch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.tenancies[provision.GetVMName(launch.GetGatewayId())]
	if t != nil && t.current.launch.GetGatewayId() == launch.GetGatewayId() {
		return nil
	}
	if t == nil || t.isClosed || t.current.launch.GetGatewayId() != launch.GetPreviousGatewayId() ||
		!t.current.launch.GetMayPassVm() ||
		t.current.launch.GetLeaseDeadlineUnixNanos() != launch.GetLeaseDeadlineUnixNanos() {
		return fmt.Errorf("%w: gateway %s has no VM to pass on", provision.ErrNoCapacity, launch.GetPreviousGatewayId())
	}
	previous := t.current
	t.current = &pendingJoin{launch: launch, driver: previous.driver, created: previous.created, vm: previous.vm}
	t.current.identity.Store(previous.identity.Load())
	t.formerIDs[launch.GetPreviousGatewayId()] = true
	close(t.changed)
	t.changed = make(chan struct{})
	return nil
}

// waitForNextJoin returns the join that follows previous on its VM, or nil if there is none in time.
func (s *joinService) waitForNextJoin(ctx context.Context, previous *pendingJoin) *pendingJoin {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.tenancies[provision.GetVMName(previous.launch.GetGatewayId())]
	if t == nil {
		return nil
	}
	if changed := t.changed; t.current == previous && !t.isClosed && previous.launch.GetMayPassVm() {
		s.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		case <-time.After(provision.IdleVMTimeout):
		}
		s.mutex.Lock()
	}
	if t.isClosed = t.isClosed || t.current == previous; t.isClosed {
		return nil
	}
	return t.current
}

// closeTenancy lets the VM of a gateway take no further one. It reports false if the gateway has passed its VM on.
func (s *joinService) closeTenancy(gatewayID string) (hasVM bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := s.tenancies[provision.GetVMName(gatewayID)]
	if t == nil {
		return true
	}
	t.isClosed = t.isClosed || !t.formerIDs[gatewayID]
	return !t.formerIDs[gatewayID]
}

// getCurrentGatewayID returns the last gateway that this process has started on the VM of gatewayID, or else gatewayID.
func (s *joinService) getCurrentGatewayID(gatewayID string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t := s.tenancies[provision.GetVMName(gatewayID)]; t != nil {
		return t.current.launch.GetGatewayId()
	}
	return gatewayID
}
