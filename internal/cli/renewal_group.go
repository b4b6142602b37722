package cli

import (
	"context"
	"sync"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
)

// A renewalGroup makes the rate of requests for one location's credential independent of the number of jobs.
// Each job has its own connection, and any of them renews the credential for all.
type renewalGroup struct {
	mutex sync.Mutex
	// members holds the delegators that are running.
	members     map[*delegator]struct{}
	renewalTime time.Time
}

// runRenewals keeps member in the group until ctx ends.
func (g *renewalGroup) runRenewals(ctx context.Context, member *delegator) {
	g.mutex.Lock()
	if g.members == nil {
		g.members = map[*delegator]struct{}{}
	}
	g.members[member] = struct{}{}
	g.mutex.Unlock()
	for concurrent.Sleep(ctx, delegationInterval) == nil {
		// The job pauses with the cause once its credentials expire.
		if others, isDue := g.beginRenewal(member); isDue && member.sendCredential(ctx, others) != nil {
			g.mutex.Lock()
			g.renewalTime = time.Time{} // The connection of another member may work.
			g.mutex.Unlock()
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.members, member)
}

// beginRenewal returns the location index of each job but that of sender, unless another renewal has just begun.
func (g *renewalGroup) beginRenewal(sender *delegator) (otherIndexes map[string]uint32, isDue bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if time.Since(g.renewalTime) < delegationInterval/2 {
		return nil, false
	}
	g.renewalTime, otherIndexes = time.Now(), map[string]uint32{}
	for member := range g.members {
		if member != sender {
			otherIndexes[member.jobID] = member.locationIndex
		}
	}
	return otherIndexes, true
}
