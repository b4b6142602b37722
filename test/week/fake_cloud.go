package week

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

// awsRegions holds the regions of the source and the partners on the fake cloud.
var awsRegions = strings.Fields("us-west-2 us-west-1 ca-west-1 us-east-2 ca-central-1 sa-east-1 eu-west-1 eu-west-2 " +
	"eu-west-3 eu-central-1 eu-north-1 ap-south-1 ap-northeast-1 ap-northeast-2 ap-southeast-1 ap-southeast-2")

// coordinatorUSDPerHour is the list price of a rented coordinator. Unlike the gateways', it is not scaled.
const coordinatorUSDPerHour = 0.1

// A cloudOwner is a fakecloud.Owner outside a test.
type cloudOwner struct {
	directory string
	cleanups  []func()
}

func (o *cloudOwner) Errorf(format string, arguments ...any) {
	fmt.Fprintf(os.Stderr, format, arguments...)
}
func (o *cloudOwner) FailNow()               { panic("the fake cloud has failed") }
func (o *cloudOwner) Skip(arguments ...any)  { panic(fmt.Sprint(arguments...)) }
func (o *cloudOwner) Cleanup(cleanup func()) { o.cleanups = append(o.cleanups, cleanup) }
func (o *cloudOwner) TempDir() string        { return o.directory }

// startFakeCloud requires a call of fakecloud.Isolate.
func (s *Site) startFakeCloud(regions []string) error {
	owner := &cloudOwner{directory: filepath.Join(s.Directory, "vms")}
	if err := os.Mkdir(owner.directory, 0o755); err != nil {
		return err
	}
	quotas := map[string]int{}
	for _, region := range regions {
		quotas[region] = 32*s.MaxVMs + 4
	}
	// The boot script, which downloads the binary, takes the other half of BootTime.
	s.cloud = fakecloud.Start(owner, fakecloud.Config{Regions: regions, VCPUQuotas: quotas, BootDelay: s.BootTime / 2})
	s.cleanups = append(s.cleanups, owner.cleanups...)
	s.cli = harness.CLI{Binary: s.Binary, Environment: s.cloud.WriteHome(filepath.Join(s.Directory, "home"))}
	s.cli.Environment = append(s.cli.Environment, "AWS_CA_BUNDLE=") // The SDK would parse it for each new client.
	return nil
}

// configureRentedCluster shortens the interval of VM listings.
func (s *Site) configureRentedCluster(ctx context.Context) error {
	_, err := harness.FetchDocument[struct{}](
		ctx,
		s.cli,
		"init",
		"--provider",
		"aws",
		"--region",
		s.formatRegion(sourceIndex),
		"--profile",
		filepath.Join(s.Directory, "profile"),
		"--monthly-budget",
		monthlyBudgetUSD,
	)
	path := filepath.Join(s.Directory, "home/.config/hopcopy/hopcopy.conf")
	content, readErr := os.ReadFile(path)
	if err := errors.Join(err, readErr); err != nil {
		return err
	}
	return os.WriteFile(path, append(content, "list_interval = 500ms\n"...), 0o600)
}

func isGateway(vm fakecloud.VM) bool { return strings.HasPrefix(vm.Name, "gw-") }

// destroyVM deletes a random gateway or the oldest coordinator, and reports whether there was one.
func (s *Site) destroyVM(role string, random *rand.Rand) bool {
	vms := slices.DeleteFunc(s.cloud.ListVMs(), func(vm fakecloud.VM) bool {
		return vm.IsDeleted || isGateway(vm) != (role == "gateway")
	})
	if len(vms) > 0 && role == "gateway" {
		s.cloud.DestroyVM(vms[random.IntN(len(vms))].Name)
	} else if len(vms) > 0 {
		s.cloud.DestroyVM(vms[0].Name)
	}
	return len(vms) > 0
}

// computeCloudInvoice covers jobs, and the VMs from firstVMIndex on. The fake cloud meters no traffic, so the egress is
// that of the jobs' own bills. coordinatorUSD is not part of the invoice.
func (s *Site) computeCloudInvoice(ctx context.Context, jobs []harness.Job, firstVMIndex int,
) (invoice harness.Invoice, coordinatorUSD float64, _ error) {
	for _, job := range jobs {
		report, err := harness.FetchDocument[struct {
			Bill struct{ Links []struct{ USD float64 } }
		}](ctx, s.cli, "job", "report", job.ID, "--format", "bill")
		if err != nil {
			return invoice, 0, err
		}
		for _, link := range report.Bill.Links {
			invoice.EgressUSD += link.USD
		}
	}
	for _, vm := range s.cloud.ListVMs()[firstVMIndex:] {
		if isGateway(vm) {
			invoice.VMCount++
			invoice.VMUSD += s.getVMPrice().ComputeCost(max(vm.ComputeBilledTime(), s.getMinBilling())).USD()
		} else {
			coordinatorUSD += coordinatorUSDPerHour * vm.ComputeBilledTime().Hours()
		}
	}
	invoice.TotalUSD = invoice.EgressUSD + invoice.VMUSD
	return invoice, coordinatorUSD, nil
}
