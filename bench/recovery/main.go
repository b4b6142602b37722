// Command recovery measures what faults cost a running job in bytes, time and money. See docs/performance.md.
package main

import (
	"cmp"
	"flag"

	"github.com/hopcopy/hopcopy/bench/testbed"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
)

var (
	profileDirectory = flag.String("profile", "",
		"profile directory (default: the built-in profile); the resend scenarios have their own")
	scale    = flag.Float64("scale", 0.01, "factor for the profile's rates and hourly prices")
	sizeText = flag.String("size", "2GB", "size of the dataset; the death scenarios derive it from -kills")
	content  = flag.String("content", "binary", "binary, or synthetic to use no disk space")
)

func main() {
	testbed.RunCommand(map[string]testbed.Scenario{
		"resend":       measureResends,
		"resend-full":  measureResendsOfFullRelay,
		"relay-death":  measureRelayDeaths,
		"leader-death": measureLeaderDeaths,
		"control":      measureControlResponses,
		"tight-cap":    runWithTightCap,
		"cut-link":     runWithCutLink,
		"large-fleet":  measureLargeFleet,
	}, "resend")
}

// buildJob returns a job without a constraint. A size of zero selects -size.
func buildJob(bed *testbed.Testbed, size units.Bytes) (testbed.Job, error) {
	job := testbed.Job{Regions: testbed.DefaultRegions, ProfileDirectory: *profileDirectory, Scale: *scale}
	flagSize, err := units.ParseBytes(*sizeText)
	if err == nil {
		job.Source, err = bed.GenerateSource(cmp.Or(size, flagSize), dataset.Content(*content))
	}
	return job, err
}
