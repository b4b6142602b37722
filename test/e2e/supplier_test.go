package e2e

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/test/harness"
)

// A supplierFixture has delivered contents to its first destination, the supplier.
type supplierFixture struct {
	*fixture
	contents map[string][]byte
	supplier string
}

func newSupplierFixture(t *testing.T, sizes map[string]int) *supplierFixture {
	f := &supplierFixture{fixture: newFixture(t), contents: map[string][]byte{}}
	f.StartCluster()
	for key, size := range sizes {
		f.contents[key] = make([]byte, size)
		_, _ = rand.Read(f.contents[key])
		f.writeSourceFile(key, f.contents[key])
	}
	f.supplier = destinationRegions[0] + "=" + f.destinations[0]
	f.RunJobCommand(0, "cp", sourceRegion+"="+f.source, f.supplier, "--max-cost", "1")
	return f
}

// addPartner copies to the supplier and to a new destination in its region, whose content it checks.
func (f *supplierFixture) addPartner(flags ...string) (harness.Job, map[string]string) {
	job := f.RunJobCommand(0, append([]string{
		"cp", sourceRegion + "=" + f.source, f.supplier, destinationRegions[0] + "=" + f.destinations[1],
		"--supplier", f.supplier,
	}, flags...)...)
	f.requireWithinCap(job)
	statuses := map[string]string{}
	for _, row := range harness.RequireDocument[struct{ Deliveries []historyRow }](f, 0, "history", "**", "--job",
		job.ID,
		"--partner", f.destinations[1]).Deliveries {
		content, err := os.ReadFile(filepath.Join(f.destinations[1], row.Key))
		require.NoError(f.T, err)
		require.True(f.T, bytes.Equal(f.contents[row.Key], content), row.Key)
		statuses[row.Key] = row.Status
	}
	require.True(f.T, harness.RequireDocument[verification](f, 0, "verify", f.destinations[1]).Complete)
	return job, statuses
}

func TestNewPartnerIsSuppliedWithoutPayloadFromTheSource(t *testing.T) {
	f := newSupplierFixture(t, map[string]int{"S1/large": 12_000_000, "S1/reads": 400_000, "S2/private": 400_000})
	filterPath := filepath.Join(t.TempDir(), "filter")
	require.NoError(t, os.WriteFile(filterPath, []byte("+ S1/\n- **\n"), 0o600))
	// Sending the 12.4 MB would cost more than the cap.
	job, statuses := f.addPartner("--max-cost", "0.001", "--destination-filter", "2="+filterPath)
	require.Equal(t, map[string]string{"S1/large": "reused", "S1/reads": "reused"}, statuses)
	require.NoDirExists(t, filepath.Join(f.destinations[1], "S2"))
	require.Less(t, f.getInvoice(job).SumBytes(), int64(400_000))
	require.Equal(t, []float64{0, job.SpentUSD}, []float64{job.Destinations[0].CostUSD, job.Destinations[1].CostUSD})
}

func TestForgedCopyAndReceiptOfASupplierReachNobody(t *testing.T) {
	f := newSupplierFixture(t,
		map[string]int{"forged": 400_000, "forged-large": 6_000_000, "intact": 400_001, "unreadable": 400_002})
	supplier, err := backend.Open(f.Ctx, f.destinations[0], store.Options{})
	require.NoError(t, err)
	defer supplier.Close()
	require.NoError(t, os.Chmod(filepath.Join(f.destinations[0], "unreadable"), 0))
	forgeReceipts(t, filepath.Join(f.destinations[0], ".hopcopy"), func(stored *receipt.Receipt) {
		if path := filepath.Join(f.destinations[0], stored.Key); strings.HasPrefix(stored.Key, "forged") {
			forged := bytes.Repeat([]byte("x"), int(stored.Size))
			if content, _ := os.ReadFile(path); !bytes.Equal(content, forged) {
				require.NoError(t, os.WriteFile(path, forged, 0o600))
			}
			stored.Checksum = checksum.HashObject(forged)
		}
		object, err := supplier.Stat(f.Ctx, stored.Key)
		require.NoError(t, err)
		stored.DestinationVersion = object.Version
	})
	job, statuses := f.addPartner("--max-cost", "1")
	require.Zero(t, job.Destinations[0].ObjectsNeeded, "the forgery passes the comparison")
	expected := map[string]string{"forged": "copied", "forged-large": "copied", "intact": "reused", "unreadable": "copied"}
	if os.Geteuid() == 0 {
		expected["unreadable"] = "reused"
	}
	require.Equal(t, expected, statuses)
}

func TestObjectWithoutARecordComesFromTheSource(t *testing.T) {
	f := newSupplierFixture(t, map[string]int{"reads": 400_000})
	require.NoError(t, os.RemoveAll(filepath.Join(f.CLI.StateDirectory, "work/.hopcopy/history")))
	_, statuses := f.addPartner("--max-cost", "1")
	require.Equal(t, map[string]string{"reads": "copied"}, statuses)

	for expected, flags := range map[string][]string{
		"matches 0 destinations": {"--supplier", f.source},
		"cannot be combined":     {"--supplier", f.supplier, "--deliver-once"},
	} {
		result := f.RequireExitCode(2, f.buildCopyArguments(append(flags, "--max-cost", "1")...)...)
		require.Contains(t, result.Stderr, expected)
	}
	result := f.RunCommand(f.buildCopyArguments("--supplier", f.supplier, "--max-cost", "1", "--dry-run")...)
	require.Contains(t, result.Stderr, "supplies nobody")
}

func TestResumedJobTakesItsSuppliersFromTheNewCommand(t *testing.T) {
	f := newSupplierFixture(t, map[string]int{"reads": 400_000})
	require.NoError(t, f.CLI.ChangeLink(f.Ctx, "*", destinationRegions[0], "--cut"))
	paused := f.RunJobCommand(0, "cp", sourceRegion+"="+f.source, f.supplier,
		destinationRegions[0]+"="+f.destinations[1], "--max-cost", "1", "--detach")
	f.RunJobCommand(0, "job", "pause", paused.ID)
	require.NoError(t, f.CLI.ChangeLink(f.Ctx, "*", destinationRegions[0], "--heal"))
	job, statuses := f.addPartner("--max-cost", "1")
	require.Equal(t, paused.ID, job.ID)
	require.Equal(t, map[string]string{"reads": "reused"}, statuses)
}
