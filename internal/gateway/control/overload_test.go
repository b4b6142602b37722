package control

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/internal/wire/wireconnect"
)

// A stall delays its callers until its end.
type stall struct{ endUnixNanos atomic.Int64 }

func (s *stall) startFor(duration time.Duration) {
	s.endUnixNanos.Store(time.Now().Add(duration).UnixNano())
}

func (s *stall) waitForEnd(ctx context.Context) error {
	return concurrent.Sleep(ctx, time.Until(time.Unix(0, s.endUnixNanos.Load())))
}

// fixture is a session with one leader, and the listener between them.
type fixture struct {
	// eventLoop delays the leader's answers, dataPlane the gateway's callbacks, and firstStream only its directives.
	eventLoop, dataPlane, firstStream        stall
	streamCount, reportCount, keepaliveCount atomic.Int64
	connections                              chan net.Conn
	closeListener                            func()
	// nextAssignment is sent once, in the next directive.
	nextAssignment atomic.Pointer[wire.Assignment]
}

func (f *fixture) Accept() (net.Conn, error) {
	if connection, isOpen := <-f.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (f *fixture) Close() error   { f.closeListener(); return nil }
func (f *fixture) Addr() net.Addr { return &net.TCPAddr{} }

func (f *fixture) AwaitLeadership(
	ctx context.Context, _ *connect.Request[emptypb.Empty],
) (*connect.Response[emptypb.Empty], error) {
	return connect.NewResponse(&emptypb.Empty{}), f.eventLoop.waitForEnd(ctx)
}

func (f *fixture) Attach(ctx context.Context, stream *connect.BidiStream[wire.Report, wire.Directive]) error {
	isFirst := f.streamCount.Add(1) == 1
	go func() {
		for report, err := stream.Receive(); err == nil; report, err = stream.Receive() {
			if report.IsKeepalive {
				f.keepaliveCount.Add(1)
			} else {
				f.reportCount.Add(1)
			}
		}
	}()
	for f.eventLoop.waitForEnd(ctx) == nil && (!isFirst || f.firstStream.waitForEnd(ctx) == nil) &&
		stream.Send(&wire.Directive{Assignment: f.nextAssignment.Swap(nil)}) == nil {
		_ = concurrent.Sleep(ctx, 400*time.Millisecond) // The loop condition checks ctx.
	}
	return nil
}

// runFixture calls test in virtual time, once the session is attached.
func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.NewAuthority()
		require.NoError(t, err)
		issueCredentials := func(identity pki.Identity) *pki.Credentials {
			credentials, err := authority.IssueCredentials(identity)
			require.NoError(t, err)
			return credentials
		}
		f := &fixture{connections: make(chan net.Conn)}
		f.closeListener = sync.OnceFunc(func() { close(f.connections) })
		_, handler := wireconnect.NewControlServiceHandler(f)
		server := &http.Server{
			Handler: handler, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
			TLSConfig: issueCredentials(pki.Identity{Role: pki.RoleCoordinator, Name: "leader"}).
				ServerConfig(pki.HasRole(pki.RoleGateway)),
		}
		ctx, cancel := context.WithCancel(t.Context())
		session := New(Config{
			Coordinators: []*wire.Peer{{Id: "leader"}}, Logger: slog.New(slog.DiscardHandler),
			Credentials: issueCredentials(pki.Identity{Role: pki.RoleGateway, Name: "gw-1", JobID: "job-1"}),
			Dial: func(context.Context, string, string) (net.Conn, error) {
				client, server := net.Pipe()
				f.connections <- server
				return client, nil
			},
			BuildReport:    func() *wire.Report { _ = f.dataPlane.waitForEnd(ctx); return &wire.Report{} },
			ExtendLease:    func(time.Time) {},
			ApplyDirective: func(*wire.Directive) { _ = f.dataPlane.waitForEnd(ctx) },
		})
		var processes sync.WaitGroup
		processes.Go(func() { _ = server.ServeTLS(f, "", "") })
		processes.Go(func() { session.Run(ctx); _ = server.Close() })
		defer processes.Wait()
		defer cancel()
		time.Sleep(time.Second)
		f.reportCount.Store(0)
		test(t, f)
	})
}

func TestOnlyALargeAssignmentIsAnsweredBeforeTheNextHeartbeat(t *testing.T) {
	for jobCount, expectedReportCount := range map[int]int64{10: 0, 1000: 1} {
		runFixture(t, func(t *testing.T, f *fixture) {
			f.nextAssignment.Store(&wire.Assignment{EndedJobIds: slices.Repeat([]string{"job-0123456789ab"}, jobCount)})
			time.Sleep(300 * time.Millisecond) // The next directive is due in 200 ms, and the next heartbeat in 350 ms.
			require.Nil(t, f.nextAssignment.Load())
			require.Equal(t, expectedReportCount, f.reportCount.Load(), "%d job IDs", jobCount)
		})
	}
}

func TestBusyLeaderKeepsItsStreamAndGetsReports(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.eventLoop.startFor(8 * time.Second)
		time.Sleep(9 * time.Second)
		require.EqualValues(t, 9*time.Second/heartbeatInterval, f.reportCount.Load())
		require.LessOrEqual(t, f.streamCount.Load(), int64(2))
	})
}

func TestBusyGatewayKeepsItsStreamAndSendsKeepalives(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.dataPlane.startFor(20 * time.Second)
		time.Sleep(21 * time.Second)
		require.EqualValues(t, 1, f.streamCount.Load())
		require.InDelta(t, float64(20*time.Second/heartbeatInterval), f.keepaliveCount.Load(), 1)
		require.Positive(t, f.reportCount.Load())
	})
}

func TestSilentStreamIsReplacedAsSoonAsItsLeaderAnswersOnAnother(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.firstStream.startFor(time.Hour)
		time.Sleep(searchDelay + time.Second/2)
		require.EqualValues(t, 2, f.streamCount.Load())
	})
}
