// Package gateway runs one gateway incarnation: it applies the leader's directives to the meter, the overlay
// and the source and destination roles, and reports their state. Every gateway relays; its region decides
// whether it is also a source, one or more destinations, or both.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/meter"
	"github.com/hopcopy/hopcopy/internal/dataplane/transport"
	"github.com/hopcopy/hopcopy/internal/gateway/control"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// finalReportTimeout bounds the wait for a leader at exit.
// Without a final report, the unreported grant counts as spent.
const finalReportTimeout = 2 * time.Second

// Config configures a gateway.
type Config struct {
	Launch *wire.Launch
	// Listener accepts the connections of peers. Run closes it.
	Listener net.Listener
	// AdvertiseAddress defaults to the listener's address.
	AdvertiseAddress string
	// Dial connects to peers and coordinators. It defaults to plain TCP.
	Dial transport.DialFunc
	// AdmitStoreUsage, if set, is called before each store request, after the request is paid for.
	AdmitStoreUsage store.AdmitFunc
	// IsEmulated is passed to the meter; see meter.Meter.
	IsEmulated bool
	// OpenStore defaults to backend.Open.
	OpenStore func(ctx context.Context, url string, options store.Options) (store.Store, error)
	// OwnsProcess lets the gateway set the garbage collector's limits.
	OwnsProcess bool
	// FullPoolWindows lets a relay fill its whole buffer during a downstream stall. It is off because it adds no
	// throughput and puts more bytes at risk. Turn it on to test recovery from a full relay. See journal/flow-control.md.
	FullPoolWindows bool
	// TLSPayload is passed to the transport; see transport.Config.
	TLSPayload bool
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// Trace, if set, gets the counters of each second and the duration of each task.
	Trace *slog.Logger
	// BeforeFinalReport, if set, is called when the gateway stops. After that report its process may be killed.
	BeforeFinalReport func()
}

func (c *Config) applyDefaults() {
	c.AdvertiseAddress = cmp.Or(c.AdvertiseAddress, c.Listener.Addr().String())
	c.Logger = cmp.Or(c.Logger, slog.Default()).With("gateway", c.Launch.GetGatewayId())
	c.Trace = cmp.Or(c.Trace, slog.New(slog.DiscardHandler))
	if c.OpenStore == nil {
		c.OpenStore = backend.Open
	}
	if c.Dial == nil {
		c.Dial = transport.DialTCP
	}
}

type gateway struct {
	config      Config
	credentials *pki.Credentials
	meter       *meter.Meter
	session     *control.Session
	tasks       *taskTable
	identities  *identityTable
	checker     *identityChecker
	warnings    warningList
	// ctx ends when the gateway starts to stop.
	ctx  context.Context
	stop context.CancelCauseFunc
	// workers counts the goroutines that may access stores, apart from the overlay's handlers.
	workers sync.WaitGroup

	// leaseDeadline belongs to the session's goroutine.
	leaseDeadline time.Time
	leaseTimer    *time.Timer

	mutex sync.Mutex
	// dispatchCtx, a child of ctx, has ended while the gateway drains.
	dispatchCtx context.Context
	startDrain  context.CancelFunc
	topology    *wire.Topology
	// roles is nil until the assignment arrives. Peers wait in the listener's backlog until then.
	roles   *roles
	isFinal bool
	// samples is reported for as long as the topology has a sample salt.
	samples    []*wire.StoreSample
	hasSampled bool

	emptyDestinationMask atomic.Uint32
	// dialNanos is the duration of the last TCP handshake with a coordinator.
	dialNanos atomic.Int64
}

