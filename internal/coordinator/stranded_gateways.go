package coordinator

import (
	"maps"
	"sync"
	"time"
)

// strandedDuration is how long a gateway asks for a leader before it counts as unable to reach the present one.
const strandedDuration = 3 * leadershipWaitTimeout

// leaderSearches records the gateways that ask this coordinator for a leader.
type leaderSearches struct {
	mutex   sync.Mutex
	periods map[string]searchPeriod
}

type searchPeriod struct{ start, lastCall time.Time }

func (s *leaderSearches) recordCall(gatewayID string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropEndedSearches()
	period, isKnown := s.periods[gatewayID]
	if period.lastCall = time.Now(); !isKnown {
		period.start = period.lastCall
	}
	s.periods[gatewayID] = period
}

func (s *leaderSearches) dropEndedSearches() {
	maps.DeleteFunc(s.periods, func(_ string, period searchPeriod) bool {
		return time.Since(period.lastCall) > 2*leadershipWaitTimeout
	})
}

// HasStrandedGateway reports whether a source or destination gateway reaches this coordinator, but finds no leader.
func (c *Coordinator) HasStrandedGateway() bool {
	s := &c.searches
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropEndedSearches()
	for _, period := range s.periods {
		if period.lastCall.Sub(period.start) >= strandedDuration {
			return true
		}
	}
	return false
}

// HasAttachedGateway reports whether a source or destination gateway has reported within strandedDuration.
func (c *Coordinator) HasAttachedGateway() bool {
	lastReport := c.lastEndpointReport.Load()
	return lastReport != nil && time.Since(*lastReport) < strandedDuration
}
