package coordinator

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A Host is the rented VM of a sole coordinator. It mirrors that coordinator to a standby, which may succeed it.
// The Get methods do not block.
type Host interface {
	// BeginTerm returns the term to use instead of term. Its commits fail once the standby has taken over.
	BeginTerm(ctx context.Context, term replicated.Term) (replicated.Term, error)
	// GetRental returns the present value of the machine's Rental.Coordinator.
	GetRental() funding.CoordinatorRental
	// GetStandby returns the last standby whose VM was created, or nil. Each has one pointer.
	GetStandby() *wire.Peer
	// GetDelegations returns the same table at each call.
	GetDelegations() *DelegationTable
}

func (c *Config) getStandby() *wire.Peer {
	if c.Host == nil {
		return nil
	}
	return c.Host.GetStandby()
}
