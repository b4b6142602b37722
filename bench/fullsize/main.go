// Command fullsize runs the 100 TB job in virtual time, with the real state machine and planner, and compares it
// with the ideal. See test/simulation/README.md.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/localcloud/scenario"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/solver"
	"github.com/hopcopy/hopcopy/test/harness"
	"github.com/hopcopy/hopcopy/test/simulation"
)

// The values of --cap.
const (
	bindingCap = "binding"
	looseCap   = "loose"
	floorOnly  = "floor"
)

var (
	scenarioPath     = flag.String("scenario", "", "scenario file to run instead of generated ones")
	profileDirectory = flag.String("profile", "", "profile directory (default: the built-in profile)")
	seedsText        = flag.String("seeds", "1", "seeds of the generated scenarios, such as 1-20 or 3,7")
	capKind          = flag.String("cap", bindingCap,
		"binding, loose, or floor for 90% of the ideal's rate and no cap")
	sizeGB           = flag.Float64("size-gb", 100_000, "size of a generated job")
	destinationCount = flag.Int("destinations", 2, "number of destinations of a generated job")
	subsetCount      = flag.Int("subsets", 0, "divide the data among this many sets of destinations")
	maxVMs           = flag.Int("max-vms", 0, "quota of every region (default: the profile's)")
	keysPerGB        = flag.Float64("keys-per-gb", scenario.KeysPerGB, "objects per GB")
	hasLargeFaults   = flag.Bool("large-faults", false,
		"cut off a destination and a relay region, kill a quarter of the VMs at once, and the leader three times")
	hasExactListings = flag.Bool("exact-listings", false, "make the provider's listings neither stale nor empty")
	hasStoreLimits   = flag.Bool("store-limits", false,
		"apply the providers' request rates, key ranges and listing time")
	hasFinalCheck      = flag.Bool("final-check", false, "add only the final check of --store-limits")
	azureIngress       = flag.Float64("azure-gbps", 120, "ingress of an Azure storage account under --store-limits")
	listingConcurrency = flag.Int("list-requests", 75, "concurrent listing requests under --store-limits")
	outage             = flag.Duration("outage", 0, "cut off the last destination at 20%, at most until the first is done")
	downTarget         = flag.String("down", "", fmt.Sprintf("take one of %v down", simulation.OutageTargets))
	downPhase          = flag.String("down-in", "copy", fmt.Sprintf("phase of --down: one of %v", simulation.OutagePhases))
	downDuration       = flag.Duration("down-for", time.Hour, "duration of --down, which the ideal does not have")
	slowStoreShare     = flag.Float64("slow-store", 0,
		"limit the last destination's store to this part of the ideal's rate")
	placement = flag.String(
		"in-place",
		"",
		"adopt or check: the copies exist, and the ideal is still that of copying",
	)
	hasTrueProfile   = flag.Bool("true-profile", false, "keep the fault-free rate of each link at the profile's")
	printsJSON       = flag.Bool("json", false, "print one JSON document")
	printsTimeline   = flag.Bool("timeline", false, "print the faults, events, plans and rate of one run to stderr")
	timelineInterval = flag.Duration("timeline-interval", time.Minute, "time between the timeline's rate samples")
	parallelism      = flag.Int("parallel", runtime.GOMAXPROCS(0), "number of concurrent runs")
	stopTime         = flag.Duration("stop-after", 0, "end each run at this virtual time, as for a CPU profile")
	step             = flag.Duration("step", 100*time.Millisecond,
		"resolution of virtual time. A longer one is faster, and delays control")
	copyStep       = flag.Duration("copy-step", 0, "replaces --step from admission until the last 15 minutes")
	cpuProfilePath = flag.String("cpu-profile", "", "file to write a CPU profile to")
)

func main() {
	flag.Parse()
	// The live heap is small, so the default setting would spend a third of the time on collections.
	debug.SetGCPercent(400)
	if err := runCommand(); err != nil {
		fmt.Fprintln(os.Stderr, "fullsize:", err)
		os.Exit(1)
	}
}

func runCommand() error {
	seeds, err := harness.ParseSeeds(*seedsText)
	switch {
	case err != nil:
		return err
	case !slices.Contains([]string{bindingCap, looseCap, floorOnly}, *capKind):
		return fmt.Errorf("--cap is %q, expected %s, %s or %s", *capKind, bindingCap, looseCap, floorOnly)
	case !slices.Contains([]simulation.Placement{simulation.Absent, simulation.Unrecorded, simulation.Unchecked},
		simulation.Placement(*placement)):
		return fmt.Errorf("--in-place is %q, expected %s or %s", *placement, simulation.Unrecorded, simulation.Unchecked)
	case len(seeds) > 1 && (*printsTimeline || *scenarioPath != ""):
		return fmt.Errorf("--seeds names %d runs, but --scenario and --timeline apply to one", len(seeds))
	case *destinationCount < 1 || *destinationCount > solver.MaxDestinations:
		return fmt.Errorf("--destinations is %d, expected 1 to %d", *destinationCount, solver.MaxDestinations)
	case *step <= 0 || *step > simulation.MaxScenarioStep:
		return fmt.Errorf("--step is %v, expected a positive duration of at most %v", *step, simulation.MaxScenarioStep)
	case *copyStep < 0 || *copyStep > simulation.MaxScenarioStep:
		return fmt.Errorf("--copy-step is %v, expected at most %v", *copyStep, simulation.MaxScenarioStep)
	case *parallelism < 1 || !(*sizeGB > 0):
		return fmt.Errorf("--parallel is %d and --size-gb is %v, expected positive values", *parallelism, *sizeGB)
	}
	if err := new(buildLongOutage()).Validate(); err != nil {
		return err
	}
	network, err := profile.LoadOrBuiltin(*profileDirectory)
	if err != nil {
		return err
	}
	if *cpuProfilePath != "" {
		file, err := os.Create(*cpuProfilePath)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	return printReports(runTrials(network, seeds))
}

func runTrials(network *profile.Profile, seeds []uint64) []*report {
	reports := make([]*report, len(seeds))
	var group errgroup.Group
	group.SetLimit(*parallelism)
	for index, seed := range seeds {
		group.Go(func() error {
			reports[index] = runTrial(network, seed)
			return nil
		})
	}
	_ = group.Wait() // Each report holds its own error.
	return reports
}

// printReports returns the errors of the runs.
func printReports(reports []*report) error {
	var failures []error
	for _, r := range reports {
		if r.Error != "" {
			failures = append(failures, fmt.Errorf("seed %d: %s", r.Seed, r.Error))
		}
	}
	var document any = summarizeReports(reports)
	if len(reports) == 1 {
		document = reports[0]
	}
	if *printsJSON {
		failures = append(failures, json.NewEncoder(os.Stdout).Encode(document))
	} else {
		failures = append(failures, printTable(summarizeReports(reports)))
	}
	return errors.Join(failures...)
}
