package localcloud

import (
	"context"
	"errors"
	"net/url"
	"os"
	"syscall"
	"time"

	"connectrpc.com/connect"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
)

const (
	// pauseTimeout bounds the wait for a job that ends with a cleanup, which needs work to be enabled.
	pauseTimeout      = 15 * time.Second
	pausePollInterval = 50 * time.Millisecond
)

// EnableWork lets a temporary cluster rent VMs until the session is closed. It first pauses the jobs whose commands
// were killed, except those that isOwnJob accepts.
func (s *Session) EnableWork(ctx context.Context, isOwnJob func(*hopcopyv1.Job) bool) error {
	c := s.cluster
	lock, err := c.acquireLock(enableLock, syscall.LOCK_EX)
	if err != nil {
		return err
	}
	defer lock.Close()
	if !c.isPersistent() && !c.isLockHeld(workLock) {
		request := &hopcopyv1.ListJobsRequest{States: hopcopyv1.ListUnfinishedStates()}
		response, err := s.ListJobs(ctx, connect.NewRequest(request))
		if err != nil {
			return err
		}
		for _, job := range response.Msg.GetJobs() {
			if !job.GetState().IsActive() || isOwnJob(job) {
				continue
			}
			if err := s.pauseUnlessEnded(ctx, job.GetId()); err != nil {
				return err
			}
			s.waitForPause(ctx, job.GetId())
		}
	}
	s.workLock, err = c.acquireLock(workLock, syscall.LOCK_SH)
	return err
}

// RunAsFollower calls follow, which waits for a job until ctx ends. If ctx has then ended, the cluster is temporary
// and no other command follows the job, it begins to pause the job.
func (s *Session) RunAsFollower(ctx context.Context, jobID string, follow func()) (isPausing bool, err error) {
	lockName := followLockPrefix + url.PathEscape(jobID)
	lock, err := s.cluster.acquireLock(lockName, syscall.LOCK_SH)
	if err != nil {
		return false, err
	}
	follow()
	lock.Close()
	if lock, err = s.cluster.acquireLock(lockName, syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer lock.Close()
	if err := os.RemoveAll(lock.Name()); err != nil || ctx.Err() == nil || s.cluster.isPersistent() {
		return false, err
	}
	return true, s.pauseUnlessEnded(context.WithoutCancel(ctx), jobID)
}

// waitForPause waits until a job has stopped reserving its cap of the monthly budget, or for pauseTimeout.
func (s *Session) waitForPause(ctx context.Context, jobID string) {
	ctx, cancel := context.WithTimeout(ctx, pauseTimeout)
	defer cancel()
	concurrent.PollUntil(ctx, pausePollInterval, func() bool {
		response, err := s.GetJob(ctx, connect.NewRequest(&hopcopyv1.GetJobRequest{Id: jobID}))
		return err == nil && !response.Msg.GetState().IsActive()
	})
}

func (s *Session) pauseUnlessEnded(ctx context.Context, jobID string) error {
	_, err := s.PauseJob(ctx, connect.NewRequest(&hopcopyv1.JobReference{Id: jobID}))
	if connect.CodeOf(err) == connect.CodeFailedPrecondition {
		return nil
	}
	return err
}
