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

	"github.com/hopcopy/hopcopy/test/driver"
)

// Testbed holds what the runs of one command share.
type Testbed struct {
	Binary string
	// Directory is temporary.
	Directory string
	Seed      uint64
}

// A Scenario is one benchmark. It returns an error for a wrong copy or bill, and only prints its timings.
type Scenario func(context.Context, *Testbed) error

// RunCommand parses the flags and runs the scenario that -scenario names.
func RunCommand(scenarios map[string]Scenario, defaultName string) {
	names := strings.Join(slices.Sorted(maps.Keys(scenarios)), ", ")
	name := flag.String("scenario", defaultName, "one of "+names)
	bed := &Testbed{}
	flag.StringVar(&bed.Binary, "binary", "", "hopcopy binary (default: build it)")
	flag.Uint64Var(&bed.Seed, "seed", rand.Uint64(), "seed of the dataset and of all random choices")
	flag.Parse()
	if scenarios[*name] == nil {
		log.Fatalf("-scenario is %q, expected one of %s", *name, names)
	}
	if err := bed.runScenario(scenarios[*name]); err != nil {
		log.Fatal(err)
	}
}

func (b *Testbed) runScenario(scenario Scenario) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	if b.Directory, err = os.MkdirTemp("", "hopcopy-bench-"); err != nil {
		return err
	}
	defer os.RemoveAll(b.Directory)
	if b.Binary == "" {
		if b.Binary, err = driver.BuildBinary(b.Directory); err != nil {
			return err
		}
	}
	fmt.Println("seed", b.Seed)
	return scenario(ctx, b)
}

// SummarizeSeconds describes a non-empty list of durations.
func SummarizeSeconds(seconds []float64) string {
	sorted, count := slices.Sorted(slices.Values(seconds)), len(seconds)
	return fmt.Sprintf("median %.2f s, worst %.2f s of %d: %.2f", (sorted[(count-1)/2]+sorted[count/2])/2, sorted[count-1], count, seconds)
}
