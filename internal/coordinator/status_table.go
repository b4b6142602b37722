package coordinator

import (
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/finished"
)

// statusTable holds the committed status of all jobs, so that reads never wait for the event loop.
type statusTable struct {
	mutex     sync.Mutex
	snapshots map[string]machine.Snapshot
	// activeJobIDs holds the jobs that have timeouts to check.
	activeJobIDs map[string]struct{}
	// finishedJobs has the jobs that snapshots lacks.
	finishedJobs finished.Table
	changed      concurrent.Signal
}

func newStatusTable() *statusTable {
	return &statusTable{snapshots: map[string]machine.Snapshot{}, activeJobIDs: map[string]struct{}{}}
}

func (t *statusTable) applyChanges(snapshots []machine.Snapshot, removedJobIDs []string) {
	if len(snapshots)+len(removedJobIDs) == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, snapshot := range snapshots {
		showInternetAccess(snapshot.Job)
		t.snapshots[snapshot.Job.Id] = snapshot
		if snapshot.Job.State.IsActive() || snapshot.IsProvisional || len(snapshot.Nodes) > 0 {
			t.activeJobIDs[snapshot.Job.Id] = struct{}{}
		} else {
			delete(t.activeJobIDs, snapshot.Job.Id)
		}
	}
	for _, id := range removedJobIDs {
		delete(t.snapshots, id)
	}
	t.changed.NotifyAll()
}

// replaceFinishedJobs moves the jobs with batchedJobIDs from the snapshots to table, unless that is nil.
func (t *statusTable) replaceFinishedJobs(table *finished.Table, batchedJobIDs []string) {
	if table == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.finishedJobs = *table
	for _, id := range batchedJobIDs {
		delete(t.snapshots, id)
	}
}

func (t *statusTable) getFinishedJobs() finished.Table {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.finishedJobs
}

// raiseCommitments keeps the committed spend of each snapshot an upper bound until the next one replaces it.
func (t *statusTable) raiseCommitments(commitments []machine.Commitment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, commitment := range commitments {
		snapshot, exists := t.snapshots[commitment.JobID]
		if exists && int64(commitment.Amount) > snapshot.Job.CommittedNanodollars {
			snapshot.Job = proto.CloneOf(snapshot.Job) // Readers share the previous message.
			snapshot.Job.CommittedNanodollars = int64(commitment.Amount)
			t.snapshots[commitment.JobID] = snapshot
		}
	}
}

func (t *statusTable) hasActiveJob() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.activeJobIDs) > 0
}

// watchChanges returns a channel that is closed at the table's next change.
func (t *statusTable) watchChanges() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.changed.WatchChange()
}

// getSnapshot returns the zero value for an unknown job.
func (t *statusTable) getSnapshot(id string) machine.Snapshot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.snapshots[id]
}

// listJobs returns all jobs, each once: as a snapshot, in submit order, or in the table.
func (t *statusTable) listJobs() machine.Jobs {
	t.mutex.Lock()
	jobs := machine.Jobs{Snapshots: slices.Collect(maps.Values(t.snapshots)), Finished: t.finishedJobs}
	t.mutex.Unlock()
	slices.SortFunc(jobs.Snapshots, func(a, b machine.Snapshot) int { return hopcopyv1.CompareSubmitOrder(a.Job, b.Job) })
	return jobs
}
