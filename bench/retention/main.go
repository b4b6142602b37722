// Command retention times the job for one new run directory, alternately at a root with a week of runs and at one with
// a year. Jobs for some directories have delivered all those runs. It checks every byte at the end.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/bench/testbed"
	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
	"github.com/hopcopy/hopcopy/test/harness"
)

const (
	weekRunCount       = 100
	concurrentJobCount = 8
	// Half of the runs have fewer than 0.7 times meanObjectCount objects, and a few five times as many.
	meanObjectCount = 20
)

var (
	yearRunCount = flag.Int("runs", 5000, "run directories of a year")
	batchSize    = flag.Int("batch", 5, "directories for each job that delivers the retained runs")
	probeCount   = flag.Int("probes", 15, "timed jobs for each root and flag")
)

// A root is a source, its destination and their cluster.
type root struct {
	cli                 harness.CLI
	source, destination string
	random              *rand.Rand
}

func main() {
	flag.Parse()
	testbed.RunScenario(runBenchmark)
}

func runBenchmark(ctx context.Context, bed *testbed.Testbed) (err error) {
	var roots []*root
	for index, runCount := range []int{weekRunCount, *yearRunCount} {
		directory := filepath.Join(bed.Directory, fmt.Sprint(index))
		r := &root{
			cli:    harness.CLI{Binary: bed.Binary, StateDirectory: filepath.Join(directory, "state")},
			source: filepath.Join(directory, "source"), destination: filepath.Join(directory, "destination"),
			random: rand.New(rand.NewPCG(bed.Seed, uint64(index))),
		}
		defer func() { err = errors.Join(err, r.cli.StopCluster()) }()
		if err := r.deliverRuns(ctx, runCount); err != nil {
			return err
		}
		roots = append(roots, r)
	}
	syscall.Sync()
	// A glob selects the same keys, but owns the whole root.
	for _, format := range []string{"--directory=%s", "--include=/%s/"} {
		if err := compareRoots(ctx, roots, format); err != nil {
			return err
		}
	}
	for _, r := range roots {
		if err := dataset.CompareTrees(r.source, r.destination); err != nil {
			return err
		}
	}
	return nil
}

func compareRoots(ctx context.Context, roots []*root, flagFormat string) error {
	seconds := make([][]float64, len(roots))
	for range *probeCount {
		for index, r := range roots {
			directory, err := r.addRun(meanObjectCount)
			if err != nil {
				return err
			}
			job, err := r.runCopy(ctx, fmt.Sprintf(flagFormat, directory))
			if err != nil {
				return err
			}
			seconds[index] = append(seconds[index], job.ElapsedSeconds)
		}
	}
	week, year := slices.Sorted(slices.Values(seconds[0])), slices.Sorted(slices.Values(seconds[1]))
	median, last := len(week)/2, len(week)-1
	fmt.Printf("%s: week %.3f s (slowest %.3f), year %.3f s (slowest %.3f); ratio %.2f (slowest %.2f)\n",
		fmt.Sprintf(flagFormat, "RUN"), week[median], week[last], year[median], year[last],
		year[median]/week[median], year[last]/week[last])
	return nil
}

// addRun writes a directory whose name is in no order with those of the earlier ones.
func (r *root) addRun(objectCount int) (directory string, _ error) {
	directory = fmt.Sprintf("run-%016x", r.random.Uint64())
	path := filepath.Join(r.source, directory)
	err := os.MkdirAll(path, 0o755)
	for index := 0; index < objectCount && err == nil; index++ {
		err = os.WriteFile(filepath.Join(path, fmt.Sprint(index)), fmt.Append(nil, r.random.Uint64()), 0o644)
	}
	return directory, errors.Join(err, os.WriteFile(filepath.Join(path, "DONE"), nil, 0o644))
}

func (r *root) deliverRuns(ctx context.Context, runCount int) (err error) {
	flags := make([]string, runCount)
	for index := 0; index < runCount && err == nil; index++ {
		flags[index], err = r.addRun(1 + int(r.random.ExpFloat64()*meanObjectCount))
		flags[index] = "--directory=" + flags[index]
	}
	if err == nil {
		_, err = harness.FetchDocument[harness.Status](ctx, r.cli, "cluster", "up", "--detach")
	}
	if err != nil {
		return err
	}
	jobs, ctx := errgroup.WithContext(ctx)
	jobs.SetLimit(concurrentJobCount)
	for batch := range slices.Chunk(flags, *batchSize) {
		jobs.Go(func() error {
			_, err := r.runCopy(ctx, batch...)
			return err
		})
	}
	err = jobs.Wait()
	files, _ := filepath.Glob(filepath.Join(r.destination, ".hopcopy/receipts/*/*")) // The pattern is valid.
	fmt.Printf("%d runs have left %d receipt files\n", runCount, len(files))
	return err
}

func (r *root) runCopy(ctx context.Context, flags ...string) (harness.Job, error) {
	return harness.FetchDocument[harness.Job](ctx, r.cli, append([]string{
		"cp", testbed.DefaultRegions[0] + "=" + r.source, testbed.DefaultRegions[1] + "=" + r.destination,
		"--max-cost=1", "--publish-last=DONE",
	}, flags...)...)
}
