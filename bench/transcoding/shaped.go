package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/bench/testbed"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/test/harness"
)

var (
	shapedSizeGB       = flag.Float64("gb", 0.7, "shaped: dataset size; under a tight cap, chunks of 1 MiB need 0.6")
	coreCount          = flag.Int("cores", 2, "shaped: transcoding cores per gateway, up to 7; the network has one more")
	assumesCompression = flag.Bool("assume-compression", true, "run the compressed jobs with --assume-compression")
	vCPUCount          = flag.Float64("vcpus", 192, "vCPUs of the large VM type")
	constraints        = flag.String("constraints", "loose,tight,floor", "shaped: the comparisons to run")
)

// At full size a region has regionVMCount VMs. vCPUPrice is that of c6a.48xlarge.
const (
	regionVMCount                  = 8
	sourceRate    units.Gbps       = 80
	vCPUPrice     units.USDPerHour = 7.344 / 192
)

// buildShapedProfile returns regions whose one VM stands for regionVMCount, with cores, prices and links at one scale.
// The cheapest route carries a third of the source's rate. VM ports are wider than the links, for chunks of 1 MiB.
func buildShapedProfile(scale float64) *profile.Profile {
	links := map[profile.LinkKey]profile.Link{
		{Src: "source", Dst: "west"}:  {RatePerVM: sourceRate / 3, Price: 0.09},
		{Src: "source", Dst: "relay"}: {RatePerVM: sourceRate * 2 / 3, Price: 0.02},
		{Src: "relay", Dst: "west"}:   {RatePerVM: 2 * sourceRate, Price: 0.09},
		{Src: "west", Dst: "east"}:    {RatePerVM: 2 * sourceRate, Price: 0.075},
	}
	portRate := units.Gbps(0.5 / scale)
	return profiletest.Mesh{
		Names: []string{"source", "relay", "west", "east"},
		Region: profile.Region{
			MaxVMs: 1, VMEgress: portRate, VMIngress: portRate,
			VMCores: regionVMCount * 32, VMPrice: regionVMCount * 1.82,
			OtherVMTypes: []profile.VMType{{
				Name: "large", MaxVMs: 1, Cores: regionVMCount * *vCPUCount,
				Price: regionVMCount * vCPUPrice * units.USDPerHour(*vCPUCount),
			}},
		},
		EditLink: func(link *profile.Link) {
			key := link.LinkKey
			var exists bool
			*link, exists = links[key]
			if !exists {
				*link = links[profile.LinkKey{Src: key.Dst, Dst: key.Src}]
			}
			link.LinkKey = key
			link.RTT = 20 * time.Millisecond
		},
	}.BuildProfile().Scale(scale)
}

// compareShapedJobs runs --compress auto and off on copies of files.
func compareShapedJobs(ctx context.Context, bed *testbed.Testbed, files []file) error {
	var copies []file
	for size := 0; units.Bytes(size).Gigabytes() < *shapedSizeGB; size += len(copies[len(copies)-1].content) {
		original := files[len(copies)%len(files)]
		// Files with equal content would be sent once.
		copies = append(copies, file{original.name, original.content[len(copies):]})
	}
	source, err := writeSource(bed, copies...)
	job := testbed.Job{
		Source: source, Regions: []string{"source", "west", "east"}, Scale: 1,
		ProfileDirectory: filepath.Join(bed.Directory, "profile"),
	}
	scale := float64(*coreCount) / (regionVMCount * *vCPUCount)
	err = errors.Join(err, buildShapedProfile(scale).Save(job.ProfileDirectory),
		os.Setenv("GOMAXPROCS", fmt.Sprint(*coreCount+1)))
	if err != nil {
		return err
	}
	cheapestCost, err := bed.ComputeCheapestCost(ctx, job)
	if err != nil {
		return err
	}
	for name := range strings.SplitSeq(*constraints, ",") {
		constraint, exists := map[string]string{
			"loose": testbed.FormatCapFlag(2 * cheapestCost),
			"tight": testbed.FormatCapFlag(1.01 * cheapestCost),
			"floor": "--min-gbps=" + harness.FormatNumber(float64(sourceRate)/2*scale),
		}[name]
		if !exists {
			return fmt.Errorf("-constraints has %q, expected loose, tight or floor", name)
		}
		runs := map[string]*testbed.Run{}
		for _, mode := range []string{"auto", "off"} {
			assumption := fmt.Sprint("--assume-compression=", mode == "auto" && *assumesCompression)
			runs[mode], err = runConfinedJob(ctx, bed, job.WithCopyFlags(constraint, "--compress="+mode, assumption))
			if err != nil {
				return err
			}
			fmt.Printf("%s, %s: %v\n", name, mode, runs[mode])
		}
		fmt.Printf("%s: %.2f times the rate, %.3f of the invoice\n", name,
			float64(runs["auto"].ComputeThroughput()/runs["off"].ComputeThroughput()),
			runs["auto"].Invoice.TotalUSD/runs["off"].Invoice.TotalUSD)
	}
	return nil
}
