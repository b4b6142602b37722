package rentedcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/client"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/provision/cloud"
	"github.com/hopcopy/hopcopy/internal/rentedcluster/mirror"
)

// The paths of a supervisor. A client's ID is the query of its request, whose body may be a renewed credentialSet.
const (
	statusPath  = "/rental/"
	attachPath  = statusPath + "attach"
	releasePath = statusPath + "release"
)

const (
	jobPollInterval = time.Second
	// clientTimeout is how long a client that sends no heartbeat keeps an idle coordinator.
	clientTimeout = 3 * heartbeatInterval
	// notificationTimeout is how long undelivered events keep an idle coordinator. The next one retries them.
	notificationTimeout = 70 * time.Second
)

type supervisorStatus struct {
	HasActiveJob, HasPendingNotification, IsStopping bool
	// AwaitsRenter means that the command that rented the coordinator has yet to start the job that pays for it.
	AwaitsRenter bool
	// AwaitsStandby means that an active job would not survive the loss of the coordinator yet, but soon will.
	AwaitsStandby bool
	// LacksStandby means that the last attempt to rent one has failed.
	LacksStandby bool
	// Expiries is by provider.
	Expiries map[string]time.Time
}

// A supervisor decides when its coordinator stops.
type supervisor struct {
	host *host
	jobs *client.Client

	// updateMutex orders the listings of the jobs, which may wait for a term.
	updateMutex sync.Mutex
	mutex       sync.Mutex
	// heartbeats holds the time of each attached client's last request.
	heartbeats    map[string]time.Time
	status        supervisorStatus
	lastJobs      []*hopcopyv1.Job
	hasListedJobs bool
	// isPaymentRecorded means that the work store shows that a job has paid for the first VM of the rental.
	isPaymentRecorded bool
}

func newSupervisor(h *host, credentials *pki.Credentials) *supervisor {
	s := &supervisor{
		host: h, jobs: client.New([]string{fmt.Sprint("127.0.0.1:", cloud.CoordinatorPort)}, credentials, nil),
		heartbeats: map[string]time.Time{}, isPaymentRecorded: h.content.isStandby(),
	}
	if h.content.ClientID != "" {
		s.heartbeats[h.content.ClientID] = time.Now()
	}
	return s
}

func (s *supervisor) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var renewed credentialSet
	if json.NewDecoder(request.Body).Decode(&renewed) == nil {
		if err := s.host.credentials.installCredentials(renewed); err != nil {
			s.host.logger.Error("renewing the credentials failed", "error", err)
		}
	}
	s.mutex.Lock()
	switch clientID := request.URL.RawQuery; request.URL.Path {
	case attachPath:
		s.heartbeats[clientID] = time.Now()
	case releasePath:
		delete(s.heartbeats, clientID)
	}
	s.mutex.Unlock()
	// The credentials that a leaving client has sent must outlast this coordinator.
	if request.URL.Path == releasePath && s.host.primary.Synchronize() != nil {
		http.Error(writer, mirror.ErrSuperseded.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = json.NewEncoder(writer).Encode(s.updateStatus(request.Context())) // The client repeats its request.
}

func (s *supervisor) hasClient() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.heartbeats) > 0
}

// findCharge returns what a job has paid for the VM with name.
func (s *supervisor) findCharge(name string) (_ units.Money, isBilled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, job := range s.lastJobs {
		for _, charge := range job.GetBill().GetVms() {
			if charge.GetRegion() == name {
				return units.Money(charge.GetNanodollars()), true
			}
		}
	}
	return 0, false
}

// findPayer returns the active job with the most unspent cap that waits for no other job, or nil. It returns none
// before the rental is paid for.
func (s *supervisor) findPayer() (payer *hopcopyv1.Job) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, job := range s.lastJobs {
		if s.isPaymentRecorded && job.GetState().IsActive() && job.GetAwaitedJobId() == "" &&
			(payer == nil || computeUnspentCap(job) > computeUnspentCap(payer)) {
			payer = job
		}
	}
	return payer
}

