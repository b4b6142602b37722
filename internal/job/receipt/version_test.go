package receipt

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
)

func TestOnlyARefusedDeletionRaisesTheFileVersion(t *testing.T) {
	for flags, expectedVersion := range map[Flags]byte{FlagDeletionRefused - 1: 3, FlagDeletionRefused | FlagReused: 4} {
		receipts := []Receipt{{Key: "a", Flags: flags}, {Key: "b"}}
		content := Encode(receipts)
		require.Equal(t, expectedVersion, recordfile.GetVersion(content))
		decoded, err := Decode(content)
		require.NoError(t, err)
		require.Equal(t, receipts, decoded)
	}
}
