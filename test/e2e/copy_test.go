package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/codec/codectest"
	"github.com/hopcopy/hopcopy/test/harness"
)

func generateBytes(size int) []byte { return codectest.GenerateNoise(uint64(byte(size)), size) }

func TestCopyThroughRelayThenRerunSendsNoPayload(t *testing.T) {
	f := newFixture(t)
	f.generateSource(30*units.MB, 300)
	// Walk order differs from byte order for these keys.
	for _, key := range []string{"a/b", "a-b", "a.b", "a0"} {
		f.writeSourceFile(key, []byte(key))
	}
	first := f.runCopy(0, "--max-cost", "1")
	f.requireDone(first)
	require.Positive(t, first.AdmittedPlan.VMs[relayRegion])
	require.Empty(t, f.GetStatus().Nodes)

	inodes := f.readInodes()
	second := f.runCopy(0, "--max-cost", "1")
	f.requireDone(second)
	require.NotEqual(t, first.ID, second.ID)
	require.Zero(t, second.Destinations[0].ObjectsNeeded+second.Destinations[1].ObjectsNeeded)
	require.Less(t, f.getInvoice(second).SumBytes(), first.BytesTotal/100)
	require.Equal(t, inodes, f.readInodes())
}

func TestSizesAroundEveryChunkSizeAreCopied(t *testing.T) {
	f := newFixture(t)
	sizes := []int{0, 1}
	for chunkSize := 64 << 10; chunkSize <= 4<<20; chunkSize *= 2 {
		sizes = append(sizes, chunkSize-1, chunkSize, chunkSize+1, 2*chunkSize)
	}
	for _, size := range sizes {
		f.writeSourceFile(fmt.Sprint(size), generateBytes(size))
	}
	f.requireDone(f.runCopy(0, "--max-cost", "1"))
}

func TestKeysKindsAndMetadataArePreserved(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{
		"bell\a", "line\nbreak", "100%25", "a+b", "caf\u00e9", "cafe\u0301", "\xff\xfe", "nested/.hopcopy/data",
	} {
		f.writeSourceFile(key, []byte(key))
	}
	f.writeSourceFile(".hopcopy/private", []byte("metadata of an earlier copy"))
	require.NoError(t, os.Symlink("../outside", filepath.Join(f.source, "link")))
	require.NoError(t, os.MkdirAll(filepath.Join(f.source, "empty/directory"), 0o755))
	script := f.writeSourceFile("script", nil)
	modificationTime := time.Unix(1700000000, 123456789)
	require.NoError(t, os.Chmod(script, 0o711))
	require.NoError(t, os.Chtimes(script, modificationTime, modificationTime))

	f.requireDone(f.runCopy(0, "--max-cost", "1"))
	require.NoFileExists(t, filepath.Join(f.destinations[0], ".hopcopy/private"))
	info, err := os.Stat(filepath.Join(f.destinations[1], "script"))
	require.NoError(t, err)
	require.EqualValues(t, 0o711, info.Mode())
	require.True(t, modificationTime.Equal(info.ModTime()))
}

func TestEmptySourceIsDone(t *testing.T) {
	f := newFixture(t)
	f.requireDone(f.runCopy(0, "--max-cost", "1"))
}

func TestEveryStrategyAndConstraintCopies(t *testing.T) {
	for name, flags := range map[string][]string{
		"unicast":  {"--max-cost", "1", "--strategy", "unicast"},
		"direct":   {"--max-cost", "1", "--strategy", "direct"},
		"floor":    {"--min-gbps", "0.008"},
		"deadline": {"--deadline", "20s", "--compress", "off"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.generateSource(8*units.MB, 50)
			f.requireDone(f.runCopy(0, flags...))
		})
	}
}

func TestSpecialFileFailsByNameAndOthersAreCopied(t *testing.T) {
	f := newFixture(t)
	f.writeSourceFile("regular", []byte("content"))
	require.NoError(t, syscall.Mkfifo(filepath.Join(f.source, "named-pipe"), 0o600))
	result := f.RunCommand(f.buildCopyArguments("--max-cost", "1")...)
	job, err := harness.DecodeResult[harness.Job](result, 1)
	require.NoError(t, err)
	require.EqualValues(t, 1, job.ObjectsFailed)
	require.Contains(t, result.Stdout, "named-pipe")
	require.FileExists(t, filepath.Join(f.destinations[1], "regular"))
}

func TestJobAboveCapIsRefusedBeforeAnyPayload(t *testing.T) {
	f := newFixture(t)
	content := generateBytes(40e6)
	for index := range 8 {
		content[0] = byte(index) // Equal files would be sent once.
		f.writeSourceFile(fmt.Sprint("object", index), content)
	}
	// The cheapest route costs $0.17 per GB, so this cap pays for 60 MB.
	job := f.runCopy(3, "--max-cost", "0.0102")
	require.Equal(t, "refused", job.State)
	require.Greater(t, job.RequiredCostUSD, 0.32*0.17)
	require.Less(t, f.getInvoice(job).SumBytes(), int64(units.MB))
	require.NoDirExists(t, f.destinations[0])
	f.requireWithinCap(job)
}

func TestStatedMinimumCapIsAcceptedAndSuffices(t *testing.T) {
	f := newFixture(t)
	f.generateSource(12*units.MB, 100)
	refused := f.runCopy(3, "--max-cost", "0.0015")
	f.requireDone(f.runCopy(0, "--max-cost", harness.FormatNumber(refused.RequiredCostUSD)))
}

func TestBadInputIsRejectedBeforeAnyProcessStarts(t *testing.T) {
	f := newFixture(t)
	source := sourceRegion + "=" + f.source
	destination := "gcp:west=" + f.destinations[0]
	alias := filepath.Join(t.TempDir(), "alias")
	require.NoError(t, os.Symlink(f.source, alias))
	filePath := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(filePath, nil, 0o644))
	for expectedMessage, arguments := range map[string][]string{
		"gcp:west":                  {source, "gcp:wset=" + f.destinations[0], "--max-cost", "1"},
		"/missing":                  {source + "/missing", destination, "--max-cost", "1"},
		"relative to the source":    {source, destination, "--max-cost", "1", "--exclude", f.source + "/private"},
		"file/: not a directory":    {source, "gcp:west=" + filePath, "--max-cost", "1"},
		"null/: not a directory":    {sourceRegion + "=" + os.DevNull, destination, "--max-cost", "1"},
		`/copy" is inside source`:   {source, "gcp:west=" + f.source + "/copy", "--max-cost", "1"},
		`/linked" is inside source`: {source, "gcp:west=" + alias + "/linked", "--max-cost", "1"},
		"is inside destination":     {source, destination, "azure:east=" + f.destinations[0] + "/inner", "--max-cost", "1"},
		"not negative":              {source, destination, "--max-cost", "-1"},
		"max-cost":                  {source, destination},
		"expected REGION=PATH":      {f.source, destination, "--max-cost", "1"},
		"ftp":                       {source, "gcp:west=ftp://host/path", "--max-cost", "1"},
	} {
		result := f.RequireExitCode(2, append([]string{"cp"}, arguments...)...)
		require.Contains(t, result.Stderr, expectedMessage)
	}
	f.writeSourceFile("regions.csv", []byte("region,provider\naws:source,aws\n"))
	f.CLI.Flags = []string{"--profile", f.source}
	result := f.RequireExitCode(2, "cp", source, destination, "--max-cost", "1")
	require.Contains(t, result.Stderr, "regions.csv")
	require.NoDirExists(t, f.CLI.StateDirectory)
}
