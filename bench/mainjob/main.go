// Command mainjob times one source copied to two destinations on freshly seeded data, and checks every byte.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/hopcopy/hopcopy/internal/dataset"
	"github.com/hopcopy/hopcopy/internal/units"
	"github.com/hopcopy/hopcopy/test/driver"
)

const meanObjectSize = 1100 * units.KB

var (
	binaryPath       = flag.String("binary", "", "hopcopy binary (default: build it)")
	profileDirectory = flag.String("profile", "", "profile directory (default: the built-in profile)")
	scale            = flag.String("scale", "0.01", "factor for the profile's rates and hourly prices")
	regionList       = flag.String("regions", "aws:us-east-1,gcp:europe-west1,azure:koreacentral", "the source region, then the destination regions")
	sizeText         = flag.String("size", "6GB", "size of the dataset")
	content          = flag.String("content", "binary", "binary (incompressible), text (FASTQ and VCF) or mixed")
	capFactor        = flag.Float64("cap-factor", 1.25, "the cap, as a multiple of the cheapest plan's cost")
	seed             = flag.Uint64("seed", rand.Uint64(), "seed of the dataset")
)

func main() {
	flag.Parse()
	if err := runBenchmark(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	size, err := units.ParseBytes(*sizeText)
	if err != nil {
		return err
	}
	root, err := os.MkdirTemp("", "hopcopy-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(root)
	cli := driver.CLI{Binary: *binaryPath, StateDirectory: filepath.Join(root, "state"), Flags: []string{"--profile", *profileDirectory, "--scale", *scale}}
	if cli.Binary == "" {
		if cli.Binary, err = driver.BuildBinary(root); err != nil {
			return err
		}
	}
	regions := strings.Split(*regionList, ",")
	spec := dataset.Spec{Seed: *seed, TotalBytes: size, ObjectCount: int(max(1, size/meanObjectSize)), Content: dataset.Content(*content)}
	if err := dataset.Generate(filepath.Join(root, regions[0]), spec); err != nil {
		return err
	}
	// Without this, the job's own syncs would wait for the generated source to be written back.
	syscall.Sync()

	planArguments := []string{"plan", "--json", "--reserve", "0", "--size", *sizeText, "--objects", fmt.Sprint(spec.ObjectCount), "--from", regions[0]}
	copyArguments := []string{"cp", regions[0] + "=" + filepath.Join(root, regions[0])}
	for _, region := range regions[1:] {
		planArguments = append(planArguments, "--to", region)
		copyArguments = append(copyArguments, region+"="+filepath.Join(root, region))
	}
	refusal, err := driver.DecodeResult[driver.Plan](cli.RunCommand(ctx, append(planArguments, "--max-cost", "0")...), 3)
	if err != nil {
		return err
	}
	capFlag := "--max-cost=" + driver.FormatNumber(refusal.MinCostUSD**capFactor)
	optimum, optimumErr := driver.Query[driver.Plan](ctx, cli, append(planArguments, capFlag)...)
	job, jobErr := driver.Query[driver.Job](ctx, cli, slices.Concat(copyArguments, []string{capFlag}, flag.Args())...)
	invoice, invoiceErr := driver.Query[driver.Invoice](ctx, cli, "cluster", "invoice")
	for _, event := range job.Events {
		fmt.Println(event.Time, event.Kind, event.Message)
	}
	err = errors.Join(optimumErr, jobErr, invoiceErr)
	for _, region := range regions[1:] {
		err = errors.Join(err, dataset.CompareTrees(filepath.Join(root, regions[0]), filepath.Join(root, region)))
	}
	if err != nil {
		return err
	}
	fmt.Printf("seed %d: %v in %d objects, every byte checked; VMs %v\n", *seed, size, job.ObjectsTotal, job.AdmittedPlan.VMs)
	fmt.Printf("invoice $%.6f, ledger $%.6f, cap $%.6f, resent %v\n", invoice.TotalUSD, job.SpentUSD, job.MaxCostUSD, units.Bytes(job.BytesResent))
	fmt.Printf("submit to done %.2f s: %.3f x the planned %.2f s, %.3f x the optimum without reserve\n", job.ElapsedSeconds,
		job.ElapsedSeconds/job.AdmittedPlan.DurationSeconds, job.AdmittedPlan.DurationSeconds, job.ElapsedSeconds/optimum.DurationSeconds)
	if invoice.TotalUSD > job.SpentUSD || job.SpentUSD > job.MaxCostUSD {
		return errors.New("expected invoice <= ledger <= cap")
	}
	return nil
}
