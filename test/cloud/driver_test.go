package cloud

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/provision/providers"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

// listeningScript listens on the SSH port and then on the gateway port.
const listeningScript = `#!/bin/sh
exec perl -MIO::Socket::INET \
  -e '@sockets = map { IO::Socket::INET->new(LocalPort => $_, Listen => 9) } 22, 7401; sleep'`

type driverFixture struct {
	cloud.Driver
	cloud   *fakecloud.Cloud
	request cloud.Request
}

// testEachDriver runs test for each provider, with a prepared region of a new cloud that buildConfig describes.
func testEachDriver(
	t *testing.T, buildConfig func(region string) fakecloud.Config, test func(*testing.T, driverFixture),
) {
	for _, name := range []string{sourceRegion, gcpRegion, azureRegion, akamaiRegion} {
		testDriver(t, name, buildConfig(name), test)
	}
}

// testDriver runs test with the prepared region regionName of a new cloud.
func testDriver(t *testing.T, regionName string, config fakecloud.Config, test func(*testing.T, driverFixture)) {
	provider, region := cloud.SplitRegion(regionName)
	t.Run(provider, func(t *testing.T) {
		config.Regions = regions
		f := driverFixture{cloud: fakecloud.Start(t, config), request: cloud.Request{
			Name: "gw-1", Region: region, InstanceType: instanceTypes[provider], NetworkClass: networkClasses[provider],
			BootScript: listeningScript, TerminationTime: time.Now().Add(time.Hour),
		}}
		for _, variable := range f.cloud.WriteHome(t.TempDir()) {
			key, value, _ := strings.Cut(variable, "=")
			t.Setenv(key, value)
		}
		// The SDK has already resolved the paths of its files.
		t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.ExpandEnv("$HOME/.aws/credentials"))
		t.Setenv("AWS_CONFIG_FILE", os.DevNull)
		var err error
		f.Driver, err = providers.Connect(t.Context(), provider, "cluster-1")
		require.NoError(t, err)
		for range 2 {
			require.NoError(t, f.PrepareRegion(t.Context(), region))
		}
		test(t, f)
		require.NoError(t, cloud.DeleteCluster(t.Context(), map[string]cloud.Driver{provider: f.Driver}, io.Discard))
		require.Empty(t, f.cloud.ListResources())
		for _, vm := range f.cloud.ListVMs() {
			require.True(t, vm.IsDeleted)
		}
	})
}

func isPortOpen(vm cloud.VM, port string) bool {
	conn, err := net.DialTimeout("tcp", net.JoinHostPort(vm.Address, port), pollInterval)
	return err == nil && conn.Close() == nil
}

func requireRefusal(t *testing.T, expected provision.RefusalKind, err error) {
	t.Helper()
	refusal, isRefusal := errors.AsType[*provision.RefusalError](err)
	require.True(t, isRefusal, "%v", err)
	require.Equal(t, expected, refusal.Kind)
}

func TestDriverRentsVMsUpToTheQuota(t *testing.T) {
	limitQuota := func(region string) fakecloud.Config { return fakecloud.Config{VCPUQuotas: map[string]int{region: 64}} }
	testEachDriver(t, limitQuota, func(t *testing.T, f driverFixture) {
		ctx := harness.NewTestContext(t)
		quota, err := f.ReadVCPUQuota(ctx, "disabled", f.request.InstanceType)
		require.NoError(t, err)
		require.Zero(t, quota)
		quota, err = f.ReadVCPUQuota(ctx, f.request.Region, f.request.InstanceType)
		require.NoError(t, err)
		if f.request.InstanceType != instanceTypes["akamai"] {
			require.Equal(t, 64, quota)
		}

		var vm cloud.VM
		for _, f.request.Name = range []string{"gw-1", "gw-2"} {
			vm, err = cloud.RentVM(ctx, f, f.request)
			require.NoError(t, err)
		}
		f.request.Name = "gw-3"
		_, err = cloud.RentVM(ctx, f, f.request)
		requireRefusal(t, provision.RefusalQuota, err)
		vms, err := f.ListVMs(ctx)
		require.NoError(t, err)
		require.Len(t, vms, 2)

		harness.WaitUntil(ctx, t, pollInterval, "the gateway port is open", func() bool { return isPortOpen(vm, "7401") })
		require.False(t, isPortOpen(vm, "22"))
		for range 2 {
			require.NoError(t, f.DeleteVM(ctx, vm.Region, vm.Name))
		}
	})
}

