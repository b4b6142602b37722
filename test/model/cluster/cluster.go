// Package cluster runs a real coordinator and real gateways in one process, on in-memory connections and buckets.
package cluster

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/internal/wire/wireconnect"
	"github.com/hopcopy/hopcopy/test/model/membucket"
	"github.com/hopcopy/hopcopy/test/model/memnet"
)

const (
	coordinatorID = "coordinator-1"
	retryInterval = 100 * time.Millisecond
)

// Config configures a Cluster.
type Config struct {
	Profile      *profile.Profile
	Buckets      *membucket.Service
	Network      memnet.Conditions
	WorkStoreURL string
	Logger       *slog.Logger
	// TinyShardKeyCount and TinyRangeBytes are as in machine.Config.
	TinyShardKeyCount int64
	TinyRangeBytes    units.Bytes
	// PrepareGateway, if set, is called with each gateway before it runs.
	PrepareGateway func(*Process)
}

// A Cluster has one coordinator at a time, and is its provisioner.
type Cluster struct {
	*provisioner
	ctx         context.Context
	config      Config
	network     *memnet.Network
	authority   *pki.Authority
	credentials *pki.Credentials

	mutex sync.Mutex
	log   *memoryLog
	// process is nil while the coordinator is down.
	process *Process
	service *coordinator.Coordinator
}

// A Process is a coordinator or a gateway. It is the Caller of its bucket requests.
type Process struct {
	Host *memnet.Host
	// Launch is nil for a coordinator.
	Launch *wire.Launch
	ctx    context.Context
	cancel context.CancelFunc
}

// Crash ends the process. Its goroutines still unwind, but reach no peer, and no bucket that checks HasCrashed.
func (p *Process) Crash() {
	p.Host.Crash()
	p.cancel()
}

// HasCrashed reports whether the process has ended.
func (p *Process) HasCrashed() bool { return p.ctx.Err() != nil }

// Start starts the coordinator. All processes end with ctx.
func Start(ctx context.Context, config Config) (_ *Cluster, err error) {
	c := &Cluster{ctx: ctx, config: config, log: newMemoryLog()}
	c.provisioner = &provisioner{profile: config.Profile, startGateway: c.startGateway, vmsByID: map[string]*vm{}}
	c.network = memnet.NewNetwork(config.Network, c.billTraffic)
	if c.authority, err = pki.NewAuthority(); err != nil {
		return nil, err
	}
	c.credentials, err = c.authority.IssueCredentials(pki.Identity{Role: pki.RoleCoordinator, Name: coordinatorID})
	if err != nil {
		return nil, err
	}
	c.startCoordinator()
	return c, nil
}

func (c *Cluster) newProcess(name string, launch *wire.Launch) *Process {
	process := &Process{Host: c.network.AddHost(name), Launch: launch}
	process.ctx, process.cancel = context.WithCancel(membucket.WithService(c.ctx, c.config.Buckets, process))
	context.AfterFunc(process.ctx, process.Host.Crash)
	return process
}

func (c *Cluster) startCoordinator() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	process, log := c.newProcess(coordinatorID, nil), c.log
	service := coordinator.New(coordinator.Config{
		ID: coordinatorID, Authority: c.authority, Provisioner: c.provisioner, Logger: c.config.Logger,
		Coordinators: []*wire.Peer{
			{Id: coordinatorID, Region: profile.ControlRegion, Address: memnet.FormatAddress(coordinatorID)},
		},
		Machine: machine.Config{
			Profile: c.config.Profile, WorkStoreURL: c.config.WorkStoreURL, ChecksStoreIdentity: true,
			TinyShardKeyCount: c.config.TinyShardKeyCount, TinyRangeBytes: c.config.TinyRangeBytes,
			FinishedBatchSize: 1,
		},
	})
	c.process, c.service = process, service
	_, handler := wireconnect.NewControlServiceHandler(service)
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			ctx := pki.ContextWithCertificate(request.Context(), request.TLS.VerifiedChains[0][0])
			handler.ServeHTTP(writer, request.WithContext(ctx))
		}),
		TLSConfig: c.credentials.ServerConfig(pki.HasRole(pki.RoleGateway)),
		ErrorLog:  slog.NewLogLogger(c.config.Logger.Handler(), slog.LevelDebug),
	}
	context.AfterFunc(process.ctx, func() { server.Close() })
	go func() { _ = server.ServeTLS(process.Host, "", "") }() // It returns when the process ends.
	go func() {
		for !process.HasCrashed() {
			c.config.Logger.Info("the term has ended", "error", service.Lead(process.ctx, log.startTerm()))
		}
	}()
}

// RestartCoordinator crashes the coordinator, and starts another after downtime.
func (c *Cluster) RestartCoordinator(downtime time.Duration, losesState bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.process == nil {
		return
	}
	c.process.Crash()
	c.process = nil
	if losesState {
		c.log = newMemoryLog()
	}
	time.AfterFunc(downtime, c.startCoordinator)
}

// A JobMethod is a method expression of the job API, such as (*coordinator.Coordinator).PauseJob.
type JobMethod[T any] func(
	*coordinator.Coordinator, context.Context, *connect.Request[T],
) (*connect.Response[hopcopyv1.Job], error)

// extractJob returns the job of a command that is applied but not recorded yet, or nil.
func extractJob(err error) *hopcopyv1.Job {
	if failure, isConnectError := errors.AsType[*connect.Error](err); isConnectError {
		for _, detail := range failure.Details() {
			value, _ := detail.Value() // An invalid detail is no job.
			if job, isJob := value.(*hopcopyv1.Job); isJob {
				return job
			}
		}
	}
	return nil
}

// CallJobAPI repeats a call while no coordinator leads, or while its error says to repeat it.
func CallJobAPI[T any](ctx context.Context, c *Cluster, method JobMethod[T], request *T) (*hopcopyv1.Job, error) {
	for {
		c.mutex.Lock()
		service := c.service
		c.mutex.Unlock()
		response, err := method(service, ctx, connect.NewRequest(request))
		if err == nil {
			return response.Msg, nil
		}
		if job := extractJob(err); job.GetState().IsTerminal() {
			return job, nil
		}
		code := connect.CodeOf(err)
		if code != connect.CodeUnavailable && code != connect.CodeAborted || concurrent.Sleep(ctx, retryInterval) != nil {
			return nil, err
		}
	}
}

// ReadWatchState retries while the coordinator is unavailable.
func (c *Cluster) ReadWatchState(ctx context.Context, spec *hopcopyv1.JobSpec) (*hopcopyv1.WatchState, error) {
	for {
		c.mutex.Lock()
		service := c.service
		c.mutex.Unlock()
		response, err := service.GetWatchState(ctx, connect.NewRequest(&hopcopyv1.GetWatchStateRequest{Spec: spec}))
		if err == nil {
			return response.Msg, nil
		} else if connect.CodeOf(err) != connect.CodeUnavailable || concurrent.Sleep(ctx, retryInterval) != nil {
			return nil, err
		}
	}
}
