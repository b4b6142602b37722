// Package control keeps a gateway attached to the leader: it finds the leader, passes directives to the
// gateway, and sends the gateway's reports, in full on a new stream and as differences afterwards.
package control

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/time/rate"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	heartbeatInterval = 450 * time.Millisecond
	// Control bytes are billed, so reports are limited to a burst and then one per reportInterval.
	reportInterval = 100 * time.Millisecond
	reportBurst    = 16
	// Urgent reports have a limit of their own, because a busy transfer exhausts the other one.
	urgentReportInterval = time.Second
	urgentReportBurst    = 3
	// hedgeDelay is how long the expected leader is tried alone, which usually saves the other handshakes.
	hedgeDelay       = 250 * time.Millisecond
	minAttachBackoff = 100 * time.Millisecond
	maxAttachBackoff = 500 * time.Millisecond
	// maxQueuedDirectiveCount bounds the directives that are received and not applied.
	maxQueuedDirectiveCount = 256
)

// Config configures a Session.
type Config struct {
	// Coordinators starts with the expected leader.
	Coordinators []*wire.Peer
	Credentials  *pki.Credentials
	Dial         func(ctx context.Context, nodeID, address string) (net.Conn, error)
	// BuildReport returns the gateway's full state in a new message. Calls may be concurrent.
	BuildReport func() *wire.Report
	// ExtendLease gets each directive's lease deadline ahead of ApplyDirective. It must not block.
	ExtendLease func(deadline time.Time)
	// ApplyDirective must not wait for I/O. Calls are sequential.
	ApplyDirective func(*wire.Directive)
	Logger         *slog.Logger
}

// Session is a gateway's sequence of control streams.
type Session struct {
	config Config
	// clients belongs to Run.
	clients []*client
	// abandonedHandshakeCount is the sum over all present and former clients.
	abandonedHandshakeCount atomic.Int64
	reportRequests          chan struct{}
	limiter                 *rate.Limiter
	urgentRequests          chan struct{}
	urgentLimiter           *rate.Limiter
	// leaderConnection is that of the last stream.
	leaderConnection  atomic.Pointer[http.ClientConn]
	sharesCredentials atomic.Bool
}

// New returns a Session that connects when Run is called.
func New(config Config) *Session {
	s := &Session{
		config:         config,
		reportRequests: make(chan struct{}, 1),
		limiter:        rate.NewLimiter(rate.Every(reportInterval), reportBurst),
		urgentRequests: make(chan struct{}, 1),
		urgentLimiter:  rate.NewLimiter(rate.Every(urgentReportInterval), urgentReportBurst),
	}
	s.setCoordinators(config.Coordinators)
	return s
}

// setCoordinators keeps the clients whose addresses remain. No other goroutine may be using s.clients.
func (s *Session) setCoordinators(peers []*wire.Peer) {
	former := map[string]*client{}
	for _, coordinator := range s.clients {
		former[coordinator.peer.GetAddress()] = coordinator
	}
	s.clients = nil
	for _, peer := range peers {
		coordinator := former[peer.GetAddress()]
		if coordinator == nil {
			coordinator = newClient(s.config, peer, &s.abandonedHandshakeCount)
		}
		delete(former, peer.GetAddress())
		s.clients = append(s.clients, coordinator)
	}
	for _, coordinator := range former {
		coordinator.closeConnection()
	}
}

// RequestReport schedules a report ahead of the next heartbeat. It does not block, and requests coalesce.
func (s *Session) RequestReport() { queueRequest(s.reportRequests) }

// RequestUrgentReport is RequestReport for a report that the job's next phase may be waiting for.
func (s *Session) RequestUrgentReport() {
	if s.urgentLimiter.Allow() {
		queueRequest(s.urgentRequests)
	} else {
		s.RequestReport()
	}
}

func queueRequest(requests chan<- struct{}) {
	select {
	case requests <- struct{}{}:
	default:
	}
}

// Run stays attached until ctx ends or a leader has received a final report.
func (s *Session) Run(ctx context.Context) {
	defer func() {
		for _, coordinator := range s.clients {
			coordinator.closeConnection()
		}
	}()
	for delay := hedgeDelay; ; delay = 0 {
		leader := s.findLeader(ctx, delay)
		if leader == nil {
			return
		}
		s.leaderConnection.Store(leader.connection)
		s.sharesCredentials.Store(leader.rpc.ResponseHeader().Get(wire.SharedCredentialsHeader) != "")
		err := s.serveStream(leader)
		if err == nil || ctx.Err() != nil {
			return
		}
		s.config.Logger.Warn("control stream lost", "coordinator", leader.client.peer.GetId(), "error", err)
		if s.limiter.Wait(ctx) != nil { // The first report of the next stream is billed too.
			return
		}
	}
}