func TestVMWithAnotherTypeOrNetworkIsDeleted(t *testing.T) {
	changeVM := func(string) fakecloud.Config {
		return fakecloud.Config{EditVM: func(vm *fakecloud.VM) {
			if !vm.HasCheapNetwork {
				vm.InstanceType = "larger"
			}
			vm.HasCheapNetwork = false
		}}
	}
	testEachDriver(t, changeVM, func(t *testing.T, f driverFixture) {
		_, err := cloud.RentVM(t.Context(), f, f.request)
		require.ErrorContains(t, err, "VM gw-1 has instance type")
		require.NotErrorIs(t, err, provision.ErrNoCapacity)
		require.True(t, f.cloud.ListVMs()[0].IsDeleted)
	})
}

func TestRejectionIsARefusalUnlessAnEarlierAttemptMayHaveSucceeded(t *testing.T) {
	var statuses atomic.Pointer[[]int]
	rejectStarts := func(string) fakecloud.Config {
		statuses.Store(new([]int))
		return fakecloud.Config{InterceptRequest: func(request *http.Request) int {
			pending := *statuses.Load()
			if len(pending) == 0 || request.Method == http.MethodGet || request.URL.Path == "/aws/SFN/" {
				return 0
			}
			statuses.Store(new(pending[1:]))
			return pending[0]
		}}
	}
	testEachDriver(t, rejectStarts, func(t *testing.T, f driverFixture) {
		statuses.Store(&[]int{http.StatusForbidden})
		_, err := cloud.RentVM(t.Context(), f, f.request)
		requireRefusal(t, provision.RefusalRequest, err)

		statuses.Store(&[]int{http.StatusBadGateway, http.StatusForbidden})
		_, err = cloud.RentVM(t.Context(), f, f.request)
		require.ErrorContains(t, err, "status 403")
		require.NotErrorIs(t, err, provision.ErrNoCapacity)
	})
}

func TestCallerThatDiesAtAnyRequestLeavesATerminationTimeExceptAsDocumented(t *testing.T) {
	var remainingCount atomic.Int64
	dropRequests := func(string) fakecloud.Config {
		remainingCount.Store(math.MaxInt64)
		return fakecloud.Config{InterceptRequest: func(*http.Request) int {
			if remainingCount.Add(-1) < 0 {
				return http.StatusForbidden
			}
			return 0
		}}
	}
	testEachDriver(t, dropRequests, func(t *testing.T, f driverFixture) {
		for requestCount, isStarted := int64(0), false; !isStarted; requestCount++ {
			remainingCount.Store(requestCount)
			f.request.Name = fmt.Sprint("gw-", requestCount)
			_, err := cloud.RentVM(t.Context(), f, f.request)
			isStarted = err == nil
		}
		remainingCount.Store(math.MaxInt64)
		for _, vm := range f.cloud.ListVMs() {
			if vm.Region == akamaiRegion {
				require.Zero(t, vm.TerminationTime)
			} else {
				require.WithinDuration(t, f.request.TerminationTime, vm.TerminationTime, time.Minute)
			}
		}
	})
}

func TestAkamaiVMHasNoTerminationTime(t *testing.T) {
	testDriver(t, akamaiRegion, fakecloud.Config{}, func(t *testing.T, f driverFixture) {
		_, err := cloud.RentVM(t.Context(), f, f.request)
		require.NoError(t, err)
		require.Zero(t, f.cloud.ListVMs()[0].TerminationTime)
	})
}
