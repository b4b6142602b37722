package recordfile

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormattedIndexesSortLikeTheirValues(t *testing.T) {
	previous := ""
	for _, index := range []uint64{0, 9, 1e10 - 1, 1e10, 9e10, 1e11, math.MaxUint64} {
		text := FormatIndex(index)
		require.Regexp(t, "^"+IndexPattern+"$", text)
		require.Less(t, previous, text)
		parsed, err := ParseIndex(text)
		require.NoError(t, err)
		require.Equal(t, index, parsed)
		previous = text
	}
}
