package concurrent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleTableDiscardsOnlyValuesWithoutARecentUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		discarded := make(chan int, 2)
		table := NewIdleTable[string](time.Minute, func(value *int) { discarded <- *value })
		value, release := table.Acquire("a")
		*value = 1
		time.Sleep(time.Hour)
		release()
		time.Sleep(time.Minute - 1)
		require.Empty(t, discarded)
		require.Equal(t, 1, <-discarded)

		value, release = table.Acquire("a")
		require.Zero(t, *value)
		*value = 2
		release()
		table.Close()
		require.Len(t, discarded, 1)
	})
}
