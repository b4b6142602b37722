package varfield

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodedStringsShareAllocationsButNotTheInput(t *testing.T) {
	const count = 1000
	var input []byte
	expected, previous := make([]string, count), ""
	for index := range expected {
		expected[index] = fmt.Sprint("directory/", index/2, strings.Repeat("x", index/(count-1)*2*arenaBytes))
		input, previous = AppendDelta(input, previous, expected[index]), expected[index]
	}
	decoded := make([]string, count)
	allocationCount := testing.AllocsPerRun(1, func() {
		decoder, previous := NewDecoder(input), ""
		for index := range decoded {
			decoded[index] = decoder.ReadDelta(previous)
			previous = decoded[index]
		}
	})
	clear(input)
	require.Equal(t, expected, decoded)
	require.Less(t, allocationCount, count/50.0)
}

func TestShortIntegerAboveItsLimitIsRejected(t *testing.T) {
	decoder := NewDecoder([]byte{5, 0x80, 1, 6})
	require.EqualValues(t, 5, decoder.ReadInteger(5))
	require.EqualValues(t, 128, decoder.ReadInteger(128))
	require.Zero(t, decoder.ReadInteger(5))
	require.True(t, decoder.HasFailed())
}
