package wire

import "time"

// MaxAutonomy is the time after its last directive from which a gateway starts no store request until the next one.
const MaxAutonomy = time.Minute

// NewAutonomy returns the work for duration without a leader, in a job that ends in remainingTime, or nil.
// A gateway returns what it cannot send by then, so that all finish together.
func NewAutonomy(duration, remainingTime time.Duration) *Autonomy {
	const (
		// A change of the rate by less than tolerance returns no segment, and near the end by less than 1-requestedShare.
		tolerance      = 1.5
		requestedShare = 0.9
		// usualBacklog is what a gateway holds anyway.
		usualBacklog = 2 * time.Second
	)
	remainingSeconds := (remainingTime - usualBacklog).Seconds()
	if duration <= 0 || remainingSeconds <= 0 {
		return nil
	}
	return &Autonomy{
		RequestedSeconds: uint32(min(duration.Seconds(), requestedShare*remainingSeconds)),
		RetainedSeconds:  uint32(min(tolerance*duration.Seconds(), remainingSeconds)),
	}
}
