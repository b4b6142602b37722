package e2e

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/harness"
)

type objectStatus struct {
	Key      string
	KeyBytes []byte `json:"key_base64"`
	Status   string
}

type verification struct {
	Complete          bool
	ObjectsVerified   int64 `json:"objects_verified"`
	BytesVerified     int64 `json:"bytes_verified"`
	Problems, Notices []objectStatus
	Marker            struct{ Partial bool }
}

type jobReport struct {
	Objects []objectStatus
	Bill    struct {
		Links, VMs   []struct{ USD float64 }
		RequestsUSD  float64 `json:"requests_usd"`
		ForfeitedUSD float64 `json:"forfeited_usd"`
	}
}

// getStatuses returns the status of each of the job's objects at one destination, by key.
func (f *fixture) getStatuses(job harness.Job, destinationIndex int) map[string]string {
	statuses := map[string]string{}
	for _, object := range harness.RequireDocument[jobReport](f, 0, "job", "report", job.ID,
		"--destination", destinationRegions[destinationIndex]).Objects {
		statuses[object.Key] = object.Status
	}
	return statuses
}

func TestNextCopyRepairsExactlyWhatVerifyFound(t *testing.T) {
	f := newFixture(t)
	content := bytes.Repeat([]byte("ACGT"), 500_000)
	f.writeSourceKeys("intact", "lane/missing")
	f.writeSourceFile("flipped", content)
	first := f.runCopy(0, "--max-cost", "1")
	require.EqualValues(t, 3,
		harness.RequireDocument[verification](f, 0, "verify", destinationRegions[1]+"="+f.destinations[1]).ObjectsVerified)

	flippedPath := filepath.Join(f.destinations[1], "flipped")
	info, err := os.Stat(flippedPath)
	require.NoError(t, err)
	content[1_234_567] ^= 1
	require.NoError(t, os.WriteFile(flippedPath, content, 0))
	require.NoError(t, os.Chtimes(flippedPath, info.ModTime(), info.ModTime()))
	require.NoError(t, os.Remove(filepath.Join(f.destinations[1], "lane/missing")))
	require.Equal(t, []objectStatus{{Key: "flipped", Status: "altered"}, {Key: "lane/missing", Status: "missing"}},
		harness.RequireDocument[verification](f, 1, "verify", f.destinations[1]).Problems)

	// The file has another version, so it may be the recipient's edit.
	require.Equal(t, map[string]string{"flipped": "failed", "intact": "unchanged", "lane/missing": "copied"},
		f.getStatuses(f.runCopy(1, "--max-cost", "1"), 1))
	repair := f.runCopy(0, "--max-cost", "1", "--existing", "replace")
	f.requireDone(repair)
	require.Zero(t, repair.Destinations[0].ObjectsNeeded)
	require.Equal(t, map[string]string{"flipped": "copied", "intact": "unchanged", "lane/missing": "unchanged"},
		f.getStatuses(repair, 1))
	require.Equal(t, map[string]string{"flipped": "copied", "intact": "copied", "lane/missing": "copied"},
		f.getStatuses(first, 1))
	require.True(t, harness.RequireDocument[verification](f, 0, "verify", f.destinations[1]).Complete)
	require.False(t, harness.RequireDocument[verification](f, 1, "verify", f.source).Complete)
}

func TestReportFormatsKeepEveryKey(t *testing.T) {
	f := newFixture(t)
	keys := []string{
		"=1+1", "@SUM(A1)", "-", "a,\"b\"", "back\\slash", "new\nline", "cr\rx", "\x1b[31mred", "\u009b2J", "<b>",
		"\xf8\xff", "é",
	}
	f.writeSourceKeys(keys...)
	f.writeSourceFile("large", bytes.Repeat([]byte("ACGT"), 700_001))
	require.NoError(t, os.Symlink("absent", filepath.Join(f.source, "link")))
	keys = append(keys, "large", "link")
	job := f.runCopy(0, "--max-cost", "1")
	readReport := func(format string) string {
		result := f.RequireExitCode(0, "job", "report", job.ID, "--format", format, "--destination", destinationRegions[0])
		require.True(t, format == "b3sum" || !strings.ContainsAny(result.Stdout, "\x1b\u009b\r"),
			"control character in format %s", format)
		return result.Stdout
	}

	var lineKeys, rowKeys []string
	for line := range strings.Lines(readReport("jsonl")) {
		var object objectStatus
		require.NoError(t, json.Unmarshal([]byte(line), &object))
		lineKeys = append(lineKeys, cmp.Or(string(object.KeyBytes), object.Key))
	}
	require.ElementsMatch(t, keys, lineKeys)
	rows, err := csv.NewReader(strings.NewReader(readReport("csv"))).ReadAll()
	require.NoError(t, err)
	for _, row := range rows[1:] {
		require.NotRegexp(t, `^[-=+@]`, row[0])
		exactKey, err := hex.DecodeString(row[slices.Index(rows[0], "key_hex")])
		require.NoError(t, err)
		rowKeys = append(rowKeys, cmp.Or(string(exactKey), row[0]))
	}
	require.ElementsMatch(t, keys, rowKeys)
	require.Regexp(t, `(?s)gcp:west +14 +0.*Share of gcp:west`, readReport("text"))
	require.Regexp(t, `(?s)gcp:west +14 +0.*Link aws:source -> .*VMs in aws:source.*Retries`,
		f.RunCommand("job", "report", job.ID).Stdout)

	bill := harness.RequireDocument[jobReport](f, 0, "job", "report", job.ID, "--format", "bill").Bill
	totalUSD := bill.RequestsUSD + bill.ForfeitedUSD
	for _, charge := range append(bill.Links, bill.VMs...) {
		totalUSD += charge.USD
	}
	require.InDelta(t, job.SpentUSD, totalUSD, 1e-12)

	harness.SkipWithoutPrograms(t, "b3sum")
	check := exec.CommandContext(f.Ctx, "b3sum", "-c")
	check.Dir = f.destinations[0]
	check.Stdin = strings.NewReader(readReport("b3sum"))
	output, err := check.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, len(keys)-2, bytes.Count(output, []byte(": OK\n")), "all but the link and the invalid UTF-8 name")
}

