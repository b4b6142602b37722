package machine

import (
	"fmt"
	"slices"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/fleet"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/spendcap"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A jobTable indexes the jobs of a cluster and their gateways.
type jobTable struct {
	// jobs is in submit order.
	jobs         []*job
	jobsByID     map[string]*job
	gatewaysByID map[string]ownedGateway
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

func (t *jobTable) removeJob(j *job) {
	t.jobs = slices.DeleteFunc(t.jobs, func(other *job) bool { return other == j })
	delete(t.jobsByID, j.id)
}

func (t *jobTable) iterateRecords(yield func(*wire.JobRecord) bool) {
	for _, j := range t.jobs {
		if !yield(j.record) {
			return
		}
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

func (t *jobTable) lookupJob(id string) (*job, error) {
	j, exists := t.jobsByID[id]
	if !exists {
		return nil, fmt.Errorf("%w: %q", ErrNotFound, id)
	}
	return j, nil
}

func (t *jobTable) lookupUnfinishedJob(id string) (*job, error) {
	j, err := t.lookupJob(id)
	if err != nil {
		return nil, err
	}
	if state := j.record.Job.State; state.IsTerminal() && j.isStopUnrecorded() {
		return nil, fmt.Errorf("%w: job %s has ended, which the work store has not recorded yet", ErrConflict, id)
	} else if state.IsTerminal() {
		return nil, fmt.Errorf("%w: job %s is already %s", ErrConflict, id, state.Name())
	}
	return j, nil
}
