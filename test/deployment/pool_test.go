package deployment

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestPlansUseOnlyHostsThatExist(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0.05, harness.ChooseAddresses(1)...)
	f.generateSource(10 * units.MB)
	f.startCoordinator(0, "--bootstrap")
	f.startHosts("source", "source", "relay", "west")
	job := f.runCopy(0, "--max-cost", "1", "--detach")
	f.WaitUntil("the job waits for a host", func() bool {
		return f.RunJobCommand(0, "job", "status",
			job.ID).Reason == "waiting for a VM in east: the provider has none"
	})
	f.startHosts("east")

	expectedVMs := map[string]int{"source": 2, "relay": 1, "west": 1, "east": 1}
	require.Equal(t, expectedVMs, f.requireDone(job).AdmittedPlan.VMs)
	f.waitForIdleHosts(5)
	plan := harness.RequireDocument[harness.Plan](f, 0, "plan", "--from=source", "--to=west", "--to=east", "--size=1GB",
		"--max-cost=10")
	require.Equal(t, expectedVMs, plan.VMs)

	f.writeFile("source/added", "content")
	repeated := f.requireDone(f.runCopy(0, "--max-cost", "1"))
	require.EqualValues(t, 1, repeated.Destinations[0].ObjectsNeeded)
	require.Equal(t, repeated.ID, f.RunJobCommand(0, "job", "report", repeated.ID).ID)
	require.Contains(t, harness.RequireDocument[struct{ URLs []string }](f, 0, "cluster", "page").URLs[0],
		"https://"+f.addresses[0])
}

func TestJobSurvivesLossOfLeaderAndHosts(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0.015, harness.ChooseAddresses(3)...)
	f.generateSource(50 * units.MB)
	var coordinators []machine
	for index := range f.addresses {
		coordinators = append(coordinators, f.startCoordinator(index, "--bootstrap"))
	}
	hosts := f.startHosts("relay", "west", "source", "source", "relay", "west", "east")
	f.waitForIdleHosts(len(hosts))
	job := f.runCopy(0, "--max-cost", "1", "--detach")

	f.WaitForDelivery(job.ID, 0.05)
	leaderIndex := slices.IndexFunc(f.GetStatus().Nodes, func(node harness.Node) bool { return node.Leader })
	coordinators[leaderIndex].killAndWait()
	f.WaitForDelivery(job.ID, 0.3)
	f.startCoordinator(leaderIndex)
	hosts[0].killAndWait()
	hosts[1].sendSignal(syscall.SIGSTOP)
	require.NoError(t, hosts[2].Process.Signal(syscall.SIGTERM))
	require.NoError(t, hosts[2].Wait())
	f.startHosts("source")

	require.NotEmpty(t, f.requireDone(job).FindEvents("gateway_lost"))
	hosts[1].sendSignal(syscall.SIGCONT)
	f.waitForIdleHosts(len(hosts) - 1)
	f.requireDone(job)
}

func TestRestartedHostIsUsedBeforeTheStopOfItsGatewayTimesOut(t *testing.T) {
	t.Parallel()
	const gbpsPerVM = 0.05
	f := newFixture(t, gbpsPerVM, harness.ChooseAddresses(1)...)
	network := buildProfile(gbpsPerVM).EditRegions(func(region *profile.Region) { region.VMBootTime = 2 * time.Minute })
	require.NoError(t, network.Save(f.JoinPath("profile")))
	f.generateSource(20 * units.MB)
	f.startCoordinator(0, "--bootstrap")
	hosts := f.startHosts("source", "west", "east")
	f.waitForIdleHosts(len(hosts))
	job := f.runCopy(0, "--max-cost", "1", "--detach")

	f.WaitForDelivery(job.ID, 0.05)
	hosts[0].killAndWait()
	f.startHosts("source")

	job = f.requireDone(job)
	require.NotEmpty(t, job.FindEvents("gateway_lost"))
	require.Empty(t, job.FindEvents("stop_unconfirmed"))
}

func TestInvalidSettingsAreRejectedWithTheirCause(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, harness.ChooseAddresses(1)...)
	f.startCoordinator(0, "--bootstrap")
	f.GetStatus()
	f.RunJSONCommand(0, "cluster", "credentials", f.JoinPath("keys"), "--region=aws:us-east-1")
	f.RunJSONCommand(0, "cluster", "credentials", f.JoinPath("other"), "--region=aws:us-east-1")
	selectCredentials := func(name string) string { return "--credentials=" + f.JoinPath(name) }
	coordinator := []string{
		"coordinator", "--state-dir", f.JoinPath("unused"),
		"--work-store", f.JoinPath("work"), selectCredentials("keys/authority.pem"),
	}
	for expected, arguments := range map[string][]string{
		"expected 1 or 3":                        append(coordinator, "--server=127.0.0.1:1,127.0.0.1:2"),
		"the coordinator ID is 0":                append(coordinator, "--server=127.0.0.1:1,127.0.0.1:2,127.0.0.1:3"),
		"the packet overhead is NaN":             append(coordinator, "--packet-overhead=NaN"),
		"requires --start-command":               append(coordinator, "--provisioner=command"),
		"is not a CA certificate":                append(coordinator, selectCredentials("keys/client.pem")),
		`role "client", expected "host"`:         {"gateway"},
		"--advertise":                            {"gateway", selectCredentials("keys/join-west.pem"), "--advertise=0.0.0.0"},
		`join credential: unknown region`:        {"gateway", selectCredentials("keys/join-aws:us-east-1.pem")},
		"signed by unknown authority":            {"gateway", selectCredentials("other/join-aws:us-east-1.pem")},
		"the credentials are not of the cluster": {"job", "list", selectCredentials("other/client.pem")},
		"expected HOST:PORT":                     {"job", "list", "--server=127.0.0.1"},
		"use one of them": {
			"job", "list", "--server", f.addresses[0], "--state-dir", f.JoinPath("unused"),
		},
		"HOPCOPY_BOOTSTRAP": {
			"job", "list", "--config", f.writeFile("invalid.env", "HOPCOPY_BOOTSTRAP=true\n"),
		},
		"applies to a local cluster": {"cluster", "down"},
		"is relative":                {"cp", "source=data", "west=" + f.JoinPath("west"), "--max-cost=1"},
	} {
		cli := f.CLI
		if slices.Contains(arguments, "--config") {
			cli.Flags = nil
		}
		result := cli.RunCommand(f.Ctx, arguments...)
		require.Positive(t, result.ExitCode, arguments)
		require.Contains(t, result.Stderr, expected)
	}
}
