// Package deployment tests clusters of separately started coordinators and gateway hosts, on real processes.
package deployment

import (
	"context"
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
	t         *testing.T
	ctx       context.Context
	root      string
	cli       harness.CLI
	addresses []string
}

// newFixture creates credentials and the profile of buildProfile.
func newFixture(t *testing.T, gbpsPerVM float64, addresses ...string) *fixture {
	f := &fixture{
		t: t, ctx: harness.NewTestContext(t), root: t.TempDir(), addresses: addresses, cli: harness.CLI{Binary: binaryPath},
	}
	require.NoError(t, buildProfile(gbpsPerVM).Save(f.joinPath("profile")))
	fetchDocument[any](f, 0, "cluster", "credentials", f.joinPath("keys"), "--profile", f.joinPath("profile"),
		"--region", strings.Join(regions, ","))
	fetchDocument[any](f, 0, "work-store", "init", f.joinPath("work"))
	f.cli.Flags = []string{"--config", f.writeFile("client.env",
		fmt.Sprintf("HOPCOPY_SERVER=%s\nHOPCOPY_CREDENTIALS=%s\n",
			strings.Join(addresses, ","), f.joinPath("keys/client.pem")))}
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

func (f *fixture) joinPath(name string) string { return filepath.Join(f.root, name) }

func (f *fixture) writeFile(name, content string) string {
	path := f.joinPath(name)
	require.NoError(f.t, os.MkdirAll(filepath.Dir(path), 0o755))
	// A concurrent fork would hold a script open for writing, which makes its execution fail.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	require.NoError(f.t, os.WriteFile(path, []byte(content), 0o755))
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
	log, err := os.CreateTemp(f.root, "*.log")
	require.NoError(f.t, err)
	defer log.Close()
	started := machine{exec.Command(arguments[0], arguments[1:]...)}
	started.Stderr = log
	started.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(f.t, started.Start())
	f.t.Cleanup(func() {
		started.killAndWait()
		harness.PrintLogOnFailure(f.t, fmt.Sprint(arguments), log.Name())
	})
	return started
}

func (f *fixture) startCoordinator(index int, flags ...string) machine {
	return f.startMachine(slices.Concat(f.cli.Wrapper, []string{
		binaryPath, "coordinator", "--server", strings.Join(f.addresses, ","), "--id", fmt.Sprint(index + 1),
		"--credentials", f.joinPath("keys/authority.pem"), "--profile", f.joinPath("profile"),
		"--state-dir", f.joinPath("state"), "--work-store", f.joinPath("work"),
	}, flags)...)
}

func (f *fixture) buildHostArguments(region string) []string {
	return []string{
		binaryPath, "gateway", "--server", strings.Join(f.addresses, ","),
		"--credentials", f.joinPath("keys/join-" + region + ".pem"),
	}
}

func (f *fixture) startHosts(regions ...string) (hosts []machine) {
	for _, region := range regions {
		hosts = append(hosts, f.startMachine(f.buildHostArguments(region)...))
	}
	return hosts
}

func fetchDocument[Document any](f *fixture, expectedExitCode int, arguments ...string) Document {
	f.t.Helper()
	return harness.RequireDocument[Document](f.ctx, f.t, f.cli, expectedExitCode, arguments...)
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	harness.WaitUntil(f.ctx, f.t, pollInterval, description, condition)
}

func (f *fixture) getStatus() harness.Status {
	return fetchDocument[harness.Status](f, 0, "cluster", "status")
}

func areIdle(hosts []harness.Host) bool {
	return !slices.ContainsFunc(hosts, func(host harness.Host) bool { return host.GatewayID != "" })
}

func (f *fixture) waitForIdleHosts(count int) {
	f.waitUntil(fmt.Sprint(count, " hosts are idle"), func() bool {
		hosts := f.getStatus().Hosts
		return len(hosts) == count && areIdle(hosts)
	})
}

func (f *fixture) generateSource(size units.Bytes) {
	spec := dataset.Spec{Seed: 11, TotalBytes: size, ObjectCount: 200, Content: dataset.ContentBinary}
	require.NoError(f.t, dataset.Generate(f.joinPath("source"), spec))
}

func (f *fixture) runCopy(expectedExitCode int, flags ...string) harness.Job {
	f.t.Helper()
	arguments := []string{
		"cp", "source=" + f.joinPath("source"), "west=" + f.joinPath("west"), "east=" + f.joinPath("east"),
	}
	return fetchDocument[harness.Job](f, expectedExitCode, append(arguments, flags...)...)
}

// waitForDelivery returns when the running job has delivered more than fraction of its bytes.
func (f *fixture) waitForDelivery(job harness.Job, fraction float64) {
	f.waitUntil("the job delivers data", func() bool {
		job = fetchDocument[harness.Job](f, 0, "job", "status", job.ID)
		require.Contains(f.t, []string{"listing", "running"}, job.State, job.Reason)
		return job.State == "running" && float64(job.Destinations[0].BytesDelivered) > fraction*float64(job.BytesTotal)
	})
}

// requireDone waits for the job, and checks its spend and every byte of both copies.
func (f *fixture) requireDone(job harness.Job) harness.Job {
	f.t.Helper()
	job = fetchDocument[harness.Job](f, 0, "job", "wait", job.ID)
	require.LessOrEqual(f.t, job.SpentUSD, job.MaxCostUSD)
	for _, destination := range job.Destinations {
		require.NoError(f.t, dataset.CompareTrees(f.joinPath("source"), f.joinPath(destination.Region)))
	}
	return job
}
