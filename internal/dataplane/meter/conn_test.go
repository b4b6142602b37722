package meter

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// peerRegion costs one nanodollar per byte.
const peerRegion = "peer"

func newFundedMeter(controlAllowance, limit units.Money) *Meter {
	meter := NewMeter(controlAllowance)
	meter.SetPrice(peerRegion, 1)
	meter.ApplyGrant(1, limit)
	return meter
}

// sinkConn counts and discards what is written to it. What is written to remote can be read from it.
type sinkConn struct {
	net.Conn
	remote       net.Conn
	writtenBytes atomic.Int64
}

func newSink(t testing.TB) *sinkConn {
	local, remote := net.Pipe()
	t.Cleanup(func() { remote.Close() })
	return &sinkConn{Conn: local, remote: remote}
}

func (s *sinkConn) Write(content []byte) (int, error) {
	s.writtenBytes.Add(int64(len(content)))
	return len(content), nil
}

func wrapPeerConn(t testing.TB, meter *Meter, conn net.Conn) *Conn {
	wrapped := meter.WrapConn(conn, peerRegion)
	t.Cleanup(func() { wrapped.Close() })
	return wrapped
}

func writeZeros(conn net.Conn, size int) error {
	_, err := conn.Write(make([]byte, size))
	return err
}

func connectSockets(t *testing.T, dialer *net.Dialer) (dialed, accepted *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	conn, err := dialer.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.AcceptTCP()
	require.NoError(t, err)
	return conn.(*net.TCPConn), accepted
}

func TestManyWritersFinishOnSmallGrantsWithoutExceedingThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount, writeBytes, grantStep = 50, 256 << 10, 30_000
		meter := newFundedMeter(0, 0)
		sink := newSink(t)
		var results []<-chan error
		for range writerCount {
			conn := wrapPeerConn(t, meter, sink)
			results = append(results, startCall(func() error { return writeZeros(conn, writeBytes) }))
		}
		for sequence := uint64(2); sink.writtenBytes.Load() < writerCount*writeBytes; sequence++ {
			limit := units.Money(sequence * grantStep)
			require.Less(t, float64(limit), 1.03*writerCount*writeBytes)
			meter.ApplyGrant(sequence, limit)
			time.Sleep(5 * retryInterval)
			synctest.Wait()
			snapshot := meter.Snapshot()
			require.LessOrEqual(t, snapshot.Spent+snapshot.Held, limit)
			require.GreaterOrEqual(t, int64(snapshot.Spent), sink.writtenBytes.Load())
		}
		for _, result := range results {
			require.NoError(t, <-result)
		}
	})
}

func TestBlockedWriteEndsAtItsDeadlineOrAtClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := newFundedMeter(0, 0)
		sink := newSink(t)
		conn := wrapPeerConn(t, meter, sink)
		result := startCall(func() error { return writeZeros(conn, 10_000) })
		synctest.Wait()
		require.NoError(t, conn.SetDeadline(time.Now().Add(time.Second)))
		require.ErrorIs(t, <-result, os.ErrDeadlineExceeded)

		require.NoError(t, conn.SetDeadline(time.Time{}))
		result = startCall(func() error { return writeZeros(conn, 10_000) })
		synctest.Wait()
		require.NoError(t, conn.Close())
		require.ErrorIs(t, <-result, net.ErrClosed)
		require.Zero(t, sink.writtenBytes.Load())
	})
}

func TestEmptyGrantStopsChunksButNotHeartbeatsOrControlTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const allowance = 300_000
		meter := newFundedMeter(allowance, 0)
		peerSink := newSink(t)
		controlSink := newSink(t)
		peer := wrapPeerConn(t, meter, peerSink)
		control := meter.WrapControlConn(controlSink, 1, 1)
		defer control.Close()
		writeUntilBlocked := func(conn *Conn, size int) {
			require.NoError(t, conn.SetWriteDeadline(time.Now().Add(time.Second)))
			for err := error(nil); err == nil; {
				err = writeZeros(conn, size)
			}
		}
		writeUntilBlocked(peer, 16<<10)
		require.Zero(t, peerSink.writtenBytes.Load())
		writeUntilBlocked(peer, 100)
		require.InDelta(t, allowance/3, float64(meter.Snapshot().Spent), 5000)
		writeUntilBlocked(control, 100)
		require.InDelta(t, allowance, float64(meter.Snapshot().Spent), 5000)
		require.LessOrEqual(t, meter.Snapshot().Spent+meter.Snapshot().Held, units.Money(allowance))
	})
}

