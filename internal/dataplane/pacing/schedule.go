package pacing

import "time"

// burstDuration is the lateness that a sender may make up.
const burstDuration = 25 * time.Millisecond

// A Schedule holds the time of a sender's next write.
type Schedule struct{ nextSendTime time.Time }

// ComputeDelay returns the time until the next write may start.
func (s *Schedule) ComputeDelay(now time.Time) time.Duration { return max(s.nextSendTime.Sub(now), 0) }

// PostponeWrites delays the next write by duration.
func (s *Schedule) PostponeWrites(duration time.Duration, now time.Time) {
	if earliest := now.Add(-burstDuration); s.nextSendTime.Before(earliest) {
		s.nextSendTime = earliest
	}
	s.nextSendTime = s.nextSendTime.Add(duration)
}
