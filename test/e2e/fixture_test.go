// Package e2e tests the built binary on real processes.
package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud/dataset"
	"github.com/hopcopy/hopcopy/test/harness"
)

// In testdata/relay the direct links are slow, so every fast plan passes through relayRegion.
const (
	sourceRegion = "aws:source"
	relayRegion  = "aws:relay"
	// binaryVariable names a built binary to test.
	binaryVariable = "HOPCOPY_TEST_BINARY"
)

var (
	destinationRegions = []string{"gcp:west", "azure:east"}
	binaryPath         string
)

func TestMain(m *testing.M) {
	binaryPath = os.Getenv(binaryVariable)
	harness.RunWithBinary(&binaryPath, m.Run)
}

type fixture struct {
	harness.Fixture
	source       string
	destinations []string
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Fixture: harness.NewFixture(t, binaryPath, harness.TestTimeout)}
	f.UseLocalCluster()
	f.CLI.Flags = []string{"--profile", "testdata/relay"}
	f.source = f.JoinPath("source")
	f.destinations = []string{f.JoinPath("west"), f.JoinPath("east")}
	require.NoError(t, os.Mkdir(f.source, 0o755))
	return f
}

func (f *fixture) generateSource(size units.Bytes, objectCount int) {
	spec := dataset.Spec{Seed: 7, TotalBytes: size, ObjectCount: objectCount, Content: dataset.ContentBinary}
	require.NoError(f.T, dataset.Generate(f.source, spec))
}

func (f *fixture) writeSourceFile(key string, content []byte) string {
	path := filepath.Join(f.source, key)
	require.NoError(f.T, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(f.T, os.WriteFile(path, content, 0o644))
	return path
}

func (f *fixture) buildCopyArguments(flags ...string) []string {
	arguments := []string{"cp", "--json", sourceRegion + "=" + f.source}
	for index, path := range f.destinations {
		arguments = append(arguments, destinationRegions[index]+"="+path)
	}
	return append(arguments, flags...)
}

func (f *fixture) runCopy(expectedExitCode int, flags ...string) harness.Job {
	f.T.Helper()
	return f.RunJobCommand(expectedExitCode, f.buildCopyArguments(flags...)...)
}

// startSlowCluster makes a copy of 30 MB take at least 10 s instead of 4, for a test that stops it after startCopy.
func (f *fixture) startSlowCluster() { f.StartCluster("--scale", "0.4") }

// startCopy returns once a fifth of the bytes have been delivered to the first destination.
func (f *fixture) startCopy(flags ...string) (*harness.Process, harness.Job) {
	process := f.StartCommand(f.buildCopyArguments(flags...)...)
	var jobs []harness.Job
	f.WaitUntil("the job delivers data", func() bool {
		if len(f.GetStatus().Nodes) == 0 {
			return false
		}
		jobs = f.ListJobs()
		return len(jobs) == 1 && jobs[0].State != "listing" &&
			(jobs[0].State != "running" || jobs[0].Destinations[0].BytesDelivered > jobs[0].BytesTotal/5)
	})
	require.Equal(f.T, "running", jobs[0].State, jobs[0].Reason)
	return process, jobs[0]
}

func (f *fixture) findGateway(region string) harness.Node {
	nodes := f.GetStatus().Nodes
	index := slices.IndexFunc(nodes, func(node harness.Node) bool { return node.Region == region && node.PID > 0 })
	require.GreaterOrEqual(f.T, index, 0, "no gateway in %s", region)
	return nodes[index]
}

func (f *fixture) getInvoice(job harness.Job) harness.Invoice {
	return harness.RequireDocument[harness.Invoice](f, 0, "cluster", "invoice", "--job", job.ID)
}

func (f *fixture) requireWithinCap(job harness.Job) {
	f.T.Helper()
	require.NoError(f.T, job.CheckBill(f.getInvoice(job).TotalUSD))
}

// requireDone checks the job's counts, its bill, and every byte of both copies.
func (f *fixture) requireDone(job harness.Job) {
	f.T.Helper()
	require.Equal(f.T, "done", job.State, job.Reason)
	for index, destination := range job.Destinations {
		require.Equal(f.T, job.ObjectsTotal, destination.ObjectsVerified)
		require.Equal(f.T, job.BytesTotal, destination.BytesVerified)
		require.NoError(f.T, dataset.CompareTrees(f.source, f.destinations[index]))
	}
	f.requireWithinCap(job)
}

// readInodes returns the inode of each published file of a generated dataset. A recopied file gets a new one.
func (f *fixture) readInodes() (inodes []string) {
	for _, destination := range f.destinations {
		paths, err := filepath.Glob(filepath.Join(destination, "lane*/*/*"))
		require.NoError(f.T, err)
		for _, path := range paths {
			info, err := os.Stat(path)
			require.NoError(f.T, err)
			inodes = append(inodes, fmt.Sprint(path, ":", info.Sys().(*syscall.Stat_t).Ino))
		}
	}
	return inodes
}

// acquireLock holds a lock of the cluster, as another command or a node would.
func (f *fixture) acquireLock(name string) *os.File {
	directory := filepath.Join(f.CLI.StateDirectory, "run")
	require.NoError(f.T, os.MkdirAll(directory, 0o700))
	lock, err := os.Create(filepath.Join(directory, name))
	require.NoError(f.T, err)
	f.T.Cleanup(func() { lock.Close() })
	require.NoError(f.T, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	return lock
}
