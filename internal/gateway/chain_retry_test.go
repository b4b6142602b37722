package gateway

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/receipt"
)

func TestChainCountsTheWriteOfALostTaskAsItsOwn(t *testing.T) {
	t.Parallel()
	first := createJob(t)
	first.startGateways()
	first.writeSource("object", 10)
	first.requireCompleteCopy(first.transferSegments(first.listSegments(), false))

	j := createJob(t)
	j.id = "job-2"
	j.sourceDirectory, j.contents = first.destinationDirectories[0], first.contents
	j.assignment.Spec.Source.Url = j.sourceDirectory
	j.startGateways()
	segments := j.listSegments()
	// The lost task has published the object without a receipt, so its retry finds it by inspection.
	j.transferSegments(segments, false)
	for _, directory := range j.destinationDirectories {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, ".hopcopy/receipts")))
	}
	j.requireCompleteCopy(j.transferSegments(segments, true))
	table, err := receipt.OpenTable(t.Context(), j.openDirectory(j.destinationDirectories[0]))
	require.NoError(t, err)
	receipts, err := table.LookupKeys(t.Context(), []string{"object"})
	require.NoError(t, err)
	require.True(t, receipts[0].IsWrittenByJob())
}
