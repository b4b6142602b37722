package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store/synthetic"
	"github.com/hopcopy/hopcopy/test/harness"
)

// useSyntheticDataset replaces the fixture's directories by the generated dataset that query describes.
func (f *fixture) useSyntheticDataset(query string) {
	f.source = "synthetic://?" + query
	for index, directory := range f.destinations {
		f.destinations[index] = "synthetic://" + directory + "?" + query
	}
}

func TestQuoteAndLedgerCountKeysAndFramingOfOneByteObjects(t *testing.T) {
	const objectCount, checksumBytes = 100_000, 32
	f := newFixture(t)
	f.useSyntheticDataset(fmt.Sprintf("objects=%d&size=1B&spread=0", objectCount))
	// The payload alone would cost about $0.00002.
	refusal := harness.RequireDocument[harness.Plan](f, 3, f.buildCopyArguments("--compress=off", "--max-cost=0.002")...)
	job := f.runCopy(0, "--compress=off", "--max-cost", harness.FormatNumber(refusal.MinCostUSD))
	f.requireWithinCap(job)
	invoice := f.getInvoice(job)
	require.Greater(t, invoice.SumBytes(), int64(len(f.destinations)*objectCount*checksumBytes))
	require.GreaterOrEqual(t, job.AdmittedPlan.CostUSD, invoice.EgressUSD)
	for _, destination := range f.destinations {
		summary, err := synthetic.ReadSummary(destination)
		require.NoError(t, err)
		require.EqualValues(t, objectCount, summary.ArrivedObjects)
	}
}
