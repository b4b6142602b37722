package main

import (
	"context"
	"flag"
	"fmt"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/bench/testbed"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var (
	savingBound     = flag.Float64("saving", 0.4, "full-size: the saving_bound of a dry run")
	cpuSecondsPerGB = flag.Float64("cpu", 130, "full-size: the cpu_seconds_per_gb of a dry run")
	azureIngress    = flag.Float64("azure-gbps", 120, "full-size: ingress of the Azure storage account")
)

// buildFullSizeProfile adds a large VM type to the built-in profile.
// Outside AWS it has the default type's price per vCPU.
func buildFullSizeProfile() *profile.Profile {
	return profile.Builtin().EditRegions(func(region *profile.Region) {
		price := region.VMPrice / units.USDPerHour(region.VMCores)
		switch region.Provider {
		case "aws":
			price = vCPUPrice
		case "azure":
			region.StoreWrite.Bandwidth = units.Gbps(*azureIngress)
		}
		if *vCPUCount > region.VMCores {
			region.OtherVMTypes = []profile.VMType{
				{Name: "large", MaxVMs: region.MaxVMs, Cores: *vCPUCount, Price: price * units.USDPerHour(*vCPUCount)},
			}
		}
	})
}

func quoteJob(request quote.Request, disablesCompression bool) (*hopcopyv1.Plan, error) {
	request.Spec.DisableCompression = disablesCompression
	request.Spec.AssumeCompression = !disablesCompression && *assumesCompression
	types := quote.ChooseVMTypes(request)
	request.SelectVMTypes(types)
	request.SetTranscodedShare(quote.ChooseTranscodedShare(request))
	result, err := quote.Compute(request)
	if err != nil {
		return nil, err
	}
	result.Plan.VmTypes = types
	result.Plan.TranscodedShare = request.Transcoding.Share
	return result.Plan, nil
}

// compareFullSizePlans quotes 100 TB in 90 million objects.
func compareFullSizePlans(context.Context, *testbed.Testbed) error {
	const size, objectCount = 100 * units.TB, 90_000_000
	const requestCount = objectCount + int64(size/(32*units.MiB))
	request := quote.Request{
		Profile:     buildFullSizeProfile(),
		Transcoding: quote.Transcoding{Saving: *savingBound, CPUSecondsPerGB: *cpuSecondsPerGB},
		Demands: []*wire.Demand{{
			DestinationMask: 0b11, Payload: &wire.Volume{Objects: objectCount, Bytes: int64(size)},
			ReadRequests: requestCount, WriteRequests: requestCount,
		}},
	}
	for _, relayProviders := range [][]string{nil, {"akamai", "oci"}} {
		setSpec := func(spec *hopcopyv1.JobSpec) {
			spec.SetRegions(testbed.DefaultRegions[0], testbed.DefaultRegions[1:]...)
			spec.RelayProviders = relayProviders
			request.Spec = spec
		}
		setSpec(&hopcopyv1.JobSpec{})
		cheapest, err := quote.ComputeCheapest(request)
		if err != nil {
			return err
		}
		for index, spec := range []*hopcopyv1.JobSpec{
			{MaxCostNanodollars: new(int64(2 * cheapest.Cost.Total()))},
			{MaxCostNanodollars: new(int64(cheapest.RequiredCost.Scale(1.01)))},
			{MinGbps: float64(sourceRate) / 2},
		} {
			setSpec(spec)
			fmt.Printf("relays %v, %s:", relayProviders, []string{"loose", "tight", "floor"}[index])
			for _, mode := range []string{"off", "auto"} {
				plan, err := quoteJob(request, mode == "off")
				if err != nil {
					return err
				}
				fmt.Printf("\n  %s %.1f Gbps, $%.0f (share %.2f, large VMs in %d regions): %s", mode,
					plan.ThroughputGbps, units.Money(plan.CostNanodollars).USD(),
					plan.TranscodedShare, len(plan.VmTypes), plan.Bottleneck)
			}
			fmt.Println()
		}
	}
	return nil
}
