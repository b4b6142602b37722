package cloud

import (
	"flag"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

var coversAllSteps = flag.Bool("all-steps", false, "kill the coordinator and cp at every provisioning step")

// variablePattern matches the parts of a request's path that differ between runs.
var variablePattern = regexp.MustCompile(`(gw|coordinator|cluster|probe)-\w+|/\d+$`)

// A stepRecorder names each request that changes a resource, such as "coordinator POST /aws/EC2/RunInstances 2".
type stepRecorder struct {
	mutex  sync.Mutex
	counts map[string]int
	steps  []string
}

// recordStep returns an empty name for a request that only reads.
func (r *stepRecorder) recordStep(caller string, request *http.Request) string {
	action := request.FormValue("Action") + strings.TrimPrefix(request.Header.Get("X-Amz-Target"), "AWSStepFunctions.")
	if request.Method == http.MethodGet || strings.HasPrefix(action, "Describe") || strings.HasPrefix(action, "Get") ||
		strings.HasSuffix(request.URL.Path, "/token") || strings.Contains(request.URL.Path, "SERVICE_QUOTAS") {
		return ""
	}
	kind := fmt.Sprint(caller, " ", request.Method, " ", variablePattern.ReplaceAllString(request.URL.Path, "$1"), action)
	r.counts[kind]++
	step := fmt.Sprint(kind, " ", r.counts[kind])
	r.steps = append(r.steps, step)
	return step
}

// crashAtStep runs a job on all four providers. At the first step that fatalPattern matches, it kills cp, the
// coordinator and its standby, after which the provider still applies that request. It returns the steps that were reached.
func crashAtStep(t *testing.T, fatalPattern string) (f *fixture, steps []string, hasCrashed bool) {
	recorder := stepRecorder{counts: map[string]int{}}
	fatalSteps := regexp.MustCompile(fatalPattern)
	var process *harness.Process
	var isDead atomic.Bool
	var hasCopyExited atomic.Bool
	f = newFixture(t, fakecloud.Config{InterceptRequest: func(request *http.Request) int {
		recorder.mutex.Lock()
		defer recorder.mutex.Unlock()
		caller := "coordinator"
		if strings.HasPrefix(request.RemoteAddr, f.cloud.Address+":") {
			caller = "cp"
		}
		switch {
		case caller == "cp" && hasCopyExited.Load():
		case isDead.Load():
			return http.StatusServiceUnavailable
		case fatalSteps.MatchString(recorder.recordStep(caller, request)):
			isDead.Store(true)
			_ = process.Process.Kill()
			f.applyToCoordinators((*fakecloud.Cloud).HangVM)
		}
		return 0
	}}, 10*units.MB, "gs", "az")
	f.runInit("")
	recorder.mutex.Lock()
	process = f.StartCommand(f.buildCopyArguments("--relay-provider", "akamai")...)
	recorder.mutex.Unlock()
	result := process.WaitForResult()
	f.cloud.WaitForRequests()
	hasCopyExited.Store(true)
	require.True(t, isDead.Load() || result.ExitCode == 0, result.Stderr)
	return f, recorder.steps, isDead.Load()
}

// requireBoundedBill checks what the VMs would bill if all of them hung and no command ever ran again.
// The VMs without a termination time must be those that docs/clouds.md names.
func (f *fixture) requireBoundedBill() {
	var invoiceUSD float64
	vms := f.cloud.ListVMs()
	for _, vm := range vms {
		billedTime := vm.ComputeBilledTime()
		if vm.TerminationTime.IsZero() {
			require.Equal(f.T, akamaiRegion, vm.Region, "%s has no termination time", vm.Name)
		}
		if !vm.TerminationTime.IsZero() && !vm.IsDeleted {
			billedTime = vm.TerminationTime.Sub(vm.StartTime) + fakecloud.TerminationDelay
		}
		invoiceUSD += computeVMCost(vm, billedTime)
	}

	f.RunJSONCommand(0, "cleanup")
	require.Empty(f.T, f.listExistingVMs())
	require.Empty(f.T, f.cloud.ListResources())
	if jobs := f.ListJobs(); len(jobs) > 0 {
		require.NoError(f.T, jobs[0].CheckBill(invoiceUSD))
	} else {
		require.LessOrEqual(f.T, len(vms), 1)
		require.LessOrEqual(f.T, invoiceUSD, ownCoordinatorUSD)
	}
}

func TestKillingTheCoordinatorAtAProvisioningStepLeavesOnlyPrepaidVMs(t *testing.T) {
	t.Parallel()
	fatalPatterns := []string{
		"coordinator POST /aws/EC2/RunInstances 3", "coordinator PUT .*/deployments/gw 1",
		"coordinator POST /akamai/v4/linode/instances 1", "coordinator DELETE /gcp/.*/instances/gw 1",
	}
	if *coversAllSteps {
		_, fatalPatterns, _ = crashAtStep(t, "no step")
	}
	for _, pattern := range fatalPatterns {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			f, steps, hasCrashed := crashAtStep(t, "^"+pattern+"$")
			if !hasCrashed && *coversAllSteps {
				t.Skip("this run rented other VMs than the recorded one")
			}
			require.True(t, hasCrashed, "the steps were %q", steps)
			f.requireBoundedBill()
		})
	}
}
