package testbed

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/test/harness"
)

// DefaultRegions holds a source and two destinations of three providers in the built-in profile.
var DefaultRegions = []string{"aws:us-east-1", "gcp:europe-west1", "azure:koreacentral"}

// A Job describes a copy and the cluster that runs it.
type Job struct {
	Source Source
	// Regions is the source's region, then those of the destinations.
	Regions []string
	// ProfileDirectory is empty for the built-in profile.
	ProfileDirectory string
	Scale            float64
	// ClusterFlags are for "cluster up", and CopyFlags for "cp".
	ClusterFlags, CopyFlags []string
	// EarlierCopyGlob, if set, selects the files that another job copies first, so that the destinations are not empty.
	EarlierCopyGlob string
	// PrepareCopy, if set, fills the directory of each destination before the job.
	PrepareCopy func(destinationIndex int, directory string) error
	// CheckCopy, if set, replaces the comparison of a finished copy with the whole source.
	CheckCopy func(destinationIndex int, directory string) error
	// Timeout, if set, limits the time from submit. A job that exceeds it or pauses is then a result, not an error.
	Timeout time.Duration
}

// WithCopyFlags returns a copy of j with further flags for "cp".
func (j Job) WithCopyFlags(flags ...string) Job {
	j.CopyFlags = slices.Concat(j.CopyFlags, flags)
	return j
}

// FormatCapFlag returns the --max-cost flag.
func FormatCapFlag(usd float64) string { return "--max-cost=" + harness.FormatNumber(usd) }

// NewCLI returns a driver for the profile and scale of job, with its state below directory.
func (b *Testbed) NewCLI(job Job, directory string) harness.CLI {
	return harness.CLI{
		Binary: b.Binary, StateDirectory: filepath.Join(directory, "state"), Environment: slices.Clone(b.environment),
		Flags: []string{"--profile", job.ProfileDirectory, "--scale", harness.FormatNumber(job.Scale)},
	}
}

func (b *Testbed) runPlanCommand(ctx context.Context, job Job, flags ...string) harness.Result {
	arguments := append(harness.FormatPlanArguments(job.Regions, int64(job.Source.Size),
		int64(job.Source.countObjects())), "--reserve=0")
	return b.NewCLI(job, b.Directory).RunCommand(ctx, append(arguments, flags...)...)
}

// ComputeOptimum returns the plan without a reserve under the constraint in flags. Of job.Source it needs only Size.
func (b *Testbed) ComputeOptimum(ctx context.Context, job Job, flags ...string) (harness.Plan, error) {
	return harness.DecodeResult[harness.Plan](b.runPlanCommand(ctx, job, flags...), 0)
}

// ComputeCheapestCost returns the cost in USD of the cheapest plan without a reserve.
func (b *Testbed) ComputeCheapestCost(ctx context.Context, job Job) (float64, error) {
	refusal, err := harness.DecodeResult[harness.Plan](b.runPlanCommand(ctx, job, FormatCapFlag(0)), harness.ExitRefused)
	return refusal.MinCostUSD, err
}
