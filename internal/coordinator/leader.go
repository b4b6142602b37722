package coordinator

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/provision"
)

const (
	// maxBatchEventCount and maxBatchWriteCount keep one commit within the limits of a transaction.
	maxBatchEventCount = 1024
	maxBatchWriteCount = 4096
	// idleInterval replaces the intervals of ticks and provider polls while no job is active.
	idleInterval = time.Second
)

// leader runs one term. One goroutine, the event loop, owns the machine and the fields after it.
type leader struct {
	ctx     context.Context
	cancel  context.CancelCauseFunc
	config  Config
	term    replicated.Term
	work    workStore
	claim   *workStoreClaim
	status  *statusTable
	events  chan func()
	workers sync.WaitGroup
	// lastWorkStoreFault is in Unix nanoseconds.
	lastWorkStoreFault atomic.Int64
	// soleLimitRecordNames maps a job ID to the name of a limit record, if all earlier ones of that job have been deleted.
	soleLimitRecordNames sync.Map

	machine      *machine.Machine
	streams      map[uint64]*controlStream
	lastStreamID uint64
	// unconfirmedTerm is nil outside a group, and once its state is confirmed.
	unconfirmedTerm replicated.GroupTerm
	// commitCallbacks run after the current batch of events is committed and its output is released.
	commitCallbacks []func()
}

