package destination

// A destination that is emptied or replaced during a pass loses its owner record, and the next write claims it again.
// The rest of the pass still publishes objects, but cannot rely on those before.

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// wasClaimed reports whether the job is known to have held the claim in the current pass.
func (p *writerProvider) wasClaimed() bool {
	topology := p.getTopology()
	return p.heldPass.Load() == topology.GetPass() && topology.GetPass() > 0 ||
		topology.GetClaimedDestinationMask()&(1<<p.config.Index) != 0
}

// hasLostClaim is valid while a writer is in use, because that writer has been opened after any loss.
func (p *writerProvider) hasLostClaim() bool {
	lostPass := p.lostPass.Load()
	return lostPass > 0 && lostPass == p.getTopology().GetPass()
}

func describeClaimLoss(consequence string) error {
	return outcome.WithClass(outcome.StateLost,
		fmt.Errorf("%s was deleted, as when the destination is emptied or replaced, %s", receipt.OwnerPath, consequence))
}

// checkSentinelAfterLoss leaves a sentinel to the next pass. It requires that a writer is in use.
func (d *Destination) checkSentinelAfterLoss(key string) error {
	if d.writers.hasLostClaim() && (strings.HasSuffix(key, "/"+receipt.MarkerPath) ||
		d.policy.MatchesSentinel != nil && d.policy.MatchesSentinel(key)) {
		return describeClaimLoss(fmt.Sprintf("so the directory of sentinel %q may be incomplete", key))
	}
	return nil
}

// checkObjectsAfterLoss keeps an object that was published before the loss from counting as consumed.
// It requires that a writer is in use.
func (d *Destination) checkObjectsAfterLoss(ctx context.Context, target store.Store, keys []string) error {
	if !d.policy.DeliversOnce || !d.writers.hasLostClaim() {
		return nil
	}
	return pipeline.VisitIndexes(ctx, len(keys), lookupConcurrency, func(ctx context.Context, i int) error {
		_, err := target.Stat(ctx, keys[i])
		if errors.Is(err, store.ErrNotFound) {
			return describeClaimLoss(fmt.Sprintf("and %q is missing", keys[i]))
		}
		return err
	})
}
