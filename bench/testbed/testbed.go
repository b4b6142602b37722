// Package testbed runs benchmark jobs through the hopcopy binary on a local cluster, and checks each copy and bill.
package testbed

import (
	"context"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/hopcopy/hopcopy/bench/disk"
	"github.com/hopcopy/hopcopy/test/harness"
)

var (
	binaryPath = flag.String("binary", "", "hopcopy binary (default: build it)")
	seed       = flag.Uint64("seed", rand.Uint64(), "seed of the dataset and of all random choices")
	isVerbose  = flag.Bool("v", false, "print each job's events and progress, if the benchmark records them")
	keepsFiles = flag.Bool("keep", false, "keep the temporary directory")
)

// Testbed holds what the runs of one command share.
type Testbed struct {
	Binary string
	// Directory is temporary.
	Directory string
	Seed      uint64
	IsVerbose bool

	environment []string
}

// A Scenario is one benchmark. It returns an error for a wrong copy or bill, and only prints its timings.
type Scenario func(context.Context, *Testbed) error

// RunCommand parses the flags and runs the scenario that -scenario names.
func RunCommand(scenarios map[string]Scenario, defaultName string) {
	names := strings.Join(slices.Sorted(maps.Keys(scenarios)), ", ")
	name := flag.String("scenario", defaultName, "one of "+names)
	flag.Parse()
	if scenarios[*name] == nil {
		log.Fatalf("-scenario is %q, expected one of %s", *name, names)
	}
	RunScenario(scenarios[*name])
}

// RunScenario runs scenario on a new testbed, and exits the process if it fails. The flags must have been parsed.
func RunScenario(scenario Scenario) {
	bed := &Testbed{Binary: *binaryPath, Seed: *seed, IsVerbose: *isVerbose}
	if err := bed.runScenario(scenario); err != nil {
		log.Fatal(err)
	}
}

func (b *Testbed) runScenario(scenario Scenario) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if b.Directory, err = os.MkdirTemp("", "hopcopy-bench-"); err != nil {
		return err
	}
	if !*keepsFiles {
		defer disk.RemoveTree(b.Directory)
	}
	if b.Binary == "" {
		if b.Binary, err = harness.BuildBinary(b.Directory); err != nil {
			return err
		}
	}
	fmt.Println("seed", b.Seed)
	return scenario(ctx, b)
}

// SummarizeSeconds describes a non-empty list of durations.
func SummarizeSeconds(seconds []float64) string {
	sorted := slices.Sorted(slices.Values(seconds))
	count := len(seconds)
	return fmt.Sprintf("median %.2f s, worst %.2f s of %d: %.2f",
		(sorted[(count-1)/2]+sorted[count/2])/2, sorted[count-1], count, seconds)
}
