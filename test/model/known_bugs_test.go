package model

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The task fails z at G and stores that failure, but its gateway's lease expires before the coordinator returns.
func TestKnownBug463CanceledJobOmitsTheFailureOfALostTask(t *testing.T) {
	t.Parallel()
	violation := runText(t, `put C/z 1
put C/DONE 4
put G/DONE 1
cp C/ G/ A/ --publish-last
  at write 1 restart 2m
  at write 1 cancel
`, &Coverage{})
	require.NotNil(t, violation)
	require.Equal(t, "status differs from report", violation.Rule)
	require.Contains(t, violation.Detail, "objects_failed is 1, but these keys have failed rows: map[DONE:true z:true]")
}
