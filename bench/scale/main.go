//go:build linux

// Command scale runs the largest jobs that hopcopy is built for through the real binary, and checks the copies.
// journal/measurements-c4617ce.md describes the scenarios.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"log"
	"maps"
	"slices"

	"github.com/hopcopy/hopcopy/bench/testbed"
)

var (
	objectCount = flag.Int("objects", 0, "object count (default: the scenario's)")
	sizeText    = flag.String("size", "",
		"object size; for fleet, the size of the smallest job (default: the scenario's)")
	vmGbps           = flag.Float64("vm-gbps", 0, "egress limit of a source or destination VM (default: the scenario's)")
	vmCount          = flag.Int("vms", 0, "VM limit of each region (default: the scenario's)")
	destinationCount = flag.Int("destinations", 2, "destination count, 1 or 2")
)

// A scenario is a benchmark and its flag defaults.
type scenario struct {
	run         func(*benchmark) error
	objectCount int
	size        string
	vmGbps      float64
	vmCount     int
}

var scenarios = map[string]scenario{
	"objects":   {runObjects, 90_000_000, "128B", 2, 4},
	"restart":   {runRestart, 90_000_000, "128B", 2, 4},
	"skipped":   {runSkipped, 1_000_000, "128B", 0.5, 2},
	"list":      {runList, 36_000_000, "", 10, 8},
	"check":     {runCheck, 24_000_000, "128B", 2, 8},
	"verify":    {runVerify, 4_000_000, "128B", 2, 8},
	"report":    {runReport, 8_000_000, "128B", 2, 4},
	"denied":    {runDenied, 1_000_000, "128B", 0.5, 2},
	"large":     {runLargeObject, 1, "1TB", 4, 2},
	"files":     {runFiles, 3_000_000, "1KB", 2, 1},
	"directory": {runFlatDirectory, 2_000_000, "0B", 0.5, 1},
	"fleet":     {runFleet, 0, "30MB", 0.001, 8},
}

func main() {
	flag.Parse()
	selected, exists := scenarios[flag.Arg(0)]
	if !exists || flag.NArg() != 1 || *destinationCount < 1 || *destinationCount > 2 {
		log.Fatalf("usage: scale [FLAGS] SCENARIO, with -destinations 1 or 2 and SCENARIO one of %v",
			slices.Sorted(maps.Keys(scenarios)))
	}
	*objectCount = cmp.Or(*objectCount, selected.objectCount)
	*sizeText = cmp.Or(*sizeText, selected.size)
	*vmGbps = cmp.Or(*vmGbps, selected.vmGbps)
	*vmCount = cmp.Or(*vmCount, selected.vmCount)
	testbed.RunScenario(func(ctx context.Context, bed *testbed.Testbed) error {
		b := newBenchmark(ctx, bed)
		err := selected.run(b)
		b.printUsage()
		return errors.Join(err, b.cli.StopCluster())
	})
}
