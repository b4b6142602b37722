package destination

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/hopcopy/hopcopy/internal/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// emptinessTimeout is the time after which the source has its inventory page anyway.
const emptinessTimeout = time.Second

// IsEmpty reports whether the destination is known to have no object, no receipt and no other job's owner record.
// After an error it returns false, and the source's inventory call reports the cause.
func (d *Destination) IsEmpty(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, emptinessTimeout)
	defer cancel()
	target, err := d.config.GetStore()
	return err == nil && isExhausted(target.List(ctx, "")) && isExhausted(receipt.Iterate(ctx, target, "")) &&
		receipt.CheckOwner(ctx, target, d.config.JobID, d.config.Assignment.GetFinishedJobIds()) == nil && ctx.Err() == nil
}

// isExhausted reports whether sequence yields neither an element nor an error, apart from that of a missing root.
func isExhausted[T any](sequence iter.Seq2[T, error]) bool {
	next, stop := iter.Pull2(sequence)
	defer stop()
	_, err, hasElement := next()
	if errors.Is(err, store.ErrNotFound) {
		_, err, hasElement = next()
	}
	return err == nil && !hasElement
}