// startLeader claims the work store and loads the state. The caller must call shutDown on the result.
func startLeader(ctx context.Context, config Config, term replicated.Term) (*leader, error) {
	if config.Host != nil {
		var err error
		if term, err = config.Host.BeginTerm(ctx, term); err != nil {
			return nil, err
		}
		config.Machine.Rental.Coordinator = config.Host.GetRental()
	}
	service, err := ResolveWorkStoreService(ctx, config.Machine.WorkStoreURL)
	if err != nil {
		return nil, fmt.Errorf("open the work store: %w", err)
	}
	config.Machine.WorkStoreService = service
	work, err := openWorkStore(ctx, config.Machine.WorkStoreURL)
	if err != nil {
		return nil, fmt.Errorf("open the work store: %w", err)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	l := &leader{
		ctx: ctx, cancel: cancel, config: config, term: term, work: work, status: newStatusTable(),
		events: make(chan func(), maxBatchEventCount), streams: map[uint64]*controlStream{},
	}
	if group, isGroup := term.(replicated.GroupTerm); isGroup {
		if l.config.Machine.HasExactRecords = group.HasExactState(); !group.HasExactState() {
			l.unconfirmedTerm = group
		}
	}
	for _, runStep := range []func() error{l.bindWorkStore, l.claimWorkStore, l.loadMachine} {
		if err := runStep(); err != nil {
			l.shutDown()
			return nil, err
		}
	}
	return l, nil
}

// claimWorkStore lets a term without write access serve requests. None of its spend limit records is then confirmed.
func (l *leader) claimWorkStore() error {
	l.claim = &workStoreClaim{work: l.work, term: l.term, clusterID: l.config.Authority.DeriveClusterID()}
	if err := l.claim.chooseSequence(l.ctx); err != nil {
		return err
	}
	if err := l.claim.writeClaim(l.ctx); err != nil {
		l.config.Logger.Warn("the work store is not writable", "error", err)
		l.recordWorkStoreFault()
		return nil
	}
	return l.claim.deleteOtherClaims(l.ctx)
}

func (l *leader) recordWorkStoreFault() { l.lastWorkStoreFault.Store(time.Now().UnixNano()) }

func (l *leader) loadMachine() error {
	var seed [32]byte
	rand.Read(seed[:])
	l.machine = machine.New(l.config.Machine, seed, time.Now())
	if err := l.term.LoadState(l.ctx, storage.KeyPrefix, l.machine.RestoreRecord); err != nil {
		return fmt.Errorf("load the replicated state: %w", err)
	}
	limitRecords, err := l.readUnbatchedLimitRecords()
	if err != nil {
		return fmt.Errorf("read the spend limit records in the work store: %w", err)
	}
	if adopter, ok := l.config.Provisioner.(provision.GatewayAdopter); ok {
		for gatewayID, region := range l.machine.IterateGatewayRegions {
			adopter.AdoptGateway(gatewayID, region)
		}
	}
	l.machine.FinishRestore(limitRecords)
	return nil
}

func (l *leader) shutDown() {
	l.cancel(nil)
	l.workers.Wait()
	l.work.Close()
}

func (l *leader) runLoop() error {
	l.workers.Go(l.pollGateways)
	l.workers.Go(func() {
		for l.waitForNextPoll(machine.TickInterval) == nil {
			l.applyEvent(l.handleTick)
		}
	})
	for {
		select {
		case <-l.ctx.Done():
			return context.Cause(l.ctx)
		case event := <-l.events:
			if err := l.commitEvents(event); err != nil {
				return err
			}
		}
	}
}

// waitForNextPoll waits for interval or, while no job is active, for idleInterval or the next status change.
func (l *leader) waitForNextPoll(interval time.Duration) error {
	changed := l.status.watchChanges()
	if l.status.hasActiveJob() {
		return concurrent.Sleep(l.ctx, interval)
	}
	select {
	case <-changed:
	case <-time.After(idleInterval):
	case <-l.ctx.Done():
	}
	return l.ctx.Err()
}

func (l *leader) handleTick() {
	l.machine.SetSuspended(l.config.IsSuspended())
	if l.config.Host != nil {
		l.machine.SetCoordinatorRental(l.config.Host.GetRental())
	}
	l.machine.HandleTick()
}

// commitEvents applies first and the events queued behind it, commits their writes and then releases their output.
func (l *leader) commitEvents(first func()) error {
	// Every queued event happened before the time that the machine is given.
	queuedCount := len(l.events)
	l.machine.SetTime(time.Now())
	first()
	for ; queuedCount > 0 && l.machine.CountPendingWrites() < maxBatchWriteCount; queuedCount-- {
		(<-l.events)()
	}
	output := l.machine.Flush()
	if len(output.Writes) > 0 {
		for _, writes := range splitWrites(output.Writes, maxCommitBytes) {
			if err := l.term.CommitWrites(l.ctx, writes); err != nil {
				return fmt.Errorf("commit %d writes: %w", len(writes), err)
			}
		}
	}
	l.status.applyChanges(output.Snapshots, output.RemovedJobIDs)
	l.status.replaceFinishedJobs(output.FinishedJobs, output.BatchedJobIDs)
	l.status.raiseCommitments(output.Commitments)
	l.sendDirectives(output.Directives)
	l.startActions(output)
	for _, callback := range l.commitCallbacks {
		callback()
	}
	l.commitCallbacks = nil
	if group := l.unconfirmedTerm; group != nil && l.machine.HasVerifiedRecords() {
		l.unconfirmedTerm = nil
		return group.ConfirmState(l.ctx)
	}
	return nil
}

// postEvent queues event for the event loop. It drops the event if the term has ended.
func (l *leader) postEvent(event func()) {
	select {
	case l.events <- event:
	case <-l.ctx.Done():
	}
}

// applyEvent is postEvent that waits until event has run, so that its caller occupies one element of the queue at most.
func (l *leader) applyEvent(event func()) {
	applied := make(chan struct{})
	l.postEvent(func() {
		event()
		close(applied)
	})
	select {
	case <-applied:
	case <-l.ctx.Done():
	}
}

// commitCommand runs command in the event loop, and returns its error once its effects are committed and visible.
func (l *leader) commitCommand(ctx context.Context, command func() error) error {
	result := make(chan error, 1)
	l.postEvent(func() {
		l.machine.SetSuspended(l.config.IsSuspended())
		err := command()
		l.commitCallbacks = append(l.commitCallbacks, func() { result <- err })
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-l.ctx.Done():
		return newNotLeaderError()
	}
}
