package receipt

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPruneUnconfirmedDeletesOnlyMarkedReceiptsOfReplacedObjects(t *testing.T) {
	destination := newCompleteCopy(t, "deleted", "flipped", "intact", "recopied", "replaced", "touched", "unmarked")
	table, err := OpenTable(t.Context(), destination)
	require.NoError(t, err)
	failedKeys := []string{"deleted", "flipped", "intact", "new", "recopied", "replaced", "touched"}
	require.NoError(t, table.MarkUnconfirmed(t.Context(), newFileID(2, 0), failedKeys))
	writeKeys(t, destination, newFileID(3, 0), "recopied")
	destination.DeleteObject("deleted")
	destination.CorruptObject("flipped", "dat`")
	destination.PutObject("touched", "data")
	for _, key := range []string{"recopied", "replaced", "unmarked"} {
		destination.PutObject(key, "next")
	}

	require.NoError(t, PruneUnconfirmed(t.Context(), destination))
	_, outcomes := runVerify(t, destination)
	require.Equal(t, []string{
		"deleted missing", "flipped altered", "intact verified", "recopied altered", "touched verified", "unmarked altered",
	}, outcomes)
	require.Empty(t, destination.GetMetadataNames(unconfirmedDirectory))
}
