package meter

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// startCall runs call in the background and returns the channel of its result.
func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

func TestRequestsWaitForAGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := NewMeter(1000)
		result := startCall(func() error { return meter.SpendOnRequests(t.Context(), 3, 100) })
		synctest.Wait()
		require.Len(t, meter.LowBalance(), 1)
		meter.ApplyGrant(1, 99)
		require.EqualValues(t, 100, meter.Snapshot().Blocked)
		require.Zero(t, meter.Snapshot().Spent)

		meter.ApplyGrant(2, 100)
		require.NoError(t, <-result)
		expected := Snapshot{
			Grant:        Grant{2, 100},
			Spent:        100,
			Links:        map[string]LinkUsage{},
			RequestCount: 3,
			RequestSpent: 100,
		}
		require.Equal(t, expected, meter.Snapshot())
	})
}

func TestCanceledRequestSpendsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := NewMeter(0)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, meter.SpendOnRequests(ctx, 1, 100), context.DeadlineExceeded)
		meter.ApplyGrant(1, 100)
		require.Zero(t, meter.Snapshot().Spent)
		require.Zero(t, meter.Snapshot().Blocked)
	})
}

func TestRecallKeepsWhatIsSpentAndOldGrantsAreIgnored(t *testing.T) {
	meter := NewMeter(0)
	meter.ApplyGrant(1, 1000)
	require.NoError(t, meter.SpendOnRequests(t.Context(), 1, 400))
	meter.ApplyGrant(3, 100)
	meter.ApplyGrant(2, 5000)
	meter.ApplyGrant(3, 5000)
	require.Equal(t, Grant{Sequence: 3, Limit: 400}, meter.Snapshot().Grant)
}

func TestLowBalanceIsSignalledOncePerGrant(t *testing.T) {
	meter := NewMeter(0)
	meter.ApplyGrant(1, 1000)
	require.NoError(t, meter.SpendOnRequests(t.Context(), 1, 500))
	require.Empty(t, meter.LowBalance())
	require.NoError(t, meter.SpendOnRequests(t.Context(), 1, 1))
	<-meter.LowBalance()
	require.NoError(t, meter.SpendOnRequests(t.Context(), 1, 1))
	require.Empty(t, meter.LowBalance())
}

func TestNothingIsSpentAfterTheLeaseDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := newFundedMeter(0, units.Dollar)
		meter.SetLeaseDeadline(time.Now().Add(time.Second))
		sink := newSink(t)
		conn := wrapPeerConn(t, meter, sink)
		require.ErrorIs(t, meter.SpendOnRequests(t.Context(), 1, 2*units.Dollar), ErrLeaseExpired)
		require.ErrorIs(t, meter.SpendOnRequests(t.Context(), 1, 1), ErrLeaseExpired)
		require.ErrorIs(t, writeZeros(conn, 1), ErrLeaseExpired)
		require.Zero(t, sink.writtenBytes.Load())
		require.Zero(t, meter.Snapshot().Spent)
	})
}

func TestFreeRequestsBlockFromTheRequestDeadlineUntilItMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := NewMeter(0)
		meter.SetRequestDeadline(time.Now().Add(time.Minute))
		require.NoError(t, meter.SpendOnRequests(t.Context(), 1, 0))
		time.Sleep(time.Minute)
		result := startCall(func() error { return meter.SpendOnRequests(t.Context(), 1, 0) })
		time.Sleep(time.Second)
		require.Empty(t, result)
		meter.SetRequestDeadline(time.Now().Add(time.Minute))
		require.NoError(t, <-result)
	})
}
