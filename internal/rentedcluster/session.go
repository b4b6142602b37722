package rentedcluster

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/api/hopcopy/v1/hopcopyv1connect"
	"github.com/hopcopy/hopcopy/internal/client"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/plan/quote"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/wire/wireconnect"
)

const (
	heartbeatInterval     = 10 * time.Second
	maxRentalAttemptCount = 3
)

func (c *Cluster) sendHeartbeat(ctx context.Context, address, path string) (supervisorStatus, error) {
	return c.callSupervisor(ctx, address, path, nil)
}

// callSupervisor calls one of the paths of a supervisor. renewed may be nil.
func (c *Cluster) callSupervisor(
	ctx context.Context, address, path string, renewed credentialSet,
) (status supervisorStatus, _ error) {
	if address == "" {
		return status, errNoCoordinator
	}
	body, _ := json.Marshal(renewed) // No field can fail to encode.
	url := "https://" + address + path + "?" + c.clientID
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return status, err
	}
	transport := c.credentials.NewTransport(pki.HasRole(pki.RoleCoordinator))
	defer transport.CloseIdleConnections()
	response, err := transport.RoundTrip(request)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&status)
	return status, err
}

func (c *Cluster) waitForCoordinator(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, cloud.StartTimeout)
	defer cancel()
	return cloud.RetryWhile(ctx, func(err error) bool { return err != nil }, func() error {
		_, err := c.sendHeartbeat(ctx, address, attachPath)
		return err
	})
}

// Connection is a command's access to the cluster.
type Connection struct {
	*client.Client
	// Address is empty if no coordinator is running. Client then only reads the saved jobs.
	Address          string
	CACertificatePEM []byte
}

// RunWithConnection calls run with a connection to the coordinator, which it rents if order needs one.
func (c *Cluster) RunWithConnection(ctx context.Context, order Order, run func(Connection) error) error {
	record, savedJobs, err := c.ensureCoordinator(ctx, order)
	if err != nil {
		return err
	} else if record == nil {
		return run(Connection{Client: &client.Client{
			JobServiceClient:   savedJobService{cluster: c, jobs: savedJobs},
			TokenServiceClient: wireconnect.UnimplementedTokenServiceHandler{},
		}})
	}
	defer func() { // ensureCoordinator has attached this client, also if the coordinator cannot serve order.
		if releaseErr := c.releaseCoordinator(ctx); ctx.Err() == nil {
			c.warnOfRemainingVMs(releaseErr)
		}
	}()
	if region := order.Spec.GetSource().GetRegion(); region != "" && region != record.Region {
		return describeRegionConflict(record.Region, region)
	}
	maySpend := order.maySpend()
	if maySpend {
		if err := record.checkBudget(c.Supervision.MonthlyBudget); err != nil {
			return err
		}
	}
	remote := client.New([]string{record.Address}, c.credentials, nil)
	defer remote.Close()
	ownJobs := remote.JobServiceClient
	attached := newAttachment(c, order, record, remote)
	remote.JobServiceClient = fallbackJobService{
		JobServiceClient: ownJobs, cluster: c, region: record.Region, attachment: attached,
	}
	delegations := &delegationRecorder{CredentialServiceClient: remote.CredentialServiceClient}
	remote.CredentialServiceClient = delegations
	heartbeatCtx, stopHeartbeats := context.WithCancel(ctx)
	defer stopHeartbeats()
	go attached.sendHeartbeats(heartbeatCtx)
	if order.Action != ActionRead && !record.isRentedByCommand {
		err = c.waitForRenter(ctx, record.Address)
	}
	if err == nil && maySpend && !record.isRentedByCommand {
		err = c.admitOrder(ctx, ownJobs, record, order)
	}
	if err == nil {
		err = run(Connection{Client: remote, Address: record.Address, CACertificatePEM: c.authority.CertificatePEM()})
	}
	if err == nil && maySpend && order.IsDetached {
		var hasActiveJob bool
		if hasActiveJob, err = attached.waitForStandby(ctx); hasActiveJob {
			if err := delegations.repeatDelegations(ctx); err != nil {
				fmt.Fprintf(c.Log, "Warning: credentials were not sent to the cluster: %q\n", err)
			}
		}
	}
	return err
}

