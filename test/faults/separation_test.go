//go:build linux

package faults

import (
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"
)

var separationSeedList = flag.String("separation-seeds", "11-12",
	"seeds of the schedules that cut off a destination; even ones have sentinels and --delete")

func TestSeparationKeepsThePromises(t *testing.T) {
	runSchedules(t, *separationSeedList, func(s *schedule) {
		s.DestinationRegions = []string{westRegion, eastRegion}
		s.CapFactor += 3
		s.IsUpdate = s.Seed%2 == 0
		isolation := fault{Kind: "isolate-destination", Phase: phasePeak, Duration: 40 * time.Second}
		if s.Seed%5 == 0 {
			isolation.Phase = phaseListing
		}
		s.Faults = append(s.Faults, isolation)
		sortFaults(s.Faults)
	})
}

// isolateDestination cuts off the second destination, at most until the first has its marker.
func (f *activeFault) isolateDestination() {
	region := f.schedule.DestinationRegions[1]
	deadline := time.Now().Add(f.Duration)
	f.markStart("%s", region)
	f.changeLinks([][2]string{{region, "*"}, {"*", region}}, func() {
		waitUntil(f.Ctx, func() bool {
			_, err := os.Stat(filepath.Join(f.scanners[0].root, metadataDirectory, "complete.json"))
			if err == nil {
				f.logEvent("the first destination is complete")
			}
			return err == nil || time.Now().After(deadline)
		})
	}, "--cut")
}
