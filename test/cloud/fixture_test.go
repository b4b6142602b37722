// Package cloud tests the cloud provisioners and the rented cluster against the fake cloud.
package cloud

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

const (
	sourceRegion = "aws:us-west-2"
	gcpRegion    = "gcp:europe-west1"
	azureRegion  = "azure:westeurope"
	// Plans prefer relays in akamaiRegion, then in fullRegion, then in relayRegion.
	akamaiRegion = "akamai:us-iad"
	fullRegion   = "gcp:us-east4"
	relayRegion  = "aws:eu-west-1"

	gatewayUSDPerHour     = 2
	coordinatorUSDPerHour = 0.1
	// ownCoordinatorUSD is the least that a job with a cap of $20 prepays for its coordinator.
	ownCoordinatorUSD = 0.2
	pollInterval      = 100 * time.Millisecond
)

var (
	regions       = []string{sourceRegion, gcpRegion, azureRegion, akamaiRegion, fullRegion, relayRegion}
	instanceTypes = map[string]string{
		"aws": "c6in.8xlarge", "gcp": "n2-standard-32", "azure": "Standard_D32s_v5", "akamai": "g6-dedicated-16",
	}
	networkClasses = map[string]string{"gcp": profile.GCPStandardTier, "azure": profile.AzureInternetRouting}
	binaryPath     string
)

func TestMain(m *testing.M) {
	fakecloud.Isolate()
	harness.RunWithBinary(&binaryPath, m.Run)
}

// buildProfile returns a mesh in which the source's direct links are slow.
func buildProfile() *profile.Profile {
	const rate = 0.02
	relayPrices := map[string]units.USDPerGB{akamaiRegion: 0.005, fullRegion: 0.01, relayRegion: 0.02}
	return profiletest.Mesh{
		Names: regions,
		Region: profile.Region{
			MaxVMs: 1, VMEgress: rate, VMIngress: rate, VMPrice: gatewayUSDPerHour, VMCores: 32, VMBootTime: 3 * time.Second,
		},
		Link: profile.Link{RatePerVM: rate, Price: 0.1, RTT: 5 * time.Millisecond},
		EditRegion: func(region *profile.Region) {
			region.InstanceType = instanceTypes[region.Provider]
			region.NetworkClass = networkClasses[region.Provider]
			region.IsRelayOnly = region.Name == akamaiRegion
		},
		EditLink: func(link *profile.Link) {
			if price, isRelay := relayPrices[link.Src]; isRelay {
				link.Price = price
			} else if link.Src == sourceRegion && relayPrices[link.Dst] == 0 {
				link.RatePerVM /= 10
			}
		},
	}.BuildProfile()
}

type fixture struct {
	// The Root of the Fixture is the home directory.
	harness.Fixture
	cloud *fakecloud.Cloud
	// locations starts with the source.
	locations, rcloneEnvironment []string
}

// newFixture returns a home directory with only credentials, a source of size bytes on S3, and empty destinations.
func newFixture(t *testing.T, config fakecloud.Config, size units.Bytes, destinationSchemes ...string) *fixture {
	bucketserver.SkipWithoutRclone(t)
	config.Regions = regions
	f := &fixture{Fixture: harness.NewFixture(t, binaryPath, harness.TestTimeout), cloud: fakecloud.Start(t, config)}
	if *coversAllFaults { // Its runs outlast the usual timeout.
		f.Ctx = t.Context()
	}
	f.CLI.Environment = f.cloud.WriteHome(f.Root)
	storeRegions := map[string]string{"s3": "us-west-2", "gs": "europe-west1", "az": "westeurope"}
	for _, scheme := range append([]string{"s3"}, destinationSchemes...) {
		server := f.cloud.StartStore(scheme, storeRegions[scheme])
		environment := server.ListEnvironment()
		f.rcloneEnvironment = append(f.rcloneEnvironment, environment...)
		f.CLI.Environment = append(f.CLI.Environment, slices.DeleteFunc(environment, func(variable string) bool {
			return strings.HasPrefix(variable, "AWS_") && !strings.HasPrefix(variable, "AWS_ENDPOINT_URL=")
		})...)
		f.locations = append(f.locations, scheme+"://bucket/run42")
		require.NoError(t, server.CreateBucket(f.Ctx, "bucket"))
	}
	spec := dataset.Spec{Seed: 30, TotalBytes: size, ObjectCount: 60, Content: dataset.ContentBinary}
	require.NoError(t, dataset.Generate(f.JoinPath("data"), spec))
	f.runRclone("copy", f.JoinPath("data"), bucketserver.FormatRemote(f.locations[0]))
	require.NoError(t, buildProfile().Save(f.JoinPath("profile")))
	return f
}

func (f *fixture) runRclone(arguments ...string) string {
	output, err := bucketserver.RunRclone(f.Ctx, f.rcloneEnvironment, arguments...)
	require.NoError(f.T, err)
	return output
}

type initDocument struct {
	Providers  []string `json:"providers"`
	WorkStores []string `json:"work_stores"`
}

// runInit runs "hopcopy init", and adds the lines of settings to its section.
func (f *fixture) runInit(settings string, flags ...string) initDocument {
	document := harness.RequireDocument[initDocument](f, 0,
		append([]string{"init", "--profile", f.JoinPath("profile")}, flags...)...)
	path := f.JoinPath(".config/hopcopy/hopcopy.conf")
	content, err := os.ReadFile(path)
	require.NoError(f.T, err)
	require.NoError(f.T, os.WriteFile(path, append(content, "list_interval = 500ms\n"+settings...), 0o600))
	return document
}

func (f *fixture) buildCopyArguments(flags ...string) []string {
	return slices.Concat([]string{"cp"}, f.locations, []string{"--max-cost", "20"}, flags)
}

func (f *fixture) listExistingVMs() []fakecloud.VM {
	return slices.DeleteFunc(f.cloud.ListVMs(), func(vm fakecloud.VM) bool { return vm.IsDeleted })
}

// findVM returns the existing VM of region whose name starts with prefix.
func (f *fixture) findVM(region, prefix string) fakecloud.VM {
	f.T.Helper()
	vms := f.listExistingVMs()
	index := slices.IndexFunc(vms, func(vm fakecloud.VM) bool {
		return vm.Region == region && strings.HasPrefix(vm.Name, prefix)
	})
	require.GreaterOrEqual(f.T, index, 0, "no %s VM in %s", prefix, region)
	return vms[index]
}

func computeVMCost(vm fakecloud.VM, billedTime time.Duration) (usd float64) {
	if strings.HasPrefix(vm.Name, "gw-") {
		return gatewayUSDPerHour * billedTime.Hours()
	}
	return coordinatorUSDPerHour * billedTime.Hours()
}

// computeVMInvoice returns what the cloud has billed for all VMs, in dollars.
func (f *fixture) computeVMInvoice() (usd float64) {
	for _, vm := range f.cloud.ListVMs() {
		usd += computeVMCost(vm, vm.ComputeBilledTime())
	}
	return usd
}

// requireDone checks every byte of each copy, the job's spend, and that no VM is left.
func (f *fixture) requireDone(job harness.Job) {
	f.T.Helper()
	require.Equal(f.T, "done", job.State)
	require.Empty(f.T, f.listExistingVMs())
	require.NoError(f.T, job.CheckBill(f.computeVMInvoice()))
	for _, destination := range f.locations[1:] {
		require.NoError(f.T, bucketserver.CompareCopy(f.Ctx, f.rcloneEnvironment, f.locations[0], destination))
	}
}