// waitForRenter keeps this command's job from becoming the first, which pays for the coordinator. Its lifetime was
// chosen for the cap of another job.
func (c *Cluster) waitForRenter(ctx context.Context, address string) error {
	printNotice := sync.OnceFunc(func() {
		fmt.Fprintln(c.Log, "Waiting for the command that has rented the coordinator to start its job.")
	})
	return cloud.PollUntil(ctx, func() (bool, error) {
		status, _ := c.sendHeartbeat(ctx, address, attachPath) // The command's own calls report a failure.
		if status.AwaitsRenter {
			printNotice()
		}
		return !status.AwaitsRenter, nil
	})
}

func describeRegionConflict(coordinatorRegion, jobRegion string) error {
	return fmt.Errorf("the coordinator runs jobs from %s; wait for them or pause them before a job from %s",
		coordinatorRegion, jobRegion)
}

// admitOrder makes the checks of a rental before a submit or a resume on a coordinator that was already running.
func (c *Cluster) admitOrder(
	ctx context.Context, ownJobs hopcopyv1connect.JobServiceClient, record *rentalRecord, order Order,
) error {
	listRequest := newRecentJobsRequest()
	if c.Supervision.MonthlyBudget != 0 {
		listRequest = connect.NewRequest(&hopcopyv1.ListJobsRequest{})
	}
	response, err := ownJobs.ListJobs(ctx, listRequest)
	if err != nil {
		return err
	}
	jobs := SavedJobs(response.Msg.GetJobs())
	if c.Supervision.MonthlyBudget != 0 {
		otherJobs, err := c.readOtherJobs(ctx, record.Region)
		if err != nil {
			return err
		}
		jobs = append(jobs, otherJobs...)
	}
	unfinished := order.findUnfinishedJob(jobs)
	spec := cmp.Or(order.Spec, unfinished.GetSpec())
	isFollowing := unfinished.GetState().IsActive() &&
		(order.MaxCost == nil || int64(*order.MaxCost) <= unfinished.GetMaxCostNanodollars())
	if spec.GetSource().GetRegion() != record.Region || isFollowing && !order.hasOwnProfile() {
		return nil // The call fails, or changes no price and raises no cap.
	}
	resolved, err := c.resolveProfile(ctx, order, unfinished)
	if err != nil {
		return err
	}
	// An active job keeps the coordinator's prices, even if the profile of the Settings has been updated since.
	if order.hasOwnProfile() || !unfinished.GetState().IsActive() {
		if err := record.checkProfile(resolved.jobProfile); err != nil || isFollowing {
			return err
		}
	}
	order.Profile = resolved.Profile
	if err := c.checkEndpointQuotas(ctx, order.Profile, spec); err != nil {
		return err
	}
	request := c.buildQuoteRequest(order, jobs, unfinished)
	request.Spent = 0 // An earlier job has paid for the coordinator.
	if err := order.Confirm(unfinished, request); err != nil {
		return err
	}
	return c.saveProfile(ctx, order, unfinished, resolved)
}

// findCoordinatorOrJobs reports whether record names a coordinator that serves clients. If not, no coordinator runs
// a job, and it returns the content of the work stores.
func (c *Cluster) findCoordinatorOrJobs(
	ctx context.Context, record *rentalRecord, order Order,
) (isServing bool, history savedHistory, _ error) {
	if record.Name == "" && !record.MayHaveGateways && order.Action == ActionRead {
		if history = c.readHistory(ctx, ""); !slices.ContainsFunc(history.jobs, isLost) {
			return false, history, c.checkHistory(history, order)
		}
	}
	status, hasDeletedGateways, err := c.findCoordinator(ctx, record, attachPath, responseTimeout)
	if status != nil || err != nil {
		return status != nil, savedHistory{}, err
	}
	history = c.readHistory(ctx, "")
	if !hasDeletedGateways && slices.ContainsFunc(history.jobs, isLost) {
		c.deleteGateways(ctx, record) // Another machine may have rented the coordinator.
	}
	return false, history, c.checkHistory(history, order)
}