// newRecentJobsRequest returns a request whose cost does not grow with the finished jobs.
func newRecentJobsRequest() *connect.Request[hopcopyv1.ListJobsRequest] {
	request := connect.NewRequest(&hopcopyv1.ListJobsRequest{})
	request.Header().Set(coordinator.RecentJobsHeader, "true")
	return request
}

// refreshJobs lists the recent jobs, and reports whether one of them has paid for this VM. It requires updateMutex.
func (s *supervisor) refreshJobs(ctx context.Context) (isPaid bool) {
	content := &s.host.content
	if response, err := s.jobs.ListJobs(ctx, newRecentJobsRequest()); err != nil {
		s.host.logger.Warn("listing jobs failed", "error", err)
	} else {
		s.mutex.Lock()
		s.lastJobs, s.hasListedJobs = response.Msg.GetJobs(), true
		s.mutex.Unlock()
	}
	_, isPaid = s.findCharge(content.Name)
	if isPaid && !s.isPaymentRecorded && addPaidName(ctx, content.WorkStore.URL, content.Name) == nil {
		s.mutex.Lock()
		s.isPaymentRecorded = true
		s.mutex.Unlock()
	}
	return isPaid
}

// updateStatus starts to stop when no job is active and no client is attached.
func (s *supervisor) updateStatus(ctx context.Context) supervisorStatus {
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	isPaid := s.refreshJobs(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	content, status := &s.host.content, &s.status
	status.HasPendingNotification = content.Supervision.WebhookURL != "" &&
		slices.ContainsFunc(s.lastJobs, (*hopcopyv1.Job).HasPendingNotification)
	// A successor that waits for the work store has yet to see the jobs that it has inherited.
	status.HasActiveJob = content.isStandby() && !s.hasListedJobs ||
		slices.ContainsFunc(s.lastJobs, func(job *hopcopyv1.Job) bool { return job.GetState().IsActive() })
	maps.DeleteFunc(s.heartbeats, func(_ string, last time.Time) bool { return time.Since(last) > clientTimeout })
	_, isRenterAttached := s.heartbeats[content.ClientID]
	status.AwaitsRenter = isRenterAttached && !isPaid && !status.HasActiveJob
	status.IsStopping = status.IsStopping || !status.HasActiveJob && len(s.heartbeats) == 0
	availability := s.host.keeper.getAvailability()
	status.AwaitsStandby = status.HasActiveJob && availability == standbyPending
	status.LacksStandby = status.HasActiveJob && availability == standbyUnavailable && content.Settings.Standby
	status.Expiries = s.host.credentials.getCredentials().listExpiries()
	return *status
}

// hasLed reports whether a term of the coordinator has claimed the work store and loaded its jobs.
func (s *supervisor) hasLed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasListedJobs
}

// waitUntilIdle returns the jobs once the coordinator should stop, at the latest when its host is overdue.
func (s *supervisor) waitUntilIdle(ctx context.Context) []*hopcopyv1.Job {
	pollCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		concurrent.PollUntil(pollCtx, keeperPollInterval, s.host.isOverdue)
		cancel()
	}()
	concurrent.PollUntil(pollCtx, jobPollInterval, func() bool { return s.updateStatus(pollCtx).IsStopping })
	s.waitForNotifications(pollCtx)
	s.updateMutex.Lock()
	defer s.updateMutex.Unlock()
	s.mutex.Lock()
	s.status.IsStopping = true
	s.mutex.Unlock()
	response, err := s.jobs.ListJobs(ctx, connect.NewRequest(&hopcopyv1.ListJobsRequest{}))
	if err != nil {
		s.host.logger.Warn("listing the final jobs failed", "error", err)
		return nil
	}
	return response.Msg.GetJobs()
}

func (s *supervisor) waitForNotifications(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, notificationTimeout)
	defer cancel()
	concurrent.PollUntil(ctx, jobPollInterval, func() bool { return !s.updateStatus(ctx).HasPendingNotification })
}
