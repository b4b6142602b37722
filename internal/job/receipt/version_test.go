package receipt

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/recordfile"
)

func TestEveryFileHasTheCurrentVersion(t *testing.T) {
	for _, flags := range []Flags{0, FlagDeletionRefused - 1, FlagDeletionRefused | FlagReused} {
		receipts := []Receipt{{Key: "a", Flags: flags}, {Key: "b"}}
		content := Encode(receipts)
		require.Equal(t, fileFormat.Version, recordfile.GetVersion(content))
		decoded, err := Decode(content)
		require.NoError(t, err)
		require.Equal(t, receipts, decoded)
	}
}
