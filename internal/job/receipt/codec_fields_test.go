package receipt

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/fieldtest"
)

func TestReceiptKeepsEveryField(t *testing.T) {
	intact, corrupt := fieldtest.FillFields[Receipt](), fieldtest.FillFields[Receipt]()
	intact.CorruptVersion, corrupt.DestinationVersion = "", ""
	for _, expected := range [][]Receipt{{intact}, {corrupt}} {
		actual, err := Decode(Encode(expected))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