// ensureCoordinator returns the record of a coordinator that serves clients or, if order needs none, the saved jobs.
func (c *Cluster) ensureCoordinator(ctx context.Context, order Order) (*rentalRecord, SavedJobs, error) {
	record, unlock, err := c.lockRecord(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer func() { unlock() }()
	confirm := order.Confirm
	var confirmedJobID *string
	order.Confirm = func(unfinished *hopcopyv1.Job, request quote.Request) error {
		if confirmedJobID != nil && *confirmedJobID == unfinished.GetId() {
			return nil
		}
		confirmedJobID = new(unfinished.GetId())
		if !order.IsInteractive {
			return confirm(unfinished, request)
		}
		var err error
		unlock, err = c.runUnlocked(ctx, record, unlock, func() error { return confirm(unfinished, request) })
		return err
	}
	for attemptCount := 1; ; attemptCount++ {
		found, savedJobs, err := c.findOrRentCoordinator(ctx, record, order)
		if !errors.Is(err, errJobsChanged) || attemptCount == maxRentalAttemptCount {
			return found, savedJobs, err
		}
	}
}

// findOrRentCoordinator is one attempt of ensureCoordinator, which holds the lock of record.
func (c *Cluster) findOrRentCoordinator(
	ctx context.Context, record *rentalRecord, order Order,
) (*rentalRecord, SavedJobs, error) {
	isServing, history, err := c.findCoordinatorOrJobs(ctx, record, order)
	if isServing || err != nil {
		if err := errors.Join(err, c.postPendingEvents(ctx, record, postUntilJobEvent)); err != nil {
			return nil, nil, err
		}
		return record, nil, nil
	}
	savedJobs := history.jobs
	if order.continuesLostJob {
		if isRented, err := c.replaceLostCoordinator(ctx, record, order, savedJobs); isRented || err != nil {
			return record, nil, err
		}
		order.Action = ActionRead
	}
	if err := c.reportSavedEvents(ctx, record, history); err != nil || order.Action == ActionRead {
		return nil, savedJobs, err
	}
	unfinished := order.findUnfinishedJob(savedJobs)
	if unfinished == nil && order.Action != ActionSubmit {
		return nil, savedJobs, nil
	}
	if err := c.checkJobProviders(order, unfinished); err != nil {
		return nil, nil, err
	}
	err = c.rentCoordinator(ctx, record, order, savedJobs, unfinished)
	if errors.Is(err, ErrCapTooLow) && order.Action == ActionCancel {
		return nil, savedJobs, c.cancelSavedJob(ctx, unfinished, err)
	}
	if IsRefusal(err) {
		err = errors.Join(err, c.reportRefusal(ctx, record, order, unfinished, err))
	}
	return record, nil, err
}

// checkJobProviders fails if order needs a VM for the job unfinished, which may be nil, at a provider that the Settings
// lack. A cancel also ends without the VMs of its destinations.
func (c *Cluster) checkJobProviders(order Order, unfinished *hopcopyv1.Job) error {
	if unfinished == nil {
		return nil
	}
	regions := []string{unfinished.GetSpec().GetSource().GetRegion()}
	if order.Action != ActionCancel {
		regions = unfinished.GetSpec().ListEndpointRegions()
	}
	for _, region := range regions {
		if provider, _ := cloud.SplitRegion(region); !slices.Contains(c.Providers, provider) {
			return fmt.Errorf("job %s needs a VM in %s, but the cluster has only the providers %v; log in and run "+
				"'hopcopy init' again", unfinished.GetId(), region, c.Providers)
		}
	}
	return nil
}

func (c *Cluster) sendRelease(ctx context.Context, address string) (supervisorStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	return c.sendHeartbeat(ctx, address, releasePath)
}

// releaseCoordinator lets a coordinator without an active job stop at once, and waits for its deletion.
func (c *Cluster) releaseCoordinator(ctx context.Context) error {
	record, unlock, err := c.lockRecord(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if record.Address == "" {
		return nil
	}
	status, err := c.sendRelease(ctx, record.Address)
	if err != nil { // A standby may have taken over.
		var found *supervisorStatus
		if found, _, err = c.findCoordinator(ctx, record, statusPath, responseTimeout); found != nil {
			status, err = c.sendRelease(ctx, record.Address)
		}
	}
	if !status.IsStopping {
		return err
	}
	fmt.Fprintln(c.Log, "Deleting the coordinator.")
	_, _, err = c.findCoordinator(ctx, record, statusPath, cloud.DefaultShutdownTime)
	if status.HasPendingNotification {
		if jobs, _ := c.ReadSavedJobs(ctx); slices.ContainsFunc(jobs, (*hopcopyv1.Job).HasPendingNotification) {
			fmt.Fprintln(c.Log, "Warning: the webhook has not accepted all events; the next command retries them.")
		}
	}
	return err
}
