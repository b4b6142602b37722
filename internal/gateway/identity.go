package gateway

import (
	"context"
	"fmt"
	"maps"
	"sync"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/broadcast"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/storeid"
)

// identityTable compares the stores that this gateway has opened with those of the job's first gateways.
// Both maps are keyed by storeid.ComputeKey.
type identityTable struct {
	mutex            sync.Mutex
	observed, pinned map[uint64]uint64
	// changed is notified when pinned changes.
	changed broadcast.Signal
}

func newIdentityTable() *identityTable {
	return &identityTable{observed: map[uint64]uint64{}}
}

func (t *identityTable) setPinned(pinned map[uint64]uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pinned = pinned
	t.changed.NotifyAll()
}

// listUnconfirmed returns the observed identities that the leader has not pinned.
func (t *identityTable) listUnconfirmed() map[uint64]uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	unconfirmed := maps.Clone(t.observed)
	maps.DeleteFunc(unconfirmed, func(key, identity uint64) bool {
		pinned, isPinned := t.pinned[key]
		return isPinned && pinned == identity
	})
	return unconfirmed
}

// compareIdentity reports identity to the leader, waits until key is pinned, and returns whether both are equal.
func (t *identityTable) compareIdentity(ctx context.Context, key, identity uint64, requestReport func()) (bool, error) {
	for {
		t.mutex.Lock()
		t.observed[key] = identity
		pinned, isPinned := t.pinned[key]
		changed := t.changed.WatchChange()
		t.mutex.Unlock()
		if requestReport(); isPinned {
			return pinned == identity, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

// checkStoreIdentity precedes every other use of a store, so a gateway never reads or writes one that is not shared.
func (g *gateway) checkStoreIdentity(assignment *hopcopyv1.Assignment, url string, opened store.Store) (err error) {
	if !assignment.GetCheckStoreIdentity() {
		return nil
	}
	var identity uint64
	switch jobID := g.config.Launch.GetJobId(); url {
	case assignment.GetSpec().GetSource().GetUrl():
		identity, err = storeid.IdentifySource(url)
	case assignment.GetWorkStoreUrl():
		identity, err = storeid.IdentifyWorkStore(g.ctx, opened, jobID)
	default:
		identity, err = storeid.IdentifyDestination(g.ctx, opened, jobID)
	}
	if err != nil {
		return err
	}
	isShared, err := g.identities.compareIdentity(g.ctx, storeid.ComputeKey(url), identity, g.session.RequestReport)
	if err == nil && !isShared {
		err = fmt.Errorf("%w: %s", store.ErrUnavailable, storeid.DescribeMismatch(url, g.config.AdvertiseAddress))
	}
	return err
}