// findLeader returns the first stream that delivers a directive, or nil if ctx ends.
// Coordinators other than the first are tried after delay, or as soon as the first one fails.
func (s *Session) findLeader(ctx context.Context, delay time.Duration) (leader *stream) {
	searchCtx, endSearch := context.WithCancel(ctx)
	defer endSearch()
	delayCtx, endDelay := context.WithTimeout(searchCtx, delay)
	defer endDelay()
	var selection sync.Once
	var attempts sync.WaitGroup
	for index, coordinator := range s.clients {
		attempts.Go(func() {
			if index > 0 {
				<-delayCtx.Done()
			}
			delays := newAttachBackoff()
			for isExpectedLeader := delay > 0 && index == 0; searchCtx.Err() == nil; isExpectedLeader = false {
				candidate, err := s.attachToLeader(ctx, searchCtx, coordinator, isExpectedLeader)
				if err == nil {
					selection.Do(func() { leader = candidate; endSearch() })
					if leader != candidate {
						candidate.close(nil)
					}
					return
				}
				s.config.Logger.Debug("attach failed", "coordinator", coordinator.peer.GetId(), "error", err)
				endDelay()
				_ = concurrent.Sleep(searchCtx, delays.NextBackOff()) // The loop condition checks searchCtx.
			}
		})
	}
	attempts.Wait()
	return leader
}

func newAttachBackoff() backoff.ExponentialBackOff {
	return backoff.ExponentialBackOff{InitialInterval: minAttachBackoff, MaxInterval: maxAttachBackoff, Multiplier: 2}
}

// attachToLeader spends a full report only on a coordinator that is expected or confirmed to lead.
func (s *Session) attachToLeader(
	ctx, attemptCtx context.Context, coordinator *client, isExpectedLeader bool,
) (*stream, error) {
	if !isExpectedLeader {
		if err := coordinator.awaitLeadership(attemptCtx); err != nil {
			return nil, err
		}
	}
	return coordinator.attachStream(ctx, attemptCtx, s.buildReport)
}

func (s *Session) buildReport() *wire.Report {
	report := s.config.BuildReport()
	report.AbandonedHandshakeCount += s.abandonedHandshakeCount.Load()
	return report
}

// serveStream exchanges messages until the stream ends. It returns nil if the leader ended it after a final report.
func (s *Session) serveStream(leader *stream) error {
	finalSent := make(chan bool)
	go func() { finalSent <- s.sendReports(leader) }()
	monitor := startMonitor(s.clients, leader)
	// ApplyDirective may wait for locks, which must not count as the leader's silence.
	directives := make(chan *wire.Directive, maxQueuedDirectiveCount)
	var applier sync.WaitGroup
	applier.Go(func() {
		for directive := range directives {
			s.config.ApplyDirective(directive)
			if directive.HasLargeAssignment() {
				s.RequestReport()
			}
		}
	})
	directive := leader.firstDirective
	var err error
	for ; err == nil; directive, err = leader.receiveDirective() {
		if certificate := directive.GetRenewedCertificate(); len(certificate) > 0 {
			if err = s.config.Credentials.ReplaceCertificate(certificate); err != nil {
				break
			}
		}
		if peers := directive.GetCoordinators(); len(peers) > 0 {
			monitor.stop()
			s.setCoordinators(peers)
			monitor = startMonitor(s.clients, leader)
		}
		monitor.recordDirective(directive)
		s.config.ExtendLease(time.Unix(0, directive.GetLeaseDeadlineUnixNanos()))
		directives <- directive
	}
	close(directives)
	monitor.stop()
	leader.close(err)
	applier.Wait()
	if <-finalSent && errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// sendReports returns true after it sends a final report, and false when the stream ends first.
func (s *Session) sendReports(leader *stream) bool {
	for {
		s.waitUntilReportIsDue(leader.ctx)
		if leader.ctx.Err() != nil {
			return false
		}
		report := s.buildReportWithKeepalives(leader)
		if leader.sendReport(report) != nil {
			return false // receiveDirective returns the cause.
		}
		if report.GetFinal() {
			return leader.rpc.CloseRequest() == nil
		}
	}
}

// buildReportWithKeepalives keeps the gateway from appearing dead while BuildReport waits for the locks of a busy
// data plane.
func (s *Session) buildReportWithKeepalives(leader *stream) *wire.Report {
	reports := make(chan *wire.Report, 1)
	go func() { reports <- s.buildReport() }()
	for {
		select {
		case report := <-reports:
			return report
		case <-time.After(heartbeatInterval):
			_ = leader.rpc.Send(&wire.Report{IsKeepalive: true}) // The report's own Send returns the error again.
		}
	}
}

// waitUntilReportIsDue also returns when ctx ends.
func (s *Session) waitUntilReportIsDue(ctx context.Context) {
	select {
	case <-s.urgentRequests:
		return
	case <-s.reportRequests:
	case <-time.After(heartbeatInterval):
	case <-ctx.Done():
	}
	reservation := s.limiter.Reserve()
	select {
	case <-s.urgentRequests:
		reservation.Cancel()
	case <-time.After(reservation.Delay()):
	case <-ctx.Done():
	}
}
