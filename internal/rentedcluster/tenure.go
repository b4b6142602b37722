package rentedcluster

import "time"

const (
	// maxPauseLead lets the jobs drain and all VMs be deleted before a VM ends.
	maxPauseLead = 10 * time.Minute
	// maxHandoverLead leaves a boot's time before the pause, to rent a standby that ends later.
	maxHandoverLead = 15 * time.Minute
	// maxExpiryLead is shorter, because the providers' tools issue new credentials only 5 minutes before the old expire.
	maxExpiryLead = 4 * time.Minute
)

// A tenure is the prepaid time of a coordinator's VM.
type tenure struct {
	Lifetime        time.Duration
	TerminationTime time.Time
}

func startTenure(lifetime time.Duration) tenure { return tenure{lifetime, time.Now().Add(lifetime)} }

// computeHandoverTime returns when the VM hands over if it leads, and is replaced if it is the standby.
func (t tenure) computeHandoverTime() time.Time {
	return t.TerminationTime.Add(-computeHandoverLead(t.Lifetime))
}

func computeHandoverLead(lifetime time.Duration) time.Duration {
	return min(maxHandoverLead, lifetime*2/5)
}

// computePauseTime returns when the jobs pause unless another VM outlasts this one.
func (t tenure) computePauseTime() time.Time {
	return t.TerminationTime.Add(-min(maxPauseLead, t.Lifetime/3))
}

// isOutlastedBy reports whether a VM with terminationTime ends so much later that a change to it is useful.
func (t tenure) isOutlastedBy(terminationTime time.Time) bool {
	return terminationTime.Sub(t.TerminationTime) >= min(maxHandoverLead-maxPauseLead, t.Lifetime/10)
}

// A standbyStep is what a coordinator does with its standby.
type standbyStep int

const (
	keepStandby standbyStep = iota
	handOverToStandby
	replaceStandby
)

// chooseStandbyStep returns the step at now. A replacement of standby would last for nextLifetime.
func chooseStandbyStep(now time.Time, own, standby tenure, nextLifetime time.Duration) standbyStep {
	isOwnEnding := !now.Before(own.computeHandoverTime())
	switch {
	case isOwnEnding && own.isOutlastedBy(standby.TerminationTime):
		return handOverToStandby
	case (isOwnEnding || !now.Before(standby.computeHandoverTime())) && standby.isOutlastedBy(now.Add(nextLifetime)):
		return replaceStandby
	default:
		return keepStandby
	}
}
