package machine

import (
	"fmt"
	"slices"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ownership"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/spendcap"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A jobTable indexes the jobs of a cluster and their gateways.
type jobTable struct {
	// jobs is in submit order.
	jobs         []*job
	jobsByID     map[string]*job
	gatewaysByID map[string]ownedGateway
	// recipients covers the finished jobs too. FinishRestore sets it.
	recipients *ownership.Recipients
}

// ownedGateway is a gateway and its job.
type ownedGateway struct {
	*fleet.Gateway
	job *job
}

func (t *jobTable) addJob(j *job) {
	t.jobs = append(t.jobs, j)
	t.jobsByID[j.id] = j
}

func (t *jobTable) removeJobs(jobs ...*job) {
	for _, j := range jobs {
		delete(t.jobsByID, j.id)
	}
	t.jobs = slices.DeleteFunc(t.jobs, func(j *job) bool { return t.jobsByID[j.id] == nil })
}

func (t *jobTable) iterateRecords(yield func(*wire.JobRecord) bool) {
	for _, j := range t.jobs {
		if !yield(j.record) {
			return
		}
	}
}

// retryUnrecordedCommand applies to a job in the machine. The limit records of all others are final.
func (t *jobTable) retryUnrecordedCommand(id string) {
	if j, exists := t.jobsByID[id]; exists {
		j.retryUnrecordedCommand()
	}
}

func (t *jobTable) iterateCaps(yield func(*spendcap.Cap) bool) {
	for _, j := range t.jobs {
		if !yield(j.cap) {
			return
		}
	}
}

// listActiveJobs returns the jobs that may have gateways, in submit order.
func (t *jobTable) listActiveJobs() (active []*job) {
	for _, j := range t.jobs {
		if !j.isIdle() {
			active = append(active, j)
		}
	}
	return active
}

// lookupGateway returns the gateway that an event is about, and makes the next Flush reconcile its job.
func (t *jobTable) lookupGateway(id string) (ownedGateway, bool) {
	g, exists := t.gatewaysByID[id]
	if exists {
		g.job.needsReconcile = true
	}
	return g, exists
}

// lookupRecord returns the record of a job in the machine, or the summary of one that has left it, or nil.
func (c *cluster) lookupRecord(id string) *wire.JobRecord {
	if j, exists := c.jobsByID[id]; exists {
		return j.record
	}
	return c.finished.table.FindJob(id)
}

func (c *cluster) lookupJob(id string) (*job, error) {
	if j, exists := c.jobsByID[id]; exists {
		return j, nil
	}
	if summary := c.finished.table.FindJob(id); summary != nil {
		return nil, newFinishedError(summary)
	}
	return nil, fmt.Errorf("%w: %q", ErrNotFound, id)
}

func newFinishedError(record *wire.JobRecord) error {
	return fmt.Errorf("%w: job %s is already %s", ErrConflict, record.Job.Id, record.Job.State.Name())
}

func (c *cluster) lookupUnfinishedJob(id string) (*job, error) {
	j, err := c.lookupJob(id)
	if err != nil {
		return nil, err
	}
	if state := j.record.Job.State; state.IsTerminal() && j.isStopUnrecorded() {
		return nil, fmt.Errorf("%w: job %s has ended, which the work store has not recorded yet", ErrConflict, id)
	} else if state.IsTerminal() {
		return nil, newFinishedError(j.record)
	}
	return j, nil
}
