package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/provision"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	actionTimeout = 45 * time.Second
	pollInterval  = 200 * time.Millisecond
	// limitRecordStallTimeout is the duration from which the write of a limit record counts as a fault of the work store.
	limitRecordStallTimeout = time.Second
)

// startActions starts the slow work of a committed output outside the event loop.
func (l *leader) startActions(output machine.Output) {
	for _, request := range output.PlanRequests {
		l.workers.Go(func() {
			result := request.Solve()
			l.postEvent(func() { l.machine.HandlePlanResult(result) })
		})
	}
	for _, limitRecord := range output.LimitRecords {
		l.startAction("write spend limit record", limitRecord.Job.Id,
			func(ctx context.Context) error { return l.writeSpendLimitRecord(ctx, limitRecord) })
	}
	providerTimeout := machine.ProviderCallTimeout
	if l.config.Machine.Rental.IsLeaseFinal {
		providerTimeout = cloud.StartTimeout
	}
	for _, launch := range output.Launches {
		l.startTimedAction("start gateway", launch.GatewayId, providerTimeout, func(ctx context.Context) error {
			err := l.startGateway(ctx, launch)
			l.postEvent(func() { l.machine.HandleStartResult(launch.GatewayId, err) })
			return err
		})
	}
	for _, extension := range output.LeaseExtensions {
		l.startAction("extend lease", extension.GatewayID, func(ctx context.Context) error {
			return l.config.Provisioner.ExtendLease(ctx, extension.GatewayID, extension.Deadline)
		})
	}
	for _, id := range output.Stops {
		l.startTimedAction("stop gateway", id, providerTimeout, func(ctx context.Context) error {
			return l.postOnSuccess(l.config.Provisioner.StopGateway(ctx, id), func() { l.machine.HandleStopConfirmation(id) })
		})
	}
	for _, collection := range output.Collections {
		l.startAction("delete work files", collection.JobID, func(ctx context.Context) error {
			return l.postOnSuccess(l.deleteJobFiles(ctx, collection), func() { l.machine.HandleCollection(collection) })
		})
	}
	for _, notification := range output.Notifications {
		l.startAction("call webhook", notification.JobID, func(ctx context.Context) error {
			err := PostNotification(ctx, l.config.Machine.WebhookURL, notification.Body)
			l.postEvent(func() { l.machine.HandleNotificationResult(notification, err) })
			return err
		})
	}
	for _, event := range output.Events {
		l.config.Logger.Info(event.Message, "job", event.JobID, "event", event.Kind)
	}
}

// startAction runs action in the background and logs its error. The machine decides about retries.
func (l *leader) startAction(name, subjectID string, action func(context.Context) error) {
	l.startTimedAction(name, subjectID, actionTimeout, action)
}

func (l *leader) startTimedAction(name, subjectID string, timeout time.Duration, action func(context.Context) error) {
	l.workers.Go(func() {
		ctx, cancel := context.WithTimeout(l.ctx, timeout)
		defer cancel()
		if err := action(ctx); err != nil && l.ctx.Err() == nil {
			l.config.Logger.Warn("action failed", "action", name, "id", subjectID, "error", err)
		}
	})
}

func (l *leader) postOnSuccess(err error, event func()) error {
	if err == nil {
		l.postEvent(event)
	}
	return err
}

func (l *leader) writeSpendLimitRecord(ctx context.Context, limitRecord *wire.SpendLimitRecord) error {
	ctx = withLimitRecordAllowance(ctx)
	previous, _ := l.soleLimitRecordNames.LoadAndDelete(limitRecord.Job.Id)
	previousName, _ := previous.(string)
	writeErr := l.writeConfirmedLimitRecord(ctx, limitRecord)
	l.postEvent(func() { l.machine.HandleLimitRecordResult(limitRecord, writeErr) })
	if writeErr != nil {
		return writeErr
	}
	err := l.deleteEarlierLimitRecords(ctx, limitRecord, previousName)
	if errors.Is(err, errNotPrepaid) {
		return nil // The next limit record continues the deletion.
	}
	return err
}

// deleteEarlierLimitRecords saves a listing if previousName, from l.soleLimitRecordNames, is not empty. It always lists
// for a job that has ended, because a delayed request may have written a deleted limit record again.
func (l *leader) deleteEarlierLimitRecords(
	ctx context.Context,
	limitRecord *wire.SpendLimitRecord,
	previousName string,
) (err error) {
	name, hasEnded := formatLimitRecordName(limitRecord), limitRecord.Job.State.IsTerminal()
	if previousName != "" && previousName < name && !hasEnded {
		err = l.work.DeleteMetadata(ctx, previousName)
	} else {
		err = l.work.deleteLimitRecordsBefore(ctx, limitRecord)
	}
	if err == nil && !hasEnded {
		l.soleLimitRecordNames.Store(limitRecord.Job.Id, name)
	}
	return err
}

func (l *leader) writeConfirmedLimitRecord(ctx context.Context, limitRecord *wire.SpendLimitRecord) error {
	defer time.AfterFunc(limitRecordStallTimeout, l.recordWorkStoreFault).Stop()
	err := l.work.writeLimitRecord(ctx, limitRecord)
	if err == nil {
		err = l.claim.confirmClaim(ctx)
	}
	if errors.Is(err, errClaimLost) {
		l.cancel(err)
	} else if err != nil {
		l.recordWorkStoreFault()
	}
	return err
}

func (l *leader) startGateway(ctx context.Context, launch *wire.Launch) error {
	credentials, err := l.config.Authority.IssueCredentials(pki.Identity{
		Role: pki.RoleGateway, Name: launch.GatewayId, JobID: launch.JobId, IsRelay: !launch.NeedsStoreAccess,
	})
	if err != nil {
		return err
	}
	launch.CredentialsPem = credentials.PEM()
	// A gateway tries the first coordinator before the others.
	peers := l.config.Coordinators
	index := max(slices.IndexFunc(peers, func(peer *wire.Peer) bool { return peer.Id == l.config.ID }), 0)
	launch.Coordinators = slices.Concat(peers[index:], peers[:index])
	return l.config.Provisioner.StartGateway(ctx, launch)
}

// pollGateways tells the machine which VMs run, so that it finds lost gateways and orphans.
func (l *leader) pollGateways() {
	for wasFailing := false; l.ctx.Err() == nil; {
		ctx, cancel := context.WithTimeout(l.ctx, actionTimeout)
		requestTime := time.Now()
		ids, err := l.config.Provisioner.ListGateways(ctx)
		cancel()
		if reporter, ok := l.config.Provisioner.(provision.CapacityReporter); ok {
			vmCounts := reporter.CountVMs()
			l.postEvent(func() { l.machine.HandleCapacity(vmCounts) })
		}
		err = l.postOnSuccess(err, func() { l.machine.HandleGatewayList(requestTime, ids) })
		if err != nil && !wasFailing && l.ctx.Err() == nil {
			l.postEvent(func() { l.machine.HandleProviderFailure(err) })
			l.config.Logger.Warn("listing gateways failed", "error", err)
		}
		wasFailing = err != nil
		_ = l.waitForNextPoll(pollInterval) // The loop condition checks the context.
	}
}
