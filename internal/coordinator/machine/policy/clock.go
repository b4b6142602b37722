package policy

import (
	"cmp"
	"time"
)

// freezeThreshold is the gap between events from which the coordinator itself counts as having been frozen.
const freezeThreshold = 2 * time.Second

// Clock is the time of the event that the state machine is handling.
type Clock struct {
	now time.Time
	// listeningSince is when the machine was loaded or last frozen. Earlier silence is not a gateway's fault.
	listeningSince time.Time
}

// NewClock returns a clock that starts listening at now.
func NewClock(now time.Time) *Clock { return &Clock{now: now, listeningSince: now} }

// SetTime sets the time of the events that follow.
func (c *Clock) SetTime(now time.Time) {
	if now.Sub(c.now) > freezeThreshold {
		c.listeningSince = now
	}
	c.now = now
}

// Now returns the time of the current event.
func (c *Clock) Now() time.Time { return c.now }

// Since returns the time since start.
func (c *Clock) Since(start time.Time) time.Duration { return c.now.Sub(start) }

// HasElapsed reports whether the machine has been listening for duration since start.
func (c *Clock) HasElapsed(start time.Time, duration time.Duration) bool {
	return c.Since(start) >= duration && c.Since(c.listeningSince) >= duration
}

// HasListenedSince reports whether the machine has been neither loaded nor frozen after start.
func (c *Clock) HasListenedSince(start time.Time) bool { return !start.Before(c.listeningSince) }

// Clamp returns the value in [low, high] that is nearest to value. If low exceeds high, it returns high.
func Clamp[T cmp.Ordered](value, low, high T) T { return min(max(value, low), high) }
