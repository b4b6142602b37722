package meter

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRequestHoldBlocksOtherDebitsUntilItIsSettled(t *testing.T) {
	m := NewMeter(0)
	m.ApplyGrant(1, 100)
	settle, err := m.HoldForRequest(t.Context(), 80)
	require.NoError(t, err)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = m.HoldForRequest(canceled, 21)
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, m.SpendOnRequests(canceled, 1, 21), context.Canceled)
	settle(30)
	require.NoError(t, m.SpendOnRequests(canceled, 1, 70))
	require.EqualValues(t, 100, m.Snapshot().Spent)
	require.Zero(t, m.Snapshot().Held)
}
