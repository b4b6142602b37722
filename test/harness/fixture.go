package harness

import (
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const defaultPollInterval = 100 * time.Millisecond

// Fixture runs the commands of one test, and fails it on an unexpected result. Each process-level suite embeds it by
// value, so that a copy of the suite's fixture can have another CLI.
type Fixture struct {
	T *testing.T
	// Ctx ends at the test's timeout, or after the cleanups that were registered since NewFixture.
	Ctx context.Context
	CLI CLI
	// Root is a temporary directory whose path has no symbolic link.
	Root         string
	PollInterval time.Duration
}

// NewFixture returns a fixture without a cluster. Its commands are killed once timeout has elapsed.
func NewFixture(t *testing.T, binaryPath string, timeout time.Duration) Fixture {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	t.Cleanup(cancel)
	return Fixture{T: t, Ctx: ctx, CLI: CLI{Binary: binaryPath}, Root: root, PollInterval: defaultPollInterval}
}

// UseLocalCluster directs all commands to a state directory below Root. At the end of the test, it stops that cluster,
// and prints its logs if the test has failed.
func (f *Fixture) UseLocalCluster() {
	f.CLI.StateDirectory = f.JoinPath("state")
	f.T.Cleanup(func() {
		assert.NoError(f.T, f.CLI.StopCluster())
		_ = filepath.WalkDir(f.CLI.StateDirectory, func(path string, _ fs.DirEntry, _ error) error {
			if filepath.Ext(path) == ".log" {
				PrintLogOnFailure(f.T, filepath.Base(path), path)
			}
			return nil
		})
	})
}

// WithCLI returns a copy of f that runs its commands with cli.
func (f *Fixture) WithCLI(cli CLI) *Fixture {
	other := *f
	other.CLI = cli
	return &other
}

// JoinPath returns the path of name below Root.
func (f *Fixture) JoinPath(name string) string { return filepath.Join(f.Root, name) }

// WaitUntil polls condition until it is true. It fails the test at its timeout.
func (f *Fixture) WaitUntil(description string, condition func() bool) {
	f.T.Helper()
	WaitUntil(f.Ctx, f.T, f.PollInterval, description, condition)
}

// StartCommand starts hopcopy with the arguments.
func (f *Fixture) StartCommand(arguments ...string) *Process {
	return f.CLI.StartCommand(f.Ctx, arguments...)
}

// RunCommand runs hopcopy with the arguments, and accepts any exit code.
func (f *Fixture) RunCommand(arguments ...string) Result {
	return f.CLI.RunCommand(f.Ctx, arguments...)
}

// RequireExitCode runs hopcopy with the arguments. It fails the test on another exit code.
func (f *Fixture) RequireExitCode(expectedExitCode int, arguments ...string) Result {
	f.T.Helper()
	result := f.RunCommand(arguments...)
	require.Equal(f.T, expectedExitCode, result.ExitCode, "%q printed:\n%s%s", arguments, result.Stdout, result.Stderr)
	return result
}

// FixtureProvider is a Fixture, or a type that embeds one.
type FixtureProvider interface{ getFixture() *Fixture }

func (f *Fixture) getFixture() *Fixture { return f }

// RequireDocument runs a command with --json and decodes its output. It fails the test on another exit code.
func RequireDocument[Document any](provider FixtureProvider, expectedExitCode int, arguments ...string) Document {
	f := provider.getFixture()
	f.T.Helper()
	document, err := DecodeResult[Document](f.RunCommand(append(slices.Clone(arguments), "--json")...), expectedExitCode)
	require.NoError(f.T, err)
	return document
}

// RunJSONCommand is RequireDocument for a document that only has to be valid JSON.
func (f *Fixture) RunJSONCommand(expectedExitCode int, arguments ...string) {
	f.T.Helper()
	RequireDocument[any](f, expectedExitCode, arguments...)
}

// RunJobCommand is RequireDocument for a command that prints a job.
func (f *Fixture) RunJobCommand(expectedExitCode int, arguments ...string) Job {
	f.T.Helper()
	return RequireDocument[Job](f, expectedExitCode, arguments...)
}

// StartCluster starts the processes of the local cluster that are not running, and leaves them in the background.
func (f *Fixture) StartCluster(flags ...string) Status {
	f.T.Helper()
	return RequireDocument[Status](f, 0, append([]string{"cluster", "up", "--detach"}, flags...)...)
}

// GetStatus runs "cluster status".
func (f *Fixture) GetStatus() Status {
	f.T.Helper()
	return RequireDocument[Status](f, 0, "cluster", "status")
}

// GetJob runs "job status".
func (f *Fixture) GetJob(jobID string) Job {
	f.T.Helper()
	return f.RunJobCommand(0, "job", "status", jobID)
}

// ListJobs runs "job list".
func (f *Fixture) ListJobs(flags ...string) []Job {
	f.T.Helper()
	return RequireDocument[JobList](f, 0, append([]string{"job", "list"}, flags...)...).Jobs
}

// WaitForJob waits for the exit of a --json command that prints a job. It fails the test on another exit code.
func (f *Fixture) WaitForJob(process *Process, expectedExitCode int) Job {
	f.T.Helper()
	job, err := DecodeResult[Job](process.WaitForResult(), expectedExitCode)
	require.NoError(f.T, err)
	return job
}

// WaitForDelivery waits until the job's first destination has more than fraction of its bytes. It fails the test if
// the job stops first.
func (f *Fixture) WaitForDelivery(jobID string, fraction float64) {
	f.T.Helper()
	f.WaitUntil("the job delivers data", func() bool {
		job := f.GetJob(jobID)
		require.False(f.T, job.HasStopped(), "%+v", job)
		return job.State == "running" && float64(job.Destinations[0].BytesDelivered) > fraction*float64(job.BytesTotal)
	})
}
