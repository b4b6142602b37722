package bucket

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// ReplicationReporter is implemented by a Client whose account may bill a copy of each write to another region.
type ReplicationReporter interface {
	// ReadReplicationPrice returns the highest price if the account does not answer.
	ReadReplicationPrice(ctx context.Context) units.USDPerGB
}

// ReadReplicationPrice returns store.RequestFees.Replication, which the later writes of the store then pay.
func (s *Store) ReadReplicationPrice(ctx context.Context) units.USDPerGB {
	return s.root.readReplicationPrice(ctx)
}

func (r *root) readReplicationPrice(ctx context.Context) (price units.USDPerGB) {
	if reporter, isSupported := r.client.(ReplicationReporter); isSupported {
		price = reporter.ReadReplicationPrice(ctx)
		r.requester.reportedReplicationPrice.Store(&price)
	}
	return price
}

func (r *Requester) getReplicationPrice() units.USDPerGB {
	return max(r.fees.Replication, Dereference(r.reportedReplicationPrice.Load()))
}
