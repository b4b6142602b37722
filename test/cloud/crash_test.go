package cloud

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
)

func TestHungVMsStopBillingWithinWhatWasPrepaidExceptOnAkamai(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, 20*units.MB, "gs", "az")
	f.runInit("lease = 30s")
	arguments := f.buildCopyArguments("--relay-provider", "akamai")
	job := f.RunJobCommand(0, append(arguments, "--detach")...)
	f.WaitForDelivery(job.ID, 0.3)
	f.applyToCoordinators((*fakecloud.Cloud).HangVM)
	for _, vm := range f.listExistingVMs() {
		f.cloud.HangVM(vm.Name)
	}
	f.WaitUntil("only Akamai bills a gateway", func() bool {
		return !slices.ContainsFunc(f.cloud.ListVMs(), func(vm fakecloud.VM) bool {
			return vm.BillingEnd.IsZero() && vm.Region != akamaiRegion && strings.HasPrefix(vm.Name, "gw-")
		})
	})
	for _, vm := range f.listExistingVMs() {
		if strings.HasPrefix(vm.Name, "gw-") { // The coordinator and its standby are prepaid for longer.
			require.Contains(t, []string{azureRegion, akamaiRegion}, vm.Region)
		}
	}
	lost := f.GetJob(job.ID)
	require.Contains(t, lost.Reason, "VMs may remain")
	require.NoError(t, lost.CheckBill(f.computeVMInvoice()))

	resumed := f.RunJobCommand(0, arguments...)
	require.Equal(t, job.ID, resumed.ID)
	require.Greater(t, resumed.SpentUSD, lost.SpentUSD)
	f.requireDone(resumed)
}

func TestKillingCopyAtEachProvisioningRequestLeavesNoUnpaidVM(t *testing.T) {
	t.Parallel()
	var (
		mutex                      sync.Mutex
		victim                     *os.Process
		fatalIndex, remainingCount int
	)
	config := fakecloud.Config{InterceptRequest: func(request *http.Request) int {
		mutex.Lock()
		defer mutex.Unlock()
		if request.FormValue("Filter.1.Name") == "tag-key" { // The first request of a rental.
			remainingCount = fatalIndex
			fatalIndex = 0
		}
		remainingCount--
		if remainingCount != 0 {
			return 0
		}
		_ = victim.Kill()
		return http.StatusServiceUnavailable
	}}
	f := newFixture(t, config, units.MB, "gs")
	// A small executable makes each attempt quick. No attempt gets as far as uploading it.
	f.runInit("", "--provider", "aws,gcp", "--gateway-binary", "/bin/true")
	// The last two attempts end at the two requests that follow the creation of the instance.
	const abandonedCount = 2
	for requestCount := 1; len(f.cloud.ListVMs()) < abandonedCount; requestCount++ {
		mutex.Lock()
		process := f.StartCommand(f.buildCopyArguments()...)
		victim = process.Process
		fatalIndex = requestCount
		mutex.Unlock()
		require.Equal(t, -1, process.WaitForResult().ExitCode)
		require.NoError(t, f.Ctx.Err())
		require.LessOrEqual(t, len(f.listExistingVMs()), 1)
	}
	for _, vm := range f.cloud.ListVMs() {
		require.NotZero(t, vm.TerminationTime, vm.Name)
	}

	f.RunJSONCommand(0, "init", "--gateway-binary", binaryPath)
	job := f.RunJobCommand(0, f.buildCopyArguments()...)
	f.requireDone(job)
	require.Greater(t, job.SpentUSD, ownCoordinatorUSD+float64(abandonedCount+1)*(0.01+0.18*(5*time.Minute).Hours()))
}
