package rentedcluster

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/funding"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/rentedcluster/mirror"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A host is the process on the VM of a coordinator or a standby. It implements coordinator.Host.
type host struct {
	content   launchConfig
	authority *pki.Authority
	binary    *cloud.Binary
	// driver and region are those of this VM.
	driver cloud.Driver
	region string
	logger *slog.Logger

	credentials credentialHolder
	delegations coordinator.DelegationTable
	// isStopping is as in sharedMemory.
	isStopping atomic.Bool

	// The remaining fields are set before the first term.
	takeover   funding.Takeover
	primary    *mirror.Primary
	keeper     *standbyKeeper
	supervisor *supervisor
}

func (h *host) BeginTerm(ctx context.Context, term replicated.Term) (replicated.Term, error) {
	return h.primary.BeginTerm(ctx, term)
}

func (h *host) GetDelegations() *coordinator.DelegationTable { return &h.delegations }

func (h *host) GetStandby() *wire.Peer { return h.keeper.getStatus().peer }

func (h *host) GetRental() funding.CoordinatorRental {
	content := &h.content
	return funding.CoordinatorRental{
		Name: content.Name, Cost: content.PrepaidCost, StartTime: content.RentalStartTime, PauseTime: h.computePauseTime(),
		EndTime: content.TerminationTime.Add(cloud.DefaultShutdownTime), ComputeNextCost: content.Settings.computeNextCost,
		ExternalSpend: content.ExternalSpend, ExternalEndedJobIDs: content.ExternalEndedJobIDs,
		WorkStoreURLs: content.Settings.ListWorkStoreURLs(), PendingEvents: content.PendingEvents, PayerID: content.PayerID,
		CancelCost: content.Settings.computeCancelCost(),
		WaitPrice:  content.Settings.computeWaitPrice(), Standby: h.keeper.getStatus().charge, Takeover: h.takeover,
	}
}

// getLastTenure returns that of this VM, or that of a standby which outlasts it.
func (h *host) getLastTenure() tenure {
	if standby := h.keeper.getStatus().standby; standby != nil && h.content.isOutlastedBy(standby.TerminationTime) {
		return *standby
	}
	return h.content.tenure
}

func (h *host) computePauseTime() time.Time {
	return h.credentials.limitPauseTime(h.getLastTenure().computePauseTime())
}

// computeDeadline returns the time until which this process can delete VMs.
func (h *host) computeDeadline() time.Time {
	return h.credentials.getCredentials().limitByExpiry(h.content.TerminationTime)
}

// isOverdue reports whether the jobs have used half of the time between their pause and the deadline. A coordinator
// that waits for a handover never is: the provider terminates its VM, and its standby takes over.
func (h *host) isOverdue() bool {
	pauseTime := h.computePauseTime()
	deadline := h.credentials.getCredentials().limitByExpiry(h.getLastTenure().TerminationTime)
	return time.Since(pauseTime) >= deadline.Sub(pauseTime)/2
}

// deleteOtherVMs deletes the VM with name and any other of the rental. It fails only when ctx ends.
func (h *host) deleteOtherVMs(ctx context.Context, name string) error {
	return cloud.PollUntil(ctx, func() (bool, error) {
		if ctx.Err() != nil {
			return false, ctx.Err()
		}
		err := deleteRentalVMs(ctx, h.driver, h.region, parseRentalName(h.content.Name), h.content.Name, name)
		if err != nil {
			h.logger.Warn("deleting a coordinator failed", "name", name, "error", err)
		}
		return err == nil, nil
	})
}
