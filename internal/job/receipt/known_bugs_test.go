package receipt

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

// Each test of this file passes only while its bug exists.

// The store has no writer marks, like a bucket.
func TestKnownBug135ReplacedObjectIsAlteredIfItsIntentIsLost(t *testing.T) {
	destination := newCompleteCopy(t, "key")
	writeIntents(t, destination, newFileID(2, 0), "second", "key")
	destination.PutObject("key", "second")
	require.NoError(t, destination.DeleteMetadata(t.Context(), unconfirmedDirectory))
	_, outcomes := runVerify(t, destination)
	require.Equal(t, []string{"key altered"}, outcomes)
}

func TestKnownBug135CorruptCopyKeepsItsReceiptIfVerifyCannotWrite(t *testing.T) {
	destination := newCompleteCopy(t, "key")
	destination.CorruptObject("key", "DATA")
	destination.Intercept = func(method, _ string) error {
		if method == "WriteMetadata" {
			return store.ErrUnavailable
		}
		return nil
	}
	runVerify(t, destination)

	table, err := OpenTable(t.Context(), destination)
	require.NoError(t, err)
	receipts, err := table.LookupKeys(t.Context(), []string{"key"})
	require.NoError(t, err)
	object, err := destination.Stat(t.Context(), "key")
	require.NoError(t, err)
	require.True(t, receipts[0].MatchesObject(object), "the next job counts the copy as unchanged")
}
