// Package coordinator serves the job and control APIs while this process is the leader.
// Package machine makes all decisions; this package commits them and carries them out.
package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/profile"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/quote"
	"github.com/hopcopy/hopcopy/internal/units"
)

var errNotLeader = errors.New("this coordinator is not the leader")

// Config configures a Coordinator.
type Config struct {
	ID string
	// Coordinators lists the addresses at which gateways reach all coordinators, this one included.
	Coordinators []*hopcopyv1.Peer
	Profile      *profile.Profile
	Authority    *pki.Authority
	Provisioner  provision.Provisioner
	// WorkStoreURL names a store that coordinators and source gateways can write to.
	WorkStoreURL string
	// BufferBytes bounds each gateway's chunk memory. Zero derives it from the VM's rate.
	BufferBytes units.Bytes
	// IgnoreSlowdowns is passed to machine.Config.
	IgnoreSlowdowns bool
	// LeaseDuration is the prepaid VM time. Zero derives it from each job's slack.
	LeaseDuration time.Duration
	// PacketOverhead is the fraction that packet headers and acknowledgements add to billed bytes.
	// Zero means quote.LoopbackPacketOverhead.
	PacketOverhead float64
	// ChecksStoreIdentity is passed to machine.Config.
	ChecksStoreIdentity bool
	// IsSuspended may be nil. While it returns true, jobs keep their state but have no gateways.
	IsSuspended func() bool
	// Logger defaults to slog.Default().
	Logger *slog.Logger
}

// Coordinator implements the handlers of JobService and ControlService.
type Coordinator struct {
	config Config
	// leader is nil outside a term.
	leader atomic.Pointer[leader]
}

// New returns a coordinator whose handlers answer connect.CodeUnavailable until Lead runs.
func New(config Config) *Coordinator {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.PacketOverhead = cmp.Or(config.PacketOverhead, quote.LoopbackPacketOverhead)
	if config.IsSuspended == nil {
		config.IsSuspended = func() bool { return false }
	}
	return &Coordinator{config: config}
}

// Lead runs one leadership term, until ctx ends or a commit fails. It always returns an error.
func (c *Coordinator) Lead(ctx context.Context, term replicated.Term) error {
	work, err := openWorkStore(ctx, c.config.WorkStoreURL)
	if err != nil {
		return fmt.Errorf("open the work store: %w", err)
	}
	defer work.Close()
	state, err := c.loadMachine(ctx, term, work)
	if err != nil {
		return err
	}
	l := newLeader(ctx, c.config, term, work, state)
	defer l.shutDown()
	if err := l.commitEvents(l.handleTick); err != nil {
		return err
	}
	c.leader.Store(l)
	defer c.leader.Store(nil)
	return l.runLoop()
}

func (c *Coordinator) loadMachine(ctx context.Context, term replicated.Term, work workStore) (*machine.Machine, error) {
	config := machine.Config{
		Profile: c.config.Profile, WorkStoreURL: c.config.WorkStoreURL, BufferBytes: c.config.BufferBytes, IgnoreSlowdowns: c.config.IgnoreSlowdowns,
		LeaseDuration: c.config.LeaseDuration, PacketOverhead: c.config.PacketOverhead, ChecksStoreIdentity: c.config.ChecksStoreIdentity,
	}
	rand.Read(config.Seed[:])
	state := machine.New(config, time.Now())
	if err := term.LoadState(ctx, machine.KeyPrefix, state.RestoreRecord); err != nil {
		return nil, fmt.Errorf("load the replicated state: %w", err)
	}
	marks, err := work.readMarks(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the spend marks in the work store: %w", err)
	}
	state.FinishRestore(marks)
	return state, nil
}

func (c *Coordinator) getLeader() (*leader, error) {
	if l := c.leader.Load(); l != nil {
		return l, nil
	}
	return nil, connect.NewError(connect.CodeUnavailable, errNotLeader)
}
