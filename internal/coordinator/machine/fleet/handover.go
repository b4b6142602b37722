package fleet

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/provision"
)

// A VM is offered for offerDuration, which outlasts the final check of a small job, during which its source VM is idle.
// A job that accepts it has the rest of provision.IdleVMTimeout to start a gateway on it.
const offerDuration = provision.IdleVMTimeout / 3

// An offer delays the stop of a VM whose gateway has stopped in order, so that another job can take it over.
// It is not stored: a new leader stops the VM, unless a booting gateway has its name.
type offer struct {
	end time.Time
	// isAccepted is set once another job has a gateway for the VM.
	isAccepted bool
}

// OfferVM offers the VM of a gateway that has just sent its final report, unless its lease is about to end.
func (g *Gateway) OfferVM() {
	end := g.fleet.clock.Now().Add(offerDuration)
	if g.state == Releasing && g.Account.LeaseDeadline().After(end) {
		g.vm.offer = &offer{end: end}
	}
}

// IsKeptForAnotherJob reports whether the gateway's VM is offered, or about to be taken over.
func (g *Gateway) IsKeptForAnotherJob() bool { return g.vm.offer != nil }

// IsOffered reports whether another job may take over the gateway's VM.
func (g *Gateway) IsOffered() bool { return g.vm.offer != nil && !g.vm.offer.isAccepted }

// AcceptOffer reserves the offered VM of previous for g.
func (g *Gateway) AcceptOffer(previous *Gateway) {
	previous.vm.offer.isAccepted = true
	previous.vm.offer.end = previous.vm.offer.end.Add(provision.IdleVMTimeout - offerDuration)
	g.vm.previousGatewayID = previous.ID
}

// GetPreviousGatewayID returns the gateway whose VM g takes over, or "". It is not stored.
func (g *Gateway) GetPreviousGatewayID() string { return g.vm.previousGatewayID }

// WithdrawOffer lets the gateway's VM be stopped.
func (g *Gateway) WithdrawOffer() {
	if g.vm.offer != nil {
		g.vm.offer = nil
		g.stateTime = g.fleet.clock.Now()
	}
}
