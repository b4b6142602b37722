package manual

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

const (
	printExitCode = "echo $?"
	// statusTimeout bounds the wait for a running job to reach its documented status.
	statusTimeout = time.Minute
	pollInterval  = 300 * time.Millisecond
)

var (
	jobIDPattern  = regexp.MustCompile(`\bjob-[0-9a-f]{12}\b`)
	sasURLPattern = regexp.MustCompile(`https://\S+sig=\S+`)
	// optionalProgramPattern matches the programs of the manual that a minimal system lacks.
	optionalProgramPattern = regexp.MustCompile(`\b(curl|jq)\b`)
)

// TestConsoleBlocksMatchTheBinary runs the console blocks of each page in order, in a new home directory. Another
// block whose first line is "# ~/PATH" is appended to that file.
func TestConsoleBlocksMatchTheBinary(t *testing.T) {
	t.Parallel()
	for _, p := range parsePages(t, "docs/*.md") {
		if !slices.ContainsFunc(p.codeBlocks, func(block codeBlock) bool { return block.language == "console" }) {
			continue
		}
		t.Run(filepath.Base(p.path), func(t *testing.T) {
			t.Parallel()
			s := newSession(t)
			code := fmt.Sprint(p.codeBlocks)
			harness.SkipWithoutPrograms(t, optionalProgramPattern.FindAllString(code, -1)...)
			if strings.Contains(code, "s3://") {
				s.startCloud()
			}
			needsInit := !strings.Contains(code, "$ hopcopy init")
			for _, block := range p.codeBlocks {
				if needsInit && strings.Contains(block.content, "s3://") {
					needsInit = false
					s.runSteps([]step{{command: "hopcopy init --region " + sourceRegion}})
				}
				require.NotEqual(t, "sh", block.language, "a task page must have its commands in console blocks")
				firstLine, _, _ := strings.Cut(block.content, "\n")
				if path, isFile := strings.CutPrefix(firstLine, "# ~/"); isFile {
					s.appendFile(path, sasURLPattern.ReplaceAllLiteralString(block.content, s.sasURL))
				} else if block.language == "console" {
					s.runSteps(parseTranscript(t, block.content))
				}
			}
		})
	}
}

// A session runs the commands of one page.
type session struct {
	// The Root of the Fixture is the home directory.
	harness.Fixture
	environment []string
	// sasURL and jobID replace the documented values. jobID is the last one that a cp has printed.
	sasURL, jobID string
	lastExitCode  int
}

func newSession(t *testing.T) *session {
	s := &session{Fixture: harness.NewFixture(t, binaryPath, harness.TestTimeout)}
	s.PollInterval = pollInterval
	s.environment = append(slices.Clone(harness.IsolatingEnvironment),
		"HOME="+s.Root, "PATH="+filepath.Dir(binaryPath)+":"+os.Getenv("PATH"))
	t.Cleanup(func() { harness.CLI{StateDirectory: filepath.Join(s.Root, "practice")}.KillProcesses() })
	return s
}

func (s *session) appendFile(relativePath, content string) {
	path := filepath.Join(s.Root, relativePath)
	require.NoError(s.T, os.MkdirAll(filepath.Dir(path), 0o700))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(s.T, err)
	_, err = file.WriteString(content)
	require.NoError(s.T, err)
	require.NoError(s.T, file.Close())
}

// runSteps expects exit code 0 of each command, unless the next one prints its exit code.
func (s *session) runSteps(steps []step) {
	for index, current := range steps {
		output := s.runCommand(current.command)
		if strings.HasPrefix(current.command, "hopcopy job status") {
			deadline := time.Now().Add(statusTimeout)
			s.WaitUntil("the job has the documented status", func() bool {
				output = s.runCommand(current.command)
				return len(current.findMissingLines(output)) == 0 || time.Now().After(deadline)
			})
		}
		s.T.Logf("$ %s\n%s", current.command, output)
		if index+1 == len(steps) || steps[index+1].command != printExitCode {
			require.Zero(s.T, s.lastExitCode, "exit code of %q", current.command)
		}
		assert.Empty(s.T, current.findMissingLines(output), "lines that %q did not print", current.command)
	}
}

// runCommand returns the standard output and standard error of commandLine, in which $? is s.lastExitCode.
func (s *session) runCommand(commandLine string) string {
	script := fmt.Sprintf("(exit %d); %s", s.lastExitCode, jobIDPattern.ReplaceAllString(commandLine, s.jobID))
	command := exec.CommandContext(s.Ctx, "bash", "-o", "pipefail", "-c", script)
	command.Dir = s.Root
	command.Env = s.environment
	output, err := command.CombinedOutput()
	require.NotNil(s.T, command.ProcessState, err)
	s.lastExitCode = command.ProcessState.ExitCode()
	if id := jobIDPattern.Find(output); id != nil && !strings.HasPrefix(commandLine, "hopcopy job") {
		s.jobID = string(id)
	}
	return string(output)
}
