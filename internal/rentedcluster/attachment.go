package rentedcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/client"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
)

const (
	// searchInterval is the time between the reads of the liveness record while the coordinator does not answer.
	searchInterval      = time.Second
	standbyPollInterval = time.Second / 2
	// maxReplacementCount bounds what a command forfeits if each coordinator that it rents is lost too.
	maxReplacementCount = 3
)

// An attachment keeps a command connected to whichever coordinator runs its job.
type attachment struct {
	cluster *Cluster
	order   Order
	region  string
	client  *client.Client

	mutex            sync.Mutex
	rentalName       string
	replacementCount int
}

func newAttachment(c *Cluster, order Order, record *rentalRecord, remote *client.Client) *attachment {
	return &attachment{cluster: c, order: order, region: record.Region, client: remote, rentalName: record.Name}
}

func (a *attachment) sendHeartbeat(ctx context.Context) (supervisorStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, silenceTimeout)
	defer cancel()
	return a.cluster.sendHeartbeat(ctx, a.client.GetLeaderAddress(), attachPath)
}

// sendHeartbeats also renews the coordinator's credentials, and follows a takeover by its standby, until ctx ends.
func (a *attachment) sendHeartbeats(ctx context.Context) {
	var hasWarned bool
	delay := heartbeatInterval
	if a.order.maySpend() { // The credentials of a new coordinator have aged by its boot.
		delay = searchInterval
	}
	for concurrent.Sleep(ctx, delay) == nil {
		status, err := a.sendHeartbeat(ctx)
		if err != nil {
			delay = searchInterval
			a.followSuccessor(ctx)
			continue
		}
		delay = heartbeatInterval
		renewalCtx, cancel := context.WithTimeout(ctx, heartbeatInterval)
		err = a.cluster.renewCredentials(renewalCtx, a.client.GetLeaderAddress(), status.Expiries)
		cancel()
		if err != nil && !hasWarned && ctx.Err() == nil {
			fmt.Fprintf(a.cluster.Log, "Warning: the coordinator's credentials were not renewed; log in again: %q\n", err)
		}
		hasWarned = err != nil
	}
}

func (a *attachment) followSuccessor(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	liveness, err := a.cluster.readLiveness(ctx, a.region)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err == nil && liveness.Name == a.rentalName {
		a.client.SetAddresses(liveness.Address)
	}
}

// reconnect is for a coordinator that does not answer. It finds its successor or, if the command has started or resumed
// a job that has lost them all, rents one. Otherwise it returns the saved jobs. jobID is empty for the job of the order.
func (a *attachment) reconnect(ctx context.Context, jobID string) (isServing bool, _ SavedJobs, _ error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	order := a.order
	order.Action, order.Spec, order.MaxCost, order.IsInteractive = ActionRead, nil, nil, false
	order.Confirm = acceptQuote
	if jobID != "" {
		order.IsOwnJob = func(job *hopcopyv1.Job) bool { return job.GetId() == jobID }
	}
	if a.order.maySpend() && a.replacementCount < maxReplacementCount {
		order.Action, order.continuesLostJob = ActionResume, true
	}
	record, jobs, err := a.cluster.ensureCoordinator(ctx, order)
	if record == nil || err != nil {
		return false, jobs, err
	}
	a.useRental(record)
	return true, nil, nil
}

// useRental requires the mutex.
func (a *attachment) useRental(record *rentalRecord) {
	if record.isRentedByCommand {
		a.replacementCount++
	}
	if record.Region == a.region {
		a.rentalName = record.Name
		a.client.SetAddresses(record.Address)
	}
}

// repeatOrder rents a coordinator for a submit or a resume that the lost one may not have recorded.
func (a *attachment) repeatOrder(ctx context.Context) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isStopped, err := isRentalStopped(ctx, a.cluster.getWorkStoreURL(a.region), a.rentalName)
	if err != nil || isStopped || a.replacementCount >= maxReplacementCount {
		return errors.Join(errors.New("the coordinator was lost before it answered; run the same command again"), err)
	}
	order := a.order
	order.Confirm, order.IsInteractive = acceptQuote, false
	record, _, err := a.cluster.ensureCoordinator(ctx, order)
	if record == nil || err != nil {
		return cmp.Or(err, errNoCoordinator)
	}
	a.useRental(record)
	return nil
}

// acceptQuote is the Order.Confirm of a command that the user has confirmed already.
func acceptQuote(*hopcopyv1.Job, quote.Request) error { return nil }

// replaceLostCoordinator rents a coordinator that continues the jobs which the last rental has left active, if
// the job of order is among them. That coordinator reads their newest limit records, so it keeps each recorded pause or
// cancel.
func (c *Cluster) replaceLostCoordinator(
	ctx context.Context, record *rentalRecord, order Order, jobs SavedJobs,
) (isRented bool, _ error) {
	job := order.findUnfinishedJob(jobs)
	if !wasInterrupted(job) {
		return false, nil
	}
	region := job.GetSpec().GetSource().GetRegion()
	liveness, readErr := c.readLiveness(ctx, region)
	isStopped, err := isRentalStopped(ctx, c.getWorkStoreURL(region), liveness.Name)
	if err := errors.Join(readErr, err); err != nil || isStopped || liveness.StartTime.IsZero() {
		return false, err
	}
	fmt.Fprintf(c.Log, "The coordinator of job %s was lost, and no standby has taken over.\n", job.GetId())
	order.lost = liveness
	err = c.rentCoordinator(ctx, record, order, jobs, job)
	if IsRefusal(err) {
		fmt.Fprintf(c.Log, "Warning: no coordinator replaces it: %q\n", err)
		return false, nil
	}
	return err == nil, err
}

// waitForStandby keeps a detaching command attached until its job would survive the loss of the coordinator, or no
// standby is about to be ready. An interrupt is no error, because the job runs.
func (a *attachment) waitForStandby(ctx context.Context) (hasActiveJob bool, _ error) {
	printNotice := sync.OnceFunc(func() { fmt.Fprintln(a.cluster.Log, "Waiting for the coordinator's standby.") })
	for ctx.Err() == nil {
		switch status, err := a.sendHeartbeat(ctx); {
		case err != nil:
			if isServing, _, err := a.reconnect(ctx, ""); !isServing && ctx.Err() == nil {
				return false, err
			}
		case status.AwaitsStandby:
			printNotice()
		case status.LacksStandby:
			fmt.Fprintln(a.cluster.Log, "Warning: no standby could be rented yet, so a loss of the coordinator pauses the job.")
			return true, nil
		default:
			return status.HasActiveJob, nil
		}
		_ = concurrent.Sleep(ctx, standbyPollInterval) // The loop condition checks ctx.
	}
	return false, nil
}