func TestReservedReportLargerThanTheAllowanceIsSentAfterChunksHaveUsedTheGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const allowance, reportSize = 20_000, 200_000
		meter := newFundedMeter(allowance, 0)
		peer := wrapPeerConn(t, meter, newSink(t))
		control := meter.WrapControlConn(newSink(t), 1, 1)
		defer control.Close()
		go func() {
			release, err := meter.ReserveForControl(t.Context(), reportSize)
			assert.NoError(t, err)
			t.Cleanup(release)
		}()
		synctest.Wait()
		require.Greater(t, meter.Snapshot().Blocked, units.Money(reportSize))
		meter.ApplyGrant(2, 2*reportSize)

		require.NoError(t, peer.SetWriteDeadline(time.Now().Add(time.Second)))
		for err := error(nil); err == nil; {
			err = writeZeros(peer, 16<<10)
		}
		require.NoError(t, control.SetWriteDeadline(time.Now().Add(time.Second)))
		require.NoError(t, writeZeros(control, reportSize))
		require.LessOrEqual(t, meter.Snapshot().Spent+meter.Snapshot().Held, units.Money(2*reportSize+allowance))
	})
}

func TestControlConnectionPaysForBothDirections(t *testing.T) {
	meter := NewMeter(units.Dollar)
	sink := newSink(t)
	conn := meter.WrapControlConn(sink, 2, 5)
	defer conn.Close()
	require.NoError(t, writeZeros(conn, 100))
	startCall(func() error { return writeZeros(sink.remote, 1000) })
	_, err := io.ReadFull(conn, make([]byte, 1000))
	require.NoError(t, err)
	require.Equal(t, LinkUsage{Bytes: 166 + 1066, Spent: 2*166 + 5*1066, HeaderBytes: 66},
		meter.Snapshot().Links[ControlLink])
}

func TestUnknownRegionCostsTheHighestPriceUntilItIsNamed(t *testing.T) {
	meter := newFundedMeter(0, units.Dollar)
	meter.SetPrice("expensive", 7)
	conn := meter.WrapConn(newSink(t), "")
	defer conn.Close()
	require.NoError(t, writeZeros(conn, 100))
	conn.SetRegion(peerRegion)
	require.NoError(t, writeZeros(conn, 100))
	require.Equal(t, LinkUsage{Bytes: 2 * 166, Spent: 7*166 + 166, HeaderBytes: 2 * 66},
		meter.Snapshot().Links[peerRegion])
}

func TestUnacknowledgedBytesAreHeldUntilCloseResetsTheSocket(t *testing.T) {
	dialed, accepted := connectSockets(t, &net.Dialer{})
	defer accepted.Close()
	meter := newFundedMeter(0, units.Dollar)
	conn := wrapPeerConn(t, meter, dialed)
	require.NoError(t, conn.SetWriteDeadline(time.Now().Add(500*time.Millisecond)))
	require.ErrorIs(t, writeZeros(conn, 64<<20), os.ErrDeadlineExceeded)
	conn.reconcile()
	held := meter.Snapshot().Held
	require.Greater(t, held, units.Money(32<<10))
	require.Less(t, held, units.Money(32<<20))

	require.NoError(t, conn.Close())
	require.Zero(t, meter.Snapshot().Held)
	_, err := io.Copy(io.Discard, accepted)
	require.ErrorContains(t, err, "connection reset")
}

func BenchmarkMeteredWrite(b *testing.B) {
	meter := newFundedMeter(0, units.MaxMoney)
	content := make([]byte, 256<<10)
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		conn := wrapPeerConn(b, meter, newSink(b))
		for iterations.Next() {
			if _, err := conn.Write(content); err != nil {
				b.Error(err)
			}
		}
	})
}

func TestBuffersKeepTheirOrderWhenGrantsSplitThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := newFundedMeter(0, 0)
		sink := newSink(t)
		conn := wrapPeerConn(t, meter, sink.Conn)
		content := make([]byte, 100_000)
		for index := range content {
			content[index] = byte(index % 251)
		}
		received := make([]byte, len(content))
		writeResult := startCall(func() error {
			return conn.WriteBuffers(net.Buffers{content[:7], nil, content[7:60_000], content[60_000:]})
		})
		readResult := startCall(func() error {
			_, err := io.ReadFull(sink.remote, received)
			return err
		})
		for sequence := uint64(2); sequence < 100; sequence++ {
			synctest.Wait()
			meter.ApplyGrant(sequence, units.Money(sequence*10_000))
		}
		require.NoError(t, <-writeResult)
		require.NoError(t, <-readResult)
		require.Equal(t, content, received)
	})
}
