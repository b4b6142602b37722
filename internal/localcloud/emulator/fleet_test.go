package emulator

import (
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
)

// hasExited also accepts a zombie, which an orphan remains when the init process does not reap it.
func hasExited(pid int) bool {
	state, _ := exec.Command("ps", "-o", "stat=", "-p", strconv.Itoa(pid)).Output()
	return syscall.Kill(pid, 0) != nil || strings.Contains(string(state), "Z")
}

func (c *testCloud) waitForFirstPID() (pid int) {
	c.waitUntil(func() bool {
		if vms := c.getStatus().Vms; len(vms) > 0 {
			pid = int(vms[0].Pid)
		}
		return pid > 0
	})
	return pid
}

func TestFrozenVMIsKilledAndBilledAtItsLeaseDeadline(t *testing.T) {
	t.Parallel()
	cloud := startTestCloud(t, buildTestProfile(nil))
	const lease = 2 * time.Second
	launch := buildLaunch("a1", "a", lease)
	require.NoError(t, cloud.startVM(launch))
	minLifetime := time.Until(time.Unix(0, launch.LeaseDeadlineUnixNanos))
	pid := cloud.waitForFirstPID()
	require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	cloud.waitUntil(func() bool { return len(cloud.getStatus().Vms) == 0 })
	require.True(t, hasExited(pid))
	require.GreaterOrEqual(t, cloud.readInvoice("").VMSeconds, minLifetime.Seconds())
	require.LessOrEqual(t, cloud.readInvoice("").VMSeconds, lease.Seconds())
}

func TestKilledEmulatorEndsItsVMsAndKeepsTheirBill(t *testing.T) {
	cloud, dialed, accepted := startConnectedPair(t)
	transferBytes(t, dialed, accepted, make([]byte, 1000))
	pid := cloud.waitForFirstPID()
	cloud.waitUntil(func() bool { return cloud.readInvoice("").VMSeconds > 0 })
	cloud.stopEmulator(syscall.SIGKILL)
	cloud.waitUntil(func() bool { return hasExited(pid) })
	invoice := cloud.readInvoice("")
	require.EqualValues(t, 1000, invoice.Links[0].Bytes)

	cloud.startEmulator()
	require.NoError(t, cloud.startVM(buildLaunch("a1", "a", time.Hour)))
	require.Empty(t, cloud.getStatus().Vms)
	require.Equal(t, invoice, cloud.readInvoice(""))
}

func TestBootTimeDelaysTheProcessAndIsBilled(t *testing.T) {
	t.Parallel()
	const bootTime = 300 * time.Millisecond
	cloud := startTestCloud(t, buildTestProfile(func(regions []profile.Region, _ []profile.Link) {
		regions[0].VMBootTime = bootTime
	}))
	cloud.attachGateway("a1")
	pid := cloud.waitForFirstPID()
	cloud.stopEmulator(syscall.SIGTERM)
	require.True(t, hasExited(pid))
	require.GreaterOrEqual(t, cloud.readInvoice("").VMSeconds, bootTime.Seconds())
}

func TestInvalidStartsAreRefusedAndNotBilled(t *testing.T) {
	t.Parallel()
	cloud := startTestCloud(t, buildTestProfile(nil))
	require.ErrorContains(t, cloud.startVM(buildLaunch("a/1", "a", time.Hour)), "does not match")
	require.ErrorContains(t, cloud.startVM(buildLaunch("z1", "z", time.Hour)), "unknown region")
	require.ErrorContains(t, cloud.startVM(buildLaunch("a1", "a", -time.Second)), "lease of gateway a1 ended")
	cloud.stopVM("a1")
	require.ErrorContains(t, cloud.startVM(buildLaunch("a1", "a", time.Hour)), "already stopped")
	require.Zero(t, cloud.readInvoice("").VMCount)
}

func TestAPIChecksTheCallersRole(t *testing.T) {
	t.Parallel()
	cloud := startTestCloud(t, buildTestProfile(nil))
	client := cloud.createClient(cloud.authority, pki.RoleClient, "operator")
	require.NoError(t, client.SetLinkFault(t.Context(), parseFault(t, "a", "b", `"cut": true`)))
	_, err := client.API.StartVM(t.Context(), connect.NewRequest(buildLaunch("a1", "a", time.Hour)))
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))

	_, err = cloud.createClient(cloud.authority, pki.RoleGateway, "a1").GetStatus(t.Context())
	require.Error(t, err)
	otherAuthority, err := pki.NewAuthority()
	require.NoError(t, err)
	_, err = cloud.createClient(otherAuthority, pki.RoleCoordinator, "coordinator-1").GetStatus(t.Context())
	require.Error(t, err)
}

func TestSecondEmulatorInADirectoryIsRefused(t *testing.T) {
	t.Parallel()
	cloud := startTestCloud(t, buildTestProfile(nil))
	require.ErrorContains(t, Run(t.Context(), Config{Directory: cloud.directory, Listener: listenOnLoopback(t)}),
		"another emulator")
}

func TestGatewaysOnOneVMShareItsMinimumBilling(t *testing.T) {
	t.Parallel()
	cloud := startTestCloud(t, buildTestProfile(func(regions []profile.Region, _ []profile.Link) {
		regions[0].MaxVMs, regions[0].VMMinimumBilling = 1, time.Hour
	}))
	first := buildLaunch("a1", "a", time.Hour)
	first.MayPassVm = true
	require.NoError(t, cloud.startVM(first))
	pid := cloud.waitForFirstPID()
	takeOver := func(id, previousID string) error {
		launch := buildLaunch(id, "a", time.Hour)
		launch.JobId, launch.PreviousGatewayId = "job-2", previousID
		return cloud.startVM(launch)
	}
	require.NoError(t, takeOver("a1.2", "a1"))
	cloud.stopVM("a1")
	require.True(t, hasExited(pid))
	require.False(t, hasExited(cloud.waitForFirstPID()), "the previous ID names no VM")
	for _, previousID := range []string{"a1", "a1.2", "a9"} {
		require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(takeOver("a1.3", previousID)), previousID)
	}
	cloud.stopVM("a1.2")
	require.Equal(t, 1, cloud.readInvoice("").VMCount)
	require.InDelta(t, 3.6, cloud.readInvoice(testJobID).VMUSD, 1e-9)
	require.Zero(t, cloud.readInvoice("job-2").VMUSD)
}
