package e2e

import (
	"bytes"
	"encoding/csv"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/test/harness"
)

type historyRow struct {
	Key, Partner, Destination, Status, Blake3, Time string
	JobID                                           string `json:"job_id"`
}

// listHistory returns the key, the partner, the job and the status of each row.
func (f *fixture) listHistory(arguments ...string) (rows []string) {
	for _, row := range harness.RequireDocument[struct{ Deliveries []historyRow }](f, 0, append([]string{"history"},
		arguments...)...).Deliveries {
		require.Len(f.T, row.Blake3, 64)
		require.NotEmpty(f.T, row.Time)
		rows = append(rows, strings.Join([]string{row.Key, row.Partner, row.JobID, row.Status}, " "))
	}
	return rows
}

// forgeReceipts applies forge to each receipt below directory.
func forgeReceipts(t *testing.T, directory string, forge func(*receipt.Receipt)) {
	forgedCount := 0
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ os.DirEntry, _ error) error {
		content, _ := os.ReadFile(path)
		receipts, _ := receipt.Decode(content)
		if len(receipts) == 0 {
			return nil
		}
		for i := range receipts {
			forge(&receipts[i])
		}
		forgedCount++
		return os.WriteFile(path, receipt.Encode(receipts), 0o600)
	}))
	require.Positive(t, forgedCount)
}

func TestSenderKeepsTheProofOfEachDelivery(t *testing.T) {
	f := newFixture(t)
	require.Contains(t, f.RunCommand("history", "**").Stderr, "neither a work store nor an exported history")
	f.StartCluster()
	const formulaKey = "=run\x1b[2J"
	f.writeSourceKeys("run/S1/old", "run/S1/reads", "run/S2/reads", formulaKey)
	path := f.writeDeliveryFile("delete = true", `["+ S1/", "- **"]`)
	first := f.RunJobCommand(0, "cp", "--delivery", path)
	require.NoError(t, os.Remove(filepath.Join(f.source, "run/S1/old")))
	f.writeSourceKeys("run/S2/new")
	second := f.RunJobCommand(0, "cp", "--delivery", path)

	readReports := func() (reports []string) {
		for _, job := range []harness.Job{first, second} {
			result := f.RequireExitCode(0, "job", "report", job.ID, "--format", "csv")
			table, err := csv.NewReader(strings.NewReader(result.Stdout)).ReadAll()
			require.NoError(t, err)
			for _, row := range table[1:] {
				require.Len(t, row[6], 64)
				if require.NotEmpty(t, row[8]); row[5] == "deleted" {
					row[8] = "" // The two sides read their own clocks.
				}
				reports = append(reports, strings.Join(row, ","))
			}
		}
		return reports
	}
	reports := readReports()
	forgeReceipts(t, filepath.Join(f.destinations[0], ".hopcopy"),
		func(stored *receipt.Receipt) { stored.Checksum = checksum.HashObject([]byte("forged")) })
	require.Equal(t, reports, readReports())
	for _, directory := range f.destinations {
		require.NoError(t, os.RemoveAll(directory))
	}
	require.Equal(t, reports, readReports())

	require.NoError(t, f.CLI.StopCluster())
	require.Equal(t, []string{
		"run/S1/old ghent " + first.ID + " copied", "run/S1/old seoul " + first.ID + " copied",
		"run/S1/old ghent " + second.ID + " deleted", "run/S1/old seoul " + second.ID + " deleted",
		"run/S1/reads ghent " + first.ID + " copied", "run/S1/reads seoul " + first.ID + " copied",
	}, f.listHistory("S1/"))
	require.Equal(t, []string{"run/S2/new ghent " + second.ID + " copied"},
		f.listHistory("/run/S2/n*", "--since", "2020-01-01"))
	require.Empty(t, f.listHistory("S2/", "--partner", "seoul"))
	require.Empty(t, f.listHistory("no-such-key", "--partner", "seoul"))
	indirectPath := strings.Replace(f.destinations[1], "=/", "=/./", 1)
	require.Len(t, f.listHistory("S1/", "--partner", indirectPath), 3)
	require.Equal(t, f.listHistory("S1/", "--partner", "seoul"), f.listHistory("S1/", "--partner", indirectPath))
	mistyped := f.RunCommand("history", "S1/", "--partner", "Seoul")
	require.Equal(t, 2, mistyped.ExitCode)
	require.Contains(t, mistyped.Stderr, `["ghent" "seoul"]`)
	require.Empty(t, f.listHistory("**", "--since", "2200-01-01"))
	require.Contains(t, f.RunCommand("history", "=*", "--format", "csv").Stdout, "\n'=run\\x1b[2J,ghent,")
	require.Contains(t, f.RunCommand("history", "=*").Stdout, `ghent  "=run\x1b[2J"`)
	for _, arguments := range [][]string{{"a//b"}, {""}, {"**", "--since", "yesterday"}, {"**", "--format", "xml"}} {
		require.Equal(t, 2, f.RunCommand(append([]string{"history"}, arguments...)...).ExitCode, arguments)
	}
}

