package cloud

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/provision/providers"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/test/fakecloud"
	"github.com/hopcopy/hopcopy/test/harness"
)

func isSignedForRelayRegion(request *http.Request) bool {
	return strings.Contains(request.Header.Get("Authorization"), "/eu-west-1/")
}

func TestFailureOfAnUnusedAWSRegionBlocksNoCommand(t *testing.T) {
	t.Parallel()
	for name, isUnresponsive := range map[string]bool{"rejection": false, "no response": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fakecloud.Config{InterceptRequest: func(request *http.Request) int {
				if !isSignedForRelayRegion(request) {
					return 0
				}
				if isUnresponsive {
					select {
					case <-request.Context().Done():
					case <-t.Context().Done():
					}
				}
				return http.StatusUnauthorized
			}}, units.MB, "gs")
			f.runInit("", "--provider", "aws,gcp")
			f.requireDone(f.RunJobCommand(0, f.buildCopyArguments("--strategy", "direct")...))
			f.RunJSONCommand(0, "cleanup")
			require.Empty(t, f.cloud.ListResources())
		})
	}
}

func TestFailureOfAUsedAWSRegionIsReportedAndLeavesTheOthersUsable(t *testing.T) {
	var isFailing atomic.Bool
	config := fakecloud.Config{InterceptRequest: func(request *http.Request) int {
		if isFailing.Load() && isSignedForRelayRegion(request) {
			return http.StatusUnauthorized
		}
		return 0
	}}
	testDriver(t, relayRegion, config, func(t *testing.T, _ driverFixture) {
		ctx := harness.NewTestContext(t)
		isFailing.Store(true)
		defer isFailing.Store(false)
		drivers, err := providers.ConnectAll(ctx, []string{"aws"}, "cluster-1")
		require.NoError(t, err)
		require.ErrorContains(t, cloud.DeleteCluster(ctx, drivers, t.Output()), "eu-west-1")

		provisioner := cloud.New(cloud.Config{Drivers: drivers, Profile: buildProfile(), Logger: slog.Default()})
		_, err = provisioner.ListGateways(ctx)
		require.NoError(t, err)
		require.Equal(t, map[string]int{sourceRegion: 8}, provisioner.CountVMs())
	})
}

func TestFailingAWSRegionCountsAsUsedIfTheRolePredatesItsRegionTags(t *testing.T) {
	var isFailing atomic.Bool
	config := fakecloud.Config{InterceptRequest: func(request *http.Request) int {
		request.Form.Del("Tags.member.2.Key") // An earlier release gave the role only the cluster's tag.
		if request.FormValue("Action") == "TagRole" {
			return http.StatusOK
		}
		if isFailing.Load() && isSignedForRelayRegion(request) {
			return http.StatusUnauthorized
		}
		return 0
	}}
	testDriver(t, relayRegion, config, func(t *testing.T, _ driverFixture) {
		isFailing.Store(true)
		defer isFailing.Store(false)
		drivers, err := providers.ConnectAll(t.Context(), []string{"aws"}, "cluster-1")
		require.NoError(t, err)
		require.ErrorContains(t, cloud.DeleteCluster(t.Context(), drivers, t.Output()), "eu-west-1")
	})
}

// useRoleProfile makes the commands assume a role on AWS.
func (f *fixture) useRoleProfile() {
	require.NoError(f.T, os.WriteFile(f.JoinPath(".aws/config"), []byte("[profile role]\nregion = us-west-2\n"+
		"role_arn = arn:aws:iam::1:role/user\nsource_profile = default\n"), 0o600))
	f.CLI.Environment = append(f.CLI.Environment, "AWS_PROFILE=role", "AWS_CA_BUNDLE="+f.JoinPath("cloud.pem"))
}

func TestRoleProfileGetsAnHourAndPaysForNoMore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB, "gs")
	f.useRoleProfile()
	f.runInit("")
	result := f.RunCommand(f.buildCopyArguments("--max-cost", "1000", "--detach")...)
	require.Regexp(t, `for up to (1h0m|59m)0s \(\$0\.20`, result.Stderr)
	for _, vm := range f.listCoordinators() {
		require.Less(t, time.Until(vm.TerminationTime), time.Hour+time.Minute)
	}
}

func TestQuotaWithoutRoomForAGatewayRentsNothing(t *testing.T) {
	t.Parallel()
	// In the source's region, the coordinator and its standby take 4 vCPUs.
	for region, vcpuCount := range map[string]int{sourceRegion: 32, gcpRegion: 16} {
		t.Run(region, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, fakecloud.Config{VCPUQuotas: map[string]int{region: vcpuCount}}, units.MB, "gs")
			f.runInit("")
			result := f.RunCommand(append([]string{"doctor"}, f.locations...)...)
			require.Regexp(t, `FAILED +quota in `+region, result.Stdout)
			result = f.RequireExitCode(harness.ExitRefused, f.buildCopyArguments("--detach")...)
			require.Contains(t, result.Stderr, region)
			require.Empty(t, f.cloud.ListVMs())
		})
	}
}

func TestLinodeStartsWithEitherGenerationOfInterfaces(t *testing.T) {
	for _, generation := range []string{"legacy_config", "linode"} {
		testDriver(t, akamaiRegion, fakecloud.Config{LinodeGeneration: generation}, func(t *testing.T, f driverFixture) {
			ctx := harness.NewTestContext(t)
			vm, err := cloud.RentVM(ctx, f, f.request)
			require.NoError(t, err)
			harness.WaitUntil(ctx, t, pollInterval, "the gateway port is open", func() bool { return isPortOpen(vm, "7401") })
		})
	}
}

func TestExportedAzureTokenLetsAKeyOpenTheWorkStore(t *testing.T) {
	testDriver(t, azureRegion, fakecloud.Config{}, func(t *testing.T, f driverFixture) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		// The driver has its token, as after "az login". The VM has only what the driver exports.
		t.Setenv("AZURE_CLIENT_SECRET", "")
		exported, err := f.ExportCredentials(ctx)
		require.NoError(t, err)
		for name, value := range exported.Variables {
			t.Setenv(name, value)
		}
		_, err = providers.Connect(ctx, "azure", "cluster-1")
		require.NoError(t, err)

		address := f.cloud.StartServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		t.Setenv("AZURE_STORAGE_CONNECTION_STRING",
			"AccountName=account;AccountKey=a2V5;BlobEndpoint=http://"+address+"/account.blob.test")
		work, err := backend.Open(ctx, "az://work", store.Options{})
		require.NoError(t, err)
		require.NoError(t, work.Close())
	})
}
