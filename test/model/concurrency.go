package model

import (
	"context"
	"path"
	"slices"
	"strings"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/test/model/cluster"
	"github.com/hopcopy/hopcopy/test/model/history"
	"github.com/hopcopy/hopcopy/test/model/membucket"
	"github.com/hopcopy/hopcopy/test/model/oracle"
)

// A group is the jobs from one with --background to the next step that is neither a cp nor a sleep, or to the next cp
// without that flag. The model takes those that overlap to run in submit order, and checks that they do.

// listPredecessors returns the jobs of the group for whose end copied must wait.
func (w *world) listPredecessors(copied *history.Copy) []*jobRun {
	return slices.DeleteFunc(slices.Clone(w.group), func(run *jobRun) bool { return !oracle.Overlaps(run.spec, copied) })
}

// joinGroup waits for all jobs of the group, and checks what they have left.
func (w *world) joinGroup() {
	var jobs []*oracle.Job
	hasFailedCleanup := false
	for _, run := range w.group {
		<-run.checked
		jobs, hasFailedCleanup = append(jobs, run.expected), hasFailedCleanup || run.hasFailedCleanup
	}
	w.hasFailedCleanup = w.hasFailedCleanup || hasFailedCleanup
	w.buckets.RunLocked(func() {
		w.buckets.ExpireRestoredCopies()
		if !w.hasFailedCleanup {
			w.model.CheckSharedMarkers(jobs)
		}
	})
	w.group = nil
}

// waitForTurn precedes each request of the job's gateways. It delays the first until the model has seen the results of
// the predecessors, which must have ended by then.
func (j *jobRun) waitForTurn(ctx context.Context) {
	for _, predecessor := range j.predecessors {
		select {
		case <-predecessor.checked:
			continue
		default:
		}
		job, err := cluster.CallJobAPI(ctx, j.world.cluster, (*coordinator.Coordinator).GetJob,
			&hopcopyv1.GetJobRequest{Id: predecessor.id})
		if err == nil && !job.GetState().IsTerminal() {
			j.world.addViolation("overlapping jobs at once", "a job starts while an earlier one is %s", job.GetState().Name())
		}
	}
	if len(j.predecessors) > 0 {
		j.world.coverage.addCase("request after a wait")
		select {
		case <-j.started:
		case <-ctx.Done():
		}
	}
}

// observeRangeRecord passes the end of a job's range, and the number of concurrent writers, to the model.
func (w *world) observeRangeRecord(change membucket.Change, changedPath history.Path) {
	root, name, _ := strings.Cut(string(changedPath), store.MetadataDirectory+"/")
	directory, base := path.Split(name)
	switch {
	case change.New == nil:
	case directory == "unfinished/" && w.jobsByID[base] != nil:
		w.jobsByID[base].RecordRangeEnd(history.Path(root), false)
	case base == "complete.json" && w.jobsByID[path.Base(directory)] != nil:
		w.jobsByID[path.Base(directory)].RecordRangeEnd(history.Path(root), true)
	case strings.HasPrefix(name, "ranges/") && strings.HasPrefix(base, "compacting"):
		w.coverage.addCase("range compaction")
	case strings.HasPrefix(name, "ranges/") && strings.HasPrefix(base, "writing"):
		prefix := strings.TrimSuffix(change.Name, name) + "ranges/"
		if slices.ContainsFunc(change.Bucket.ListNames(prefix),
			func(other string) bool { return other != change.Name && strings.Contains(other, "/writing") }) {
			w.coverage.addCase("concurrent writers")
		}
	}
}

// formatMarkerName returns the file in which a job records that it has completed a destination.
func formatMarkerName(job *hopcopyv1.Job) string {
	if len(job.GetSpec().GetSelection().GetDirectories()) == 0 {
		return markerName
	}
	return store.MetadataDirectory + "/deliveries/" + job.GetId() + "/complete.json"
}
