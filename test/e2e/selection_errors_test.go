package e2e

import (
	"crypto/md5"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMistakenSelectionSendsNothing(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("private/patients.csv", "s1.vcf")
	misplacedList := f.writeList(fmt.Sprintf("%x  source/s1.vcf\n", md5.Sum(nil)))
	for index, test := range []struct {
		flags            []string
		expectedExitCode int
		expectedMessage  string
	}{
		{[]string{"--exclude", "source/private/*"}, 2, "write '/private/*'"},
		{[]string{"--exclude", "source/private/*", "--dry-run"}, 2, "write '/private/*'"},
		{[]string{"--include", "*.vcf", "--exclude", "tmp/"}, 2, "--exclude 'tmp/' --exclude '*' to skip them"},
		{[]string{"--exclude", "*", "--include", "*.vcf"}, 2, "--include '*.vcf' can never apply"},
		{[]string{"--include", "*.bam"}, 2, "no key of the source is selected"},
		{[]string{"--files-from", f.writeList("\n")}, 2, "no key of the source is selected"},
		{[]string{"--include", "/s1.vcf", "--checksums", misplacedList}, 2, "--checksums checks nothing"},
	} {
		f.destinations = []string{filepath.Join(filepath.Dir(f.source), fmt.Sprint("copy-", index))}
		result := f.RunCommand(f.buildCopyArguments(append(test.flags, "--max-cost", "1")...)...)
		assert.Equal(t, test.expectedExitCode, result.ExitCode, "%q: %s", test.flags, result.Stderr)
		assert.Contains(t, result.Stderr, test.expectedMessage)
		assert.NoDirExists(t, f.destinations[0])
	}
}

func TestJobReportsMatchAndChecksumCounts(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("calls.zarr/0/0", "calls.zarr/tmp/1", "calls.zarr/.zattrs", "other")
	list := f.writeList(fmt.Sprintf("%x  calls.zarr/0/0\n%[1]x  other\n", md5.Sum([]byte("calls.zarr/0/0"))))
	result := f.RunCommand(f.buildCopyArguments("--max-cost", "1", "--json=false", "--checksums", list,
		"--exclude", "tmp/", "--exclude", "*.log", "--include", "*.zarr/")...)
	require.Zero(t, result.ExitCode, result.Stderr)
	f.requirePublishedFiles("calls.zarr/0/0", "calls.zarr/.zattrs")
	require.Regexp(t, `(?s)'tmp/' matched 1 .*log' matched 0 .*zarr/' matched 2 .*1 of 2 objects checked`, result.Stdout)
}