func TestSharesAddUpAndAPartnersReportHidesTheOthers(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.writeSourceFile("S1/reads", make([]byte, 1000))
	f.writeSourceFile("S2/private", make([]byte, 76543))
	path := f.writeDeliveryFile(`label = ["for=ghent"]`, `["+ S1/", "- **"]`)
	job := f.RunJobCommand(0, "cp", "--delivery", path)
	ghent, seoul := job.Destinations[0].CostUSD, job.Destinations[1].CostUSD
	require.InDelta(t, job.SpentUSD, ghent+seoul, 1e-12)
	require.Greater(t, ghent, 10*seoul)
	require.Positive(t, seoul)

	spend := harness.RequireDocument[struct{ Destinations []harness.Destination }](f, 0, "cluster", "spend")
	costsByPartner := map[string]float64{}
	for _, share := range spend.Destinations {
		costsByPartner[share.Partner] += share.CostUSD
	}
	require.InDeltaMapValues(t, map[string]float64{"ghent": ghent, "seoul": seoul}, costsByPartner, 2e-9)

	shown := f.RunJobCommand(0, "job", "report", job.ID, "--destination", "seoul")
	require.Equal(t, []float64{seoul, seoul}, []float64{shown.SpentUSD, shown.Destinations[0].CostUSD})
	require.Equal(t, []int64{1, 1000}, []int64{shown.ObjectsTotal, shown.BytesTotal})
	for _, flags := range []string{"--json", "--format=text", "--format=bill", "--format=csv", "--format=jsonl"} {
		result := f.RunCommand("job", "report", job.ID, "--destination", "seoul", flags)
		require.Contains(t, result.Stdout, "seoul")
		for _, hidden := range []string{"ghent", destinationRegions[0], f.destinations[0], "S2/", "omitted", "other dest"} {
			require.NotContains(t, result.Stdout, hidden, flags)
		}
	}
}

func TestSendersRecordIdentifiesCopiesWhoseReceiptsAreLost(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.destinations = f.destinations[:1]
	f.writeSourceKeys("edited", "resized", "same-size")
	f.runCopy(0, "--max-cost", "1")
	require.NoError(t, os.RemoveAll(filepath.Join(f.destinations[0], ".hopcopy")))
	require.NoError(t, os.WriteFile(filepath.Join(f.destinations[0], "edited"), []byte("the partner's edit"), 0o644))
	f.writeSourceFile("edited", []byte("new"))
	f.writeSourceFile("resized", []byte("new"))
	content, err := os.ReadFile(filepath.Join(f.source, "same-size"))
	require.NoError(t, err)
	f.writeSourceFile("same-size", bytes.Repeat([]byte("x"), len(content)))
	require.Equal(t, map[string]string{"edited": "failed", "resized": "copied", "same-size": "copied"},
		f.getStatuses(f.runCopy(1, "--max-cost", "1"), 0))
}

func TestReportOfOneDestinationHidesAFailureAtAnother(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.writeSourceFile("reads", []byte("content"))
	require.NoError(t, os.MkdirAll(f.destinations[1], 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(f.destinations[1], "reads"), []byte("the partner's own"), 0o644))
	job := f.runCopy(1, "--max-cost", "1")
	for index, expectedState := range []string{"done", "failed"} {
		shown := f.RunJobCommand(0, "job", "report", job.ID, "--destination", destinationRegions[index])
		require.Equal(t, expectedState, shown.State)
		require.Empty(t, shown.Reason)
	}
}