func TestModeAndTimeChangesAreCopiedWithoutPayload(t *testing.T) {
	f := newFixture(t)
	f.generateSource(2*units.MB, 20)
	require.NoError(t, os.Mkdir(filepath.Join(f.source, "empty"), 0o755))
	f.runCopy(0, "--max-cost", "1")
	inodes := f.readInodes()
	paths, err := filepath.Glob(filepath.Join(f.source, "lane*/*/*"))
	require.NoError(t, err)
	paths = append(paths, filepath.Join(f.source, "empty"))
	for index, path := range paths {
		if index%2 == 0 {
			require.NoError(t, os.Chmod(path, 0o711))
		} else {
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1e9, int64(index))))
		}
	}

	job := f.runCopy(0, "--max-cost", "1")
	f.requireDone(job)
	require.Equal(t, inodes, f.readInodes())
	for index, destination := range f.destinations {
		require.Zero(t, job.Destinations[index].BytesNeeded)
		for _, path := range paths {
			expected, expectedErr := os.Stat(path)
			actual, actualErr := os.Stat(destination + strings.TrimPrefix(path, f.source))
			require.NoError(t, cmp.Or(expectedErr, actualErr))
			require.Equal(t, []any{expected.Mode(), expected.ModTime()}, []any{actual.Mode(), actual.ModTime()}, path)
		}
	}
	statuses := f.getStatuses(f.runCopy(0, "--max-cost", "1"), 0)
	require.Len(t, statuses, len(paths))
	for key, status := range statuses {
		require.Equal(t, "unchanged", status, key)
	}
}

func TestCopyForgetsOnlyObjectsDeletedFromBothSides(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("both", "kept", "only-source", "unselected", "z-both")
	f.runCopy(0, "--max-cost", "1")
	f.writeSourceFile("both", []byte("a second receipt"))
	f.runCopy(0, "--max-cost", "1")
	for root, keys := range map[string][]string{
		f.source: {"both", "only-source", "z-both"}, f.destinations[0]: {"both", "unselected", "z-both"},
	} {
		for _, key := range keys {
			require.NoError(t, os.Remove(filepath.Join(root, key)))
		}
	}
	f.runCopy(0, "--max-cost", "1", "--exclude", "unselected")
	result := harness.RequireDocument[verification](f, 0, "verify", f.destinations[0])
	require.Equal(t, []objectStatus{
		{Key: "only-source", Status: "removed_at_source"}, {Key: "unselected", Status: "excluded_and_removed"},
	}, result.Notices)
	require.EqualValues(t, 2, result.ObjectsVerified)
	require.EqualValues(t, 5, harness.RequireDocument[verification](f, 0, "verify", f.destinations[1]).ObjectsVerified)
}

func TestNewReceiptsSupersedeThoseOfAClockThatWasAhead(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("a")
	f.runCopy(0, "--max-cost", "1")
	runs, err := filepath.Glob(filepath.Join(f.destinations[1], ".hopcopy/receipts/*"))
	require.NoError(t, err)
	require.Len(t, runs, 1)
	require.NoError(t, os.Rename(runs[0], filepath.Join(filepath.Dir(runs[0]), "8"+filepath.Base(runs[0])[1:])))

	f.writeSourceFile("a", []byte("edited"))
	f.requireDone(f.runCopy(0, "--max-cost", "1"))
	require.True(t, harness.RequireDocument[verification](f, 0, "verify", f.destinations[1]).Complete)
}
