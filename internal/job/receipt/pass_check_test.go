package receipt

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
)

func TestOnlyFullReceiptFilesAreDividedAmongTasks(t *testing.T) {
	const fileCount, sliceKeyCount = 2000, 750_000
	var names scan.Names
	for index := range uint64(fileCount) {
		names = append(names, formatFileName("run", index))
	}
	for receiptsPerFile, isDivided := range map[int64]bool{256: false, 8192: true} {
		totals := PassTotals{FileCount: fileCount, ObjectCount: fileCount * receiptsPerFile}
		limit, err := totals.BuildFileSpace(names).FindLimit(t.Context(), store.KeyRange{}, sliceKeyCount)
		require.NoError(t, err)
		require.Equal(t, isDivided, limit != "", receiptsPerFile)
	}
}
