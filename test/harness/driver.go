// Package harness runs the hopcopy binary as a user would, for tests and benchmarks.
// It imports nothing from the product, and knows only the documented commands and JSON fields.
package harness

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
)

// The exit codes of a job that has not failed and is not done.
const (
	ExitRefused = 3
	ExitPaused  = 4
)

// IsolatingEnvironment keeps the credential chains of the cloud SDKs from contacting an instance metadata service.
var IsolatingEnvironment = []string{
	"AWS_EC2_METADATA_DISABLED=true", "AZURE_TOKEN_CREDENTIALS=EnvironmentCredential", "GCE_METADATA_HOST=127.0.0.1:1",
}

// CLI runs commands against one state directory, or against a remote cluster if StateDirectory is empty.
type CLI struct {
	Binary         string
	StateDirectory string
	// Flags are added to every command, for example --profile and --scale.
	Flags []string
	// Wrapper is a command that runs the binary, such as nsenter. It may be empty.
	Wrapper []string
	// Environment holds NAME=VALUE pairs that are added to this process's environment.
	Environment []string
}

// Result is the outcome of one command.
type Result struct {
	ExitCode       int
	Stdout, Stderr string
}

// Process is a command that has been started.
type Process struct {
	*exec.Cmd
	stdout, stderr lockedBuffer
	startErr       error
}

// A lockedBuffer can be read while a process writes to it.
type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(content []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(content)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

// ReadStderr returns what the command has printed there so far.
func (p *Process) ReadStderr() string { return p.stderr.String() }

// BuildCommand returns hopcopy with the arguments, for a caller that streams its output. The end of ctx kills it.
func (c CLI) BuildCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	arguments = slices.Concat(c.Wrapper, []string{c.Binary}, arguments, c.Flags)
	if c.StateDirectory != "" {
		arguments = append(arguments, "--state-dir", c.StateDirectory)
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env = slices.Concat(os.Environ(), IsolatingEnvironment, c.Environment)
	return command
}

// StartCommand starts hopcopy with the arguments. The end of ctx kills it.
func (c CLI) StartCommand(ctx context.Context, arguments ...string) *Process {
	process := &Process{Cmd: c.BuildCommand(ctx, arguments...)}
	process.Stdout = &process.stdout
	process.Stderr = &process.stderr
	process.startErr = process.Start()
	return process
}

// WaitForResult waits for the command to exit. The exit code is -1 if it was killed or did not start.
func (p *Process) WaitForResult() Result {
	if p.startErr != nil {
		return Result{ExitCode: -1, Stderr: p.startErr.Error()}
	}
	// The exit code carries the error.
	_ = p.Wait()
	return Result{ExitCode: p.ProcessState.ExitCode(), Stdout: p.stdout.String(), Stderr: p.stderr.String()}
}

// RunCommand runs hopcopy with the arguments.
func (c CLI) RunCommand(ctx context.Context, arguments ...string) Result {
	return c.StartCommand(ctx, arguments...).WaitForResult()
}

// DecodeResult checks the exit code of a --json command and decodes its output.
func DecodeResult[Document any](result Result, expectedExitCode int) (Document, error) {
	var document Document
	err := json.Unmarshal([]byte(result.Stdout), &document)
	if result.ExitCode != expectedExitCode {
		err = errors.Join(fmt.Errorf("exit code is %d, expected %d:\n%s", result.ExitCode, expectedExitCode, result.Stderr),
			err)
	}
	return document, err
}

// FetchDocument runs a command with --json, expects exit code 0 and decodes the output.
func FetchDocument[Document any](ctx context.Context, cli CLI, arguments ...string) (Document, error) {
	return DecodeResult[Document](cli.RunCommand(ctx, append(slices.Clone(arguments), "--json")...), 0)
}

// FormatNumber formats a flag's value without loss.
func FormatNumber(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }

// FormatPlanArguments returns a "plan --json" command without a constraint. regions starts with the source's.
func FormatPlanArguments(regions []string, sizeBytes, objectCount int64) []string {
	arguments := []string{
		"plan", "--json", "--from", regions[0], "--size", fmt.Sprint(sizeBytes), "--objects", fmt.Sprint(objectCount),
	}
	for _, region := range regions[1:] {
		arguments = append(arguments, "--to", region)
	}
	return arguments
}
