package separation

import (
	"cmp"
	"fmt"
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/replan"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// separator holds a Tracker's proposal until the job's cap is known to pay for it.
// The zero value starts a phase of a job.
type separator struct {
	Tracker
	lastWindow time.Time
	// priceRequest prices proposal, and suspends further proposals until it is answered.
	// refusal says why the last one was not applied, at refusalTime.
	priceRequest *replan.Request
	proposal     Proposal
	refusal      string
	refusalTime  time.Time
	// proposalTime is since when each proposal has had a Cause. dueTime is zero unless the last one was postponed.
	proposalTime, dueTime time.Time
	// retainedVMs is the fleet before an outage. It is kept until retentionEnd, so that a short one costs no boot.
	retainedVMs  map[string]int
	retentionEnd time.Time
	// slowStoreMask holds the destinations whose store has limited the job.
	slowStoreMask uint32
}

// isProposalDue reports whether the estimator's window that ended at window needs a call of updateProposal.
func (s *separator) isProposalDue(window time.Time) bool {
	return s.priceRequest == nil && !s.lastWindow.Equal(window)
}

// updateProposal replaces the proposal, and returns it. One without a Cause needs no price.
func (s *separator) updateProposal(window time.Time, o *Observation, current *wire.Separation) Proposal {
	s.lastWindow = window
	for index, destination := range o.Destinations {
		if destination.HasSlowStore {
			s.slowStoreMask |= 1 << index
		}
	}
	s.proposal = s.Propose(o, current)
	if s.proposal.Cause == "" {
		s.refusal = ""
		s.proposalTime, s.dueTime = time.Time{}, time.Time{}
	} else if s.proposalTime.IsZero() {
		s.proposalTime = o.Now
	}
	return s.proposal
}

// wasRefusedAfter reports whether the refusal in force is newer than start.
func (s *separator) wasRefusedAfter(start time.Time) bool {
	return s.refusal != "" && s.refusalTime.After(start)
}

// acceptProposal records that the cap pays for the proposal.
func (s *separator) acceptProposal() {
	s.priceRequest = nil
	s.refusal = ""
}

// refuseProposal records that the proposal, which separates destinationName, cannot be applied without remedy.
func (s *separator) refuseProposal(destinationName, remedy string, now time.Time) {
	s.priceRequest = nil
	s.refusal = fmt.Sprintf("all destinations wait for %s (%s); %s", destinationName, s.proposal.Cause, remedy)
	s.refusalTime = now
}

// findPauseReason returns "" unless a destination of servedMask has a failure that needs an operator.
func (s *separator) findPauseReason(servedMask uint32) string {
	if cause := s.FindPermanentFailure(servedMask); cause != "" {
		return cmp.Or(s.refusal, cause)
	}
	return ""
}

// retainVMs makes raiseTargets keep vmCounts until end.
func (s *separator) retainVMs(vmCounts map[string]int, end time.Time) {
	s.retainedVMs = vmCounts
	s.retentionEnd = end
}

// raiseTargets raises targets to the retained VMs that are still rented.
func (s *separator) raiseTargets(targets map[string]int, now time.Time, countRented func(region string) int) {
	if now.Before(s.retentionEnd) {
		fleet.RaiseTargets(targets, s.retainedVMs, countRented)
	}
}
