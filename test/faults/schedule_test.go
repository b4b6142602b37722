//go:build linux

package faults

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
)

// phase is the part of a job's life that the observer infers from an API reply.
type phase int

const (
	phaseListing phase = iota
	phaseRamp
	phasePeak
	phaseTail
	phaseFinishing
	phaseInactive
)

// The peak lasts while the delivered fraction of the bytes is in this range.
const peakStartFraction, peakEndFraction = 0.15, 0.85

func (p phase) String() string {
	return [...]string{"listing", "ramp", "peak", "tail", "finishing", "inactive"}[p]
}

// schedule is everything that a seed determines. The interleaving of the processes is not part of it.
type schedule struct {
	Seed               uint64
	CoordinatorCount   int
	DestinationRegions []string
	Dataset            dataset.Spec
	// PreviousFraction is the fraction of the keys of which a destination starts with another version.
	PreviousFraction float64
	// HasOwnPreviousVersions makes an earlier job deliver those versions, so that the default policy replaces them.
	// Otherwise another program writes them, and the job has --existing replace.
	HasOwnPreviousVersions bool
	Strategy               string
	// CapFactor is the cap divided by the lowest cap that "hopcopy plan" accepts.
	CapFactor float64
	Faults    []fault
	// MaxBootTime, if positive, gives each region a boot time between a quarter of it and all of it.
	MaxBootTime time.Duration
	// IsUpdate makes the job follow an earlier delivery, with sentinels and --delete.
	IsUpdate bool
	// HasDuplicates gives large files a second key. With IsUpdate, the removed files have the content of every other one.
	HasDuplicates bool
}

// fault is injected Delay after the job has reached both Phase and DeliveredFraction.
type fault struct {
	Kind              string
	Phase             phase
	DeliveredFraction float64
	Delay, Duration   time.Duration
	// Seed selects the fault's targets.
	Seed uint64
}

func (s schedule) computeTimeout() time.Duration { return hangTimeout + maxBootCount*s.MaxBootTime }

func (s schedule) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d coordinators, %s to %v, %d objects, %v, cap factor %.2f",
		s.CoordinatorCount, s.Strategy, s.DestinationRegions, s.Dataset.ObjectCount, s.Dataset.TotalBytes, s.CapFactor)
	for _, f := range s.Faults {
		fmt.Fprintf(&text, "; %s in %v for %v", f.Kind, f.Phase, f.Duration)
	}
	return text.String()
}

func chooseElement[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func drawUniform(random *rand.Rand, low, high float64) float64 {
	return low + (high-low)*random.Float64()
}

func drawDuration(random *rand.Rand, lowSeconds, highSeconds float64) time.Duration {
	return time.Duration(1000*drawUniform(random, lowSeconds, highSeconds)) * time.Millisecond
}

func generateSchedule(seed uint64) schedule {
	random := rand.New(rand.NewPCG(seed, 1))
	s := schedule{
		Seed:             seed,
		CoordinatorCount: chooseElement(random, 1, 3),
		DestinationRegions: chooseElement(random,
			[]string{westRegion, eastRegion}, []string{westRegion, eastRegion}, []string{eastRegion, westRegion},
			[]string{eastRegion},
			[]string{westRegion, eastRegion, northRegion}, []string{westRegion, westRegion}, []string{sourceRegion, eastRegion}),
		Dataset: dataset.Spec{
			Seed:        seed,
			TotalBytes:  units.Bytes(drawUniform(random, 12e6, 45e6)),
			ObjectCount: chooseElement(random, 1, 5, 60, 300, 1000, 3000),
			Content:     chooseElement(random, dataset.ContentBinary, dataset.ContentBinary, dataset.ContentMixed),
		},
		PreviousFraction: chooseElement(random, 0, 0, 0.3),
		Strategy:         chooseElement(random, "multicast", "multicast", "multicast", "unicast", "direct"),
		CapFactor: chooseElement(random, drawUniform(random, 1.01, 1.1), drawUniform(random, 1.1, 1.5),
			drawUniform(random, 2, 5)),
	}
	kinds := listFaultKinds(s.CoordinatorCount)
	for range 2 + random.IntN(5) {
		s.Faults = append(s.Faults, generateFault(random, chooseElement(random, kinds...)))
	}
	sortFaults(s.Faults)
	return s
}

func sortFaults(faults []fault) {
	slices.SortStableFunc(faults, func(a, b fault) int {
		return cmp.Or(cmp.Compare(a.Phase, b.Phase), cmp.Compare(a.DeliveredFraction, b.DeliveredFraction))
	})
}

func generateFault(random *rand.Rand, kind string) fault {
	f := fault{Kind: kind, Seed: random.Uint64()}
	f.Phase = chooseElement(random, phaseListing, phaseRamp, phasePeak, phasePeak, phaseTail, phaseFinishing)
	// The longest durations exceed the default lease of 8 s.
	f.Duration = chooseElement(random, drawDuration(random, 0, 1), drawDuration(random, 1, 3), drawDuration(random, 3, 7),
		drawDuration(random, 11, 15))
	switch f.Phase {
	case phaseListing, phaseRamp:
		f.Delay = drawDuration(random, 0, 0.4)
	case phasePeak:
		f.DeliveredFraction = drawUniform(random, peakStartFraction, peakEndFraction-0.1)
	}
	return f
}