// Run runs a gateway until the leader stops it or ctx ends, and then returns nil after a final report.
// It returns meter.ErrLeaseExpired at the lease deadline.
func Run(ctx context.Context, config Config) error {
	defer config.Listener.Close()
	config.applyDefaults()
	launch := config.Launch
	credentials, err := pki.ParseCredentials(launch.GetCredentialsPem())
	if err != nil {
		return fmt.Errorf("invalid launch credentials: %w", err)
	}
	if len(launch.GetCoordinators()) == 0 {
		return errors.New("invalid launch: coordinators is empty")
	}
	g := &gateway{
		config: config, credentials: credentials, meter: meter.NewMeter(units.Money(launch.GetControlAllowance())),
	}
	g.meter.IsEmulated = config.IsEmulated
	g.ctx, g.stop = context.WithCancelCause(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, func() { g.stop(nil) })()
	g.dispatchCtx, g.startDrain = context.WithCancel(g.ctx)
	g.session = control.New(control.Config{
		Coordinators: launch.GetCoordinators(), Credentials: credentials, Dial: g.dialCoordinator,
		BuildReport: g.buildReport, ExtendLease: g.extendLease, ApplyDirective: g.applyDirective, Logger: config.Logger,
	})
	g.tasks = newTaskTable(g.meter, g.session.RequestReport, g.session.RequestUrgentReport)
	g.identities = newIdentityTable()
	g.checker = &identityChecker{
		ctx: g.ctx, config: config, identities: g.identities, requestReport: g.session.RequestReport,
		warn: g.warnings.addWarning,
	}
	g.meter.SetPrice(meter.ControlLink, units.USDPerGB(launch.GetControlSendUsdPerGb()))

	// The session outlives g.ctx, because it carries the final report.
	sessionCtx, endSession := context.WithCancel(context.WithoutCancel(ctx))
	defer endSession()
	g.leaseDeadline = time.Unix(0, launch.GetLeaseDeadlineUnixNanos())
	g.meter.SetLeaseDeadline(g.leaseDeadline)
	g.leaseTimer = time.AfterFunc(time.Until(g.leaseDeadline), func() {
		g.stop(meter.ErrLeaseExpired)
		endSession()
	})
	defer g.leaseTimer.Stop()
	var sessionGroup sync.WaitGroup
	sessionGroup.Go(func() { g.session.Run(sessionCtx) })
	sessionGroup.Go(func() { g.traceCounters(g.ctx) })

	g.reportLowBalance()
	if config.BeforeFinalReport != nil {
		config.BeforeFinalReport()
	}
	g.stopSpending()
	g.session.RequestUrgentReport()
	defer time.AfterFunc(finalReportTimeout, endSession).Stop()
	sessionGroup.Wait()
	if cause := context.Cause(g.ctx); !errors.Is(cause, context.Canceled) {
		return cause
	}
	return nil
}

// extendLease follows each directive. It ignores an earlier deadline, which a deposed leader may send.
func (g *gateway) extendLease(deadline time.Time) {
	g.meter.SetRequestDeadline(time.Now().Add(wire.MaxAutonomy))
	if g.ctx.Err() == nil && deadline.After(g.leaseDeadline) {
		g.leaseDeadline = deadline
		g.leaseTimer.Reset(time.Until(deadline))
		g.meter.SetLeaseDeadline(deadline)
	}
}

func (g *gateway) dialCoordinator(ctx context.Context, nodeID, address string) (net.Conn, error) {
	connection, err := g.meter.Dial(ctx, meter.ControlLink, func(ctx context.Context) (net.Conn, error) {
		startTime := time.Now()
		connection, err := g.config.Dial(ctx, nodeID, address)
		if err == nil {
			g.dialNanos.Store(int64(time.Since(startTime)))
		}
		return connection, err
	})
	if err != nil {
		return nil, err
	}
	launch := g.config.Launch
	return g.meter.WrapControlConn(connection,
		units.USDPerGB(launch.GetControlSendUsdPerGb()), units.USDPerGB(launch.GetControlReceiveUsdPerGb())), nil
}

// reportLowBalance requests a report whenever the meter needs money, until the gateway starts to stop.
func (g *gateway) reportLowBalance() {
	for {
		select {
		case <-g.meter.LowBalance():
			g.session.RequestReport()
		case <-g.ctx.Done():
			return
		}
	}
}

// stopSpending ends all peer traffic and store requests after g.ctx has ended, and makes the next report final.
func (g *gateway) stopSpending() {
	g.mutex.Lock()
	roles := g.roles
	g.mutex.Unlock()
	if roles != nil {
		roles.node.Close()
		g.workers.Wait()
		if err := roles.closeStores(); err != nil {
			g.config.Logger.Warn("closing the stores failed", "error", err)
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isFinal = true
}
