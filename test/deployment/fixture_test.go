// Package deployment tests clusters of separately started coordinators and gateway hosts, on real processes.
package deployment

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/plan/profile/profiletest"
	"github.com/hopcopy/hopcopy/test/harness"
)

const (
	// usdPerGB is the price of every link, so that money converts to bytes.
	usdPerGB     = 0.1
	pollInterval = 50 * time.Millisecond
)

var (
	// No test starts a host in the region "vacant".
	regions    = []string{"source", "relay", "vacant", "west", "east"}
	binaryPath string
)

func TestMain(m *testing.M) {
	harness.RunWithBinary(&binaryPath, m.Run)
}

type fixture struct {
	harness.Fixture
	addresses []string
}

// newFixture creates credentials and the profile of buildProfile.
func newFixture(t *testing.T, gbpsPerVM float64, addresses ...string) *fixture {
	f := &fixture{Fixture: harness.NewFixture(t, binaryPath, harness.TestTimeout), addresses: addresses}
	f.PollInterval = pollInterval
	require.NoError(t, buildProfile(gbpsPerVM).Save(f.JoinPath("profile")))
	f.RunJSONCommand(0, "cluster", "credentials", f.JoinPath("keys"), "--profile", f.JoinPath("profile"),
		"--region", strings.Join(regions, ","))
	f.RunJSONCommand(0, "work-store", "init", f.JoinPath("work"))
	f.CLI.Flags = []string{"--config", f.writeFile("client.env",
		fmt.Sprintf("HOPCOPY_SERVER=%s\nHOPCOPY_CREDENTIALS=%s\n",
			strings.Join(addresses, ","), f.JoinPath("keys/client.pem")))}
	return f
}

// buildProfile returns a full mesh in which the source's direct links have a fifth of gbpsPerVM.
func buildProfile(gbpsPerVM float64) *profile.Profile {
	rate := units.Gbps(gbpsPerVM)
	return profiletest.Mesh{
		Names:  regions,
		Region: profile.Region{MaxVMs: 3, VMEgress: rate, VMIngress: 2 * rate},
		Link:   profile.Link{RatePerVM: rate, Price: usdPerGB, RTT: 5 * time.Millisecond},
		EditLink: func(link *profile.Link) {
			if link.Src == "source" && (link.Dst == "west" || link.Dst == "east") {
				link.RatePerVM /= 5
			}
		},
	}.BuildProfile()
}

func (f *fixture) writeFile(name, content string) string {
	path := f.JoinPath(name)
	require.NoError(f.T, os.MkdirAll(filepath.Dir(path), 0o755))
	// A concurrent fork would hold a script open for writing, which makes its execution fail.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	require.NoError(f.T, os.WriteFile(path, []byte(content), 0o755))
	return path
}

// A machine is a process group.
type machine struct{ *exec.Cmd }

func (m machine) sendSignal(signal syscall.Signal) {
	if m.ProcessState == nil {
		_ = syscall.Kill(-m.Process.Pid, signal)
	}
}

func (m machine) killAndWait() {
	m.sendSignal(syscall.SIGKILL)
	_ = m.Wait()
}

func (f *fixture) startMachine(arguments ...string) machine {
	log, err := os.CreateTemp(f.Root, "*.log")
	require.NoError(f.T, err)
	defer log.Close()
	started := machine{exec.Command(arguments[0], arguments[1:]...)}
	started.Stderr = log
	started.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(f.T, started.Start())
	f.T.Cleanup(func() {
		started.killAndWait()
		harness.PrintLogOnFailure(f.T, fmt.Sprint(arguments), log.Name())
	})
	return started
}

func (f *fixture) startCoordinator(index int, flags ...string) machine {
	return f.startMachine(slices.Concat(f.CLI.Wrapper, []string{
		binaryPath, "coordinator", "--server", strings.Join(f.addresses, ","), "--id", fmt.Sprint(index + 1),
		"--credentials", f.JoinPath("keys/authority.pem"), "--profile", f.JoinPath("profile"),
		"--state-dir", f.JoinPath("state"), "--work-store", f.JoinPath("work"),
	}, flags)...)
}

func (f *fixture) buildHostArguments(region string) []string {
	return []string{
		binaryPath, "gateway", "--server", strings.Join(f.addresses, ","),
		"--credentials", f.JoinPath("keys/join-" + region + ".pem"),
	}
}

func (f *fixture) startHosts(regions ...string) (hosts []machine) {
	for _, region := range regions {
		hosts = append(hosts, f.startMachine(f.buildHostArguments(region)...))
	}
	return hosts
}

func areIdle(hosts []harness.Host) bool {
	return !slices.ContainsFunc(hosts, func(host harness.Host) bool { return host.GatewayID != "" })
}

func (f *fixture) waitForIdleHosts(count int) {
	f.WaitUntil(fmt.Sprint(count, " hosts are idle"), func() bool {
		hosts := f.GetStatus().Hosts
		return len(hosts) == count && areIdle(hosts)
	})
}

func (f *fixture) generateSource(size units.Bytes) {
	spec := dataset.Spec{Seed: 11, TotalBytes: size, ObjectCount: 200, Content: dataset.ContentBinary}
	require.NoError(f.T, dataset.Generate(f.JoinPath("source"), spec))
}

func (f *fixture) runCopy(expectedExitCode int, flags ...string) harness.Job {
	f.T.Helper()
	arguments := []string{
		"cp", "source=" + f.JoinPath("source"), "west=" + f.JoinPath("west"), "east=" + f.JoinPath("east"),
	}
	return f.RunJobCommand(expectedExitCode, append(arguments, flags...)...)
}

// requireDone waits for the job, and checks its spend and every byte of both copies.
func (f *fixture) requireDone(job harness.Job) harness.Job {
	f.T.Helper()
	job = f.RunJobCommand(0, "job", "wait", job.ID)
	require.LessOrEqual(f.T, job.SpentUSD, job.MaxCostUSD)
	for _, destination := range job.Destinations {
		require.NoError(f.T, dataset.CompareTrees(f.JoinPath("source"), f.JoinPath(destination.Region)))
	}
	return job
}
