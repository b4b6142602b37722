package model

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/watch"
	"github.com/hopcopy/hopcopy/test/model/history"
)

// pollDuration suffices for a watch's first poll, and is less than its interval.
const pollDuration = 30 * time.Second

// A pollRecorder is a watch.Cluster that has the real cluster's state, and only records the submits.
type pollRecorder struct {
	world *world
	spec  *hopcopyv1.JobSpec

	mutex     sync.Mutex
	submitted []*hopcopyv1.JobSpec
}

func (r *pollRecorder) ReadState(ctx context.Context) (*hopcopyv1.WatchState, error) {
	state, err := r.world.cluster.ReadWatchState(ctx, r.spec)
	if err == nil { // The cluster has no budget.
		state.MonthlyBudgetNanodollars, state.AvailableNanodollars = math.MaxInt64, math.MaxInt64
	}
	return state, err
}

func (r *pollRecorder) SubmitJob(ctx context.Context, spec *hopcopyv1.JobSpec) (*hopcopyv1.Job, error) {
	r.mutex.Lock()
	r.submitted = append(r.submitted, spec)
	r.mutex.Unlock()
	<-ctx.Done()
	return nil, ctx.Err()
}

// FollowJob is not called, because every earlier job has ended. Neither is CancelJob.
func (*pollRecorder) FollowJob(context.Context, string) (*hopcopyv1.Job, error) {
	return nil, errors.ErrUnsupported
}

func (*pollRecorder) CancelJob(context.Context, string) (*hopcopyv1.Job, error) {
	return nil, errors.ErrUnsupported
}

// runPoll returns the jobs that a new watch with spec submits in its first poll, by their first directory.
func (w *world) runPoll(spec *hopcopyv1.JobSpec) []*hopcopyv1.JobSpec {
	ctx, cancel := context.WithTimeout(w.ctx, pollDuration)
	defer cancel()
	recorder := &pollRecorder{world: w, spec: spec}
	source, err := noRemotes.OpenStore(ctx, spec.Source, "")
	if err == nil {
		defer source.Close()
		_, err = watch.Run(ctx, watch.Config{
			Spec: spec, Cluster: recorder, Source: source, Profile: networkProfile, Interval: time.Hour, MaxDepth: 3,
			Log: func(format string, arguments ...any) {
				w.logger.Info("watch", "format", format, "arguments", arguments)
			},
		})
	}
	if err != nil {
		w.addViolation("watch error", "%v", err)
	}
	slices.SortStableFunc(recorder.submitted, func(a, b *hopcopyv1.JobSpec) int {
		return strings.Compare(a.Selection.Directories[0], b.Selection.Directories[0])
	})
	return recorder.submitted
}

// runWatch runs the jobs of one poll one after another, each with the events of copied.
func (w *world) runWatch(copied *history.Copy, spec *hopcopyv1.JobSpec) {
	w.joinGroup()
	time.Sleep(w.faults.getRemainingWait())
	spec.Selection.CompleteOnly = true
	specs := w.runPoll(spec)
	jobs := make([]*history.Copy, len(specs))
	for index, submitted := range specs {
		job := *copied
		job.IsCompleteOnly, job.Directories = true, submitted.Selection.Directories
		job.Destinations = slices.DeleteFunc(slices.Clone(copied.Destinations), func(root history.Path) bool {
			return !slices.ContainsFunc(submitted.Destinations,
				func(location *hopcopyv1.Location) bool { return location.Url == buildLocation(root).Url })
		})
		job.WatchedRoots = copied.Destinations
		jobs[index] = &job
	}
	w.buckets.RunLocked(func() { w.model.CheckPoll(copied, jobs) })
	isDelivered := len(jobs) > 0 && len(copied.Events) == 0 && copied.MinAge == 0
	for index, job := range jobs {
		w.coverage.addCase("watch job")
		w.runJob(job, specs[index])
		time.Sleep(stepInterval)
		isDelivered = isDelivered && w.hasDeliveredAll(job)
	}
	if !isDelivered {
		return
	}
	w.coverage.addCase("watch restart")
	if repeated := w.runPoll(spec); len(repeated) > 0 {
		w.addViolation("repeated directory", "a restarted watch submits %q", repeated[0].Selection.Directories)
	}
}

// hasDeliveredAll reports whether job is the last that has ended, is done and has deferred no key.
func (w *world) hasDeliveredAll(job *history.Copy) bool {
	if len(w.endedJobs) == 0 {
		return false
	}
	ended := w.endedJobs[len(w.endedJobs)-1]
	return ended.copied == job && ended.job.GetState() == hopcopyv1.JobState_JOB_STATE_DONE &&
		!slices.ContainsFunc(ended.job.GetDestinations(),
			func(progress *hopcopyv1.DestinationProgress) bool { return progress.GetCounts().GetDeferred() > 0 })
}
