// Package coordinator serves the job and control APIs while this process is the leader.
// Package machine makes all decisions; this package commits them and carries them out.
package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	startRetryInterval = time.Second
	// workStoreFaultDuration is how long a leader looks for a successor after a work store request has failed or stalled.
	workStoreFaultDuration = 10 * time.Second
)

func newNotLeaderError() error {
	return connect.NewError(connect.CodeUnavailable, errors.New("this coordinator is not the leader"))
}

// Config configures a Coordinator.
type Config struct {
	ID string
	// Coordinators lists the addresses at which gateways reach all coordinators, this one included.
	Coordinators []*wire.Peer
	Authority    *pki.Authority
	Provisioner  provision.Provisioner
	// Machine configures the state machine of each term.
	Machine machine.Config
	// OwnsWorkStore is set if the work store is inside the state directory. One without an identity is then new or lost.
	OwnsWorkStore bool
	// Remotes has the credentials of the named remotes for which no client has delegated any.
	Remotes remote.File
	// SharesCredentials is for gateways without an environment of their own. They then get the coordinator's
	// credentials for the work store and for locations without a remote.
	SharesCredentials bool
	// ReadLocalValue returns a key's value in this coordinator's replica, or nil. Only ProbeDependencies needs it.
	ReadLocalValue func(ctx context.Context, key string) ([]byte, error)
	// IsSuspended may be nil. While it returns true, jobs keep their state but have no gateways.
	IsSuspended func() bool
	// Host is nil unless the coordinator's own VM is rented.
	Host Host
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Coordinator implements the handlers of JobService and ControlService.
type Coordinator struct {
	config Config
	// leader is nil outside a term.
	leader atomic.Pointer[leader]
	// startFailure is set while a term waits for the work store.
	startFailure atomic.Pointer[error]
	delegations  *DelegationTable
	searches     leaderSearches
	endpoints    attachedEndpoints
}

// New returns a coordinator whose handlers answer connect.CodeUnavailable until Lead runs.
func New(config Config) *Coordinator {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.IsSuspended == nil {
		config.IsSuspended = func() bool { return false }
	}
	delegations := &DelegationTable{}
	if config.Host != nil {
		delegations = config.Host.GetDelegations()
	}
	return &Coordinator{
		config:      config,
		delegations: delegations,
		searches:    leaderSearches{periods: map[string]searchPeriod{}},
		endpoints:   attachedEndpoints{reportTimes: map[string]time.Time{}},
	}
}

// Lead runs one leadership term, until ctx ends or a commit fails. It always returns an error.
func (c *Coordinator) Lead(ctx context.Context, term replicated.Term) error {
	l, err := startLeader(ctx, c.config, term)
	if err != nil {
		c.startFailure.Store(&err)
		defer c.startFailure.Store(nil)
		_ = concurrent.Sleep(ctx, startRetryInterval)
		return err
	}
	defer l.shutDown()
	if err := l.commitEvents(l.handleTick); err != nil {
		return err
	}
	go c.delegations.dropEndedJobs(l.ctx, l.status)
	c.leader.Store(l)
	defer c.leader.Store(nil)
	return l.runLoop()
}

// IsServing reports whether a term is running and its recent requests to the work store have succeeded.
func (c *Coordinator) IsServing() bool {
	l := c.leader.Load()
	return l != nil && time.Since(time.Unix(0, l.lastWorkStoreFault.Load())) > workStoreFaultDuration
}

// ProbeDependencies returns nil if this coordinator finds the work store, and can list and write to it.
func (c *Coordinator) ProbeDependencies(ctx context.Context) error {
	work, err := openWorkStore(ctx, c.config.Machine.WorkStoreURL)
	if err != nil {
		return err
	}
	identity, err := c.probeIdentity(ctx, work)
	if err != nil {
		return errors.Join(err, work.Close())
	}
	work.Store, err = workstore.Pin(ctx, work.Store, c.config.Machine.WorkStoreURL, identity, func(error) {})
	if err != nil {
		return err
	}
	defer work.Close()
	claim := workStoreClaim{work: work, clusterID: c.config.Authority.DeriveClusterID()}
	if _, err := claim.listSequences(ctx); err != nil {
		return err
	}
	return work.WriteMetadata(ctx, path.Join(probeDirectory, c.config.ID), nil)
}

func (c *Coordinator) getLeader() (*leader, error) {
	if l := c.leader.Load(); l != nil {
		return l, nil
	}
	switch failure := c.startFailure.Load(); {
	case failure == nil:
		return nil, newNotLeaderError()
	case errors.Is(*failure, errWorkStoreInUse):
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
			"%w; choose another --work-store or, if that cluster no longer exists, delete %s/%s/%s",
			*failure, c.config.Machine.WorkStoreURL, store.MetadataDirectory, claimDirectory))
	default:
		err := connect.NewError(connect.CodeUnavailable, *failure)
		if errors.Is(*failure, workstore.ErrNoIdentity) || errors.Is(*failure, workstore.ErrOtherIdentity) {
			err.Meta().Set(wire.MissingWorkStoreHeader, "true")
		}
		return nil, err
	}
}
