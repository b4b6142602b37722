package overlay

import (
	"time"

	"github.com/hopcopy/hopcopy/internal/dataplane/transport"
)

// WaitTimes is the cumulative time for which each resource kept a node from moving more chunks. No time counts twice.
type WaitTimes struct {
	Link, Credit, Store, CPU, Money, InFlight time.Duration
}

// addTick attributes the time since the previous tick. A cause takes precedence over those that it also produces.
func (w *WaitTimes) addTick(
	elapsed time.Duration, stats transport.Stats, lacksMoney, waitsForStore, isAtInFlightLimit bool,
) {
	// The ticker drops the ticks in which the process did not run.
	w.CPU += max(elapsed.Round(maintenanceInterval)-maintenanceInterval, 0)
	var networkCount, creditCount int
	var hasStalledLink bool
	for _, link := range stats.Links {
		hasStalledLink = hasStalledLink || link.Health == transport.Stalled
		if link.WaitsForNetwork {
			networkCount++
		} else if link.WaitsForCredit {
			creditCount++
		}
	}
	switch {
	case lacksMoney:
		w.Money += maintenanceInterval
	case stats.CPUSaturated && !hasStalledLink:
		w.CPU += maintenanceInterval
	case waitsForStore:
		w.Store += maintenanceInterval
	case creditCount > 0 && creditCount >= networkCount:
		w.Credit += maintenanceInterval
	case networkCount > 0:
		w.Link += maintenanceInterval
	case isAtInFlightLimit:
		w.InFlight += maintenanceInterval
	}
}
