package destination

import (
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/gateway/reuse"
	"github.com/hopcopy/hopcopy/internal/store"
)

// supplierRetryDelay is how long a supplier that is down is not read, because each read would wait for its retries.
const supplierRetryDelay = time.Minute

// A supplierTable opens the suppliers of one destination. It is safe for concurrent use.
type supplierTable struct {
	config *Config
	// failureTimes maps a destination index to the time.Time at which it was last found down.
	failureTimes sync.Map
}

// openSupplier returns reuse.ErrOriginUnusable for a store that fails, which must not count as a failure of this one.
func (t *supplierTable) openSupplier(index int) (store.Store, error) {
	if !t.config.Assignment.GetSpec().CanSupply(index, t.config.Index) {
		return nil, reuse.ErrOriginUnusable // The user has withdrawn the permission since the listing.
	}
	if failureTime, hasFailed := t.failureTimes.Load(index); hasFailed &&
		time.Since(failureTime.(time.Time)) < supplierRetryDelay {
		return nil, reuse.ErrOriginUnusable
	}
	supplier, err := t.config.GetSupplierStore(index)
	if err != nil && outcome.ClassifyError(err) != outcome.Interrupted {
		t.recordFailure(index)
		return nil, reuse.ErrOriginUnusable
	}
	return supplier, err
}

func (t *supplierTable) recordFailure(index int) { t.failureTimes.Store(index, time.Now()) }
