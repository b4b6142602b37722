// Command operation measures what an operator and the partners see: the named bottleneck, when each destination and
// each sample is complete, and the CPU time of an idle cluster. It requires Linux. See docs/performance.md.
package main

import (
	"cmp"
	"flag"
	"os"
	"time"

	"github.com/hopcopy/hopcopy/bench/testbed"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
)

var (
	sizeMB   = flag.Int("size-mb", 0, "size of the dataset (default: that of the scenario)")
	scale    = flag.Float64("scale", 0.002, "factor for the profile's rates and hourly prices")
	bootTime = flag.Duration("boot", 0, "boot time of the VMs, except in the scenarios sentinels and disjoint")
)

const looseCapFlag = "--max-cost=100"

func main() {
	testbed.RunCommand(map[string]testbed.Scenario{
		"cap":        diagnoseCap,
		"cpu":        diagnoseCPU,
		"slow-store": measureSlowStore,
		"sentinels":  measureSentinels,
		"disjoint":   measureDisjointDemands,
		"partners":   measurePartners,
		"idle":       measureIdleCluster,
	}, "cap")
}

func selectSize(defaultSize units.Bytes) units.Bytes {
	return cmp.Or(units.Bytes(*sizeMB)*units.MB, defaultSize)
}

// newMesh returns a source and two destinations, of which either can forward to the other.
func newMesh() profiletest.Mesh {
	return profiletest.Mesh{
		Names:  []string{"a:source", "b:first", "c:second"},
		Region: profile.Region{MaxVMs: 2, VMEgress: 25, VMIngress: 50, VMPrice: 1.5, VMBootTime: *bootTime},
		Link:   profile.Link{RatePerVM: 25, Price: 0.08, RTT: 40 * time.Millisecond},
	}
}

// buildMeshJob returns a job between the first three regions of mesh, without a constraint.
func buildMeshJob(bed *testbed.Testbed, mesh profiletest.Mesh, source testbed.Source) (job testbed.Job, err error) {
	job = testbed.Job{Source: source, Regions: mesh.Names[:3], Scale: *scale}
	if job.ProfileDirectory, err = os.MkdirTemp(bed.Directory, "profile-"); err != nil {
		return job, err
	}
	return job, mesh.BuildProfile().Save(job.ProfileDirectory)
}
