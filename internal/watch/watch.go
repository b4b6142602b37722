// Package watch delivers each directory of a source once its sentinel appears. It stores nothing: the cluster knows
// what is delivered and what is in flight. See journal/watch.md.
package watch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// maxBacklogJobCount bounds the running jobs of retries and of a backlog. New directories wait for none of them.
	maxBacklogJobCount = 8
	// blockedPollCount is the number of polls between two checks of a batch that waits for money or for an operator.
	blockedPollCount = 10
)

// ErrNoBudget means that nothing would bound the spend of the watch.
var ErrNoBudget = errors.New("--watch needs a monthly budget, because --max-cost caps only each job; " +
	"set HOPCOPY_MONTHLY_BUDGET, or give --monthly-budget to 'init', 'cluster up' or every 'coordinator'")

// ErrSettingsChanged ends a watch, because its filters may select keys that have been withdrawn.
var ErrSettingsChanged = errors.New("the watch submits nothing more; restart it to apply the change")

// ErrFiltersRefused ends a watch, because the cluster refuses each of its jobs until its filters are corrected.
var ErrFiltersRefused = errors.New("the cluster refuses the watch's filters")

// A Cluster runs the jobs of a watch. The calls about a job are concurrent, and return when it is no longer active.
type Cluster interface {
	ReadState(ctx context.Context) (*hopcopyv1.WatchState, error)
	// SubmitJob resumes the paused job with the locations and the directories of spec, if there is one.
	SubmitJob(ctx context.Context, spec *hopcopyv1.JobSpec) (*hopcopyv1.Job, error)
	FollowJob(ctx context.Context, id string) (*hopcopyv1.Job, error)
	CancelJob(ctx context.Context, id string) (*hopcopyv1.Job, error)
}

// Config describes a watch.
type Config struct {
	// Spec is valid, except that a destination may lack its region, and names no directory.
	// Run sets those regions between its calls of Cluster.ReadState, which must use the same Spec.
	Spec    *hopcopyv1.JobSpec
	Cluster Cluster
	Source  store.Store
	// Profile has the prices that decide which directories share a job.
	Profile  *profile.Profile
	Interval time.Duration
	// MaxDepth is the number of levels below the source in which a directory can be complete.
	MaxDepth int
	// FindChangedFile, if set, returns a file behind Spec that has changed since the start, or "".
	FindChangedFile func() string
	// LookupRegion sets the region of a destination that lacks it. Its calls are concurrent.
	LookupRegion func(context.Context, *hopcopyv1.Location) error
	// Log prints one line.
	Log func(format string, arguments ...any)
}

// Summary describes a watch that has ended.
type Summary struct {
	// JobIDs holds the jobs that it has followed to their end.
	JobIDs []string `json:"job_ids"`
	// PendingDirectories holds the complete directories that a destination still lacks.
	PendingDirectories []string `json:"pending_directories"`
}

// An outcome is the result of one call of the Cluster for a batch.
type outcome struct {
	batch *batch
	job   *hopcopyv1.Job
	err   error
}

// A watcher belongs to the goroutine of Run.
type watcher struct {
	Config
	*partners
	scanner *scanner
	state   *hopcopyv1.WatchState
	// isStale means that a job has stopped since state was read, or that pendingMask may have changed.
	isStale bool
	// isolatedMask holds the destinations whose own job has failed as a whole. Until one succeeds, they share no job.
	isolatedMask uint32
	// supersededMask holds the destinations at which a job with another filter was submitted after filterTimes.
	supersededMask uint32
	// pendingMask holds those of them at which that job may yet be rejected.
	pendingMask uint32
	// filterTimes holds, by destination, the later of the watch's start and the times in the first state.
	filterTimes []time.Time
	// abandonedJobIDs holds the jobs that an earlier watch with the same partners has submitted for destinations that have
	// since been corrected or removed.
	abandonedJobIDs []string
	// refusal wraps ErrFiltersRefused, or is nil.
	refusal error
	// batches holds all complete directories that are known to be undelivered, oldest first.
	batches  []*batch
	outcomes chan outcome
	// foundRegions has room for one element per destination.
	foundRegions chan foundRegion
	calls        sync.WaitGroup
	summary      Summary
}

// Run polls until ctx ends, and leaves its active jobs running. Only an error of the first poll, ErrSettingsChanged
// or ErrFiltersRefused ends it earlier.
func Run(ctx context.Context, config Config) (Summary, error) {
	w := &watcher{Config: config, isStale: true, outcomes: make(chan outcome), summary: Summary{[]string{}, []string{}}}
	var err error
	if w.partners, err = newPartners(config.Spec); err != nil {
		return w.summary, err
	}
	w.scanner = newScanner(config, w.partners)
	ctx, cancel := context.WithCancel(ctx)
	defer w.calls.Wait()
	defer cancel()
	w.isolateOpenFailures()
	w.foundRegions = make(chan foundRegion, len(w.filters))
	w.startRegionLookups(ctx)
	ticker := time.NewTicker(config.Interval)
	defer ticker.Stop()
	startTime := time.Now()
	w.filterTimes = slices.Repeat([]time.Time{startTime}, len(w.filters))
	if err := w.runPoll(ctx); err != nil && ctx.Err() == nil {
		return w.summary, err
	} else if err == nil {
		w.Log("watching every %v down to depth %d; the first poll took %v, and %d directories are recorded as delivered",
			w.Interval, w.MaxDepth, time.Since(startTime).Round(time.Millisecond), len(w.state.GetDeliveredMasks()))
	}
	for w.waitForPoll(ctx, ticker.C) {
		if w.refusal != nil {
			return w.summary, w.refusal
		} else if err := w.runPoll(ctx); errors.Is(err, ErrSettingsChanged) {
			return w.summary, err
		} else if err != nil && ctx.Err() == nil {
			w.Log("the poll has failed, and is repeated: %v", err)
		}
	}
	for _, b := range w.batches {
		w.summary.PendingDirectories = append(w.summary.PendingDirectories, b.directories...)
	}
	w.summary.PendingDirectories = slices.Compact(slices.Sorted(slices.Values(w.summary.PendingDirectories)))
	return w.summary, nil
}

// waitForPoll reports false once ctx has ended. The end of a job starts a poll too, because other batches may wait for it.
func (w *watcher) waitForPoll(ctx context.Context, ticks <-chan time.Time) bool {
	select {
	case <-ctx.Done():
	case <-ticks:
	case found := <-w.foundRegions:
		w.setRegion(found)
	case stopped := <-w.outcomes:
		w.applyOutcome(stopped)
	}
	for ctx.Err() == nil {
		select {
		case stopped := <-w.outcomes:
			w.applyOutcome(stopped)
		default:
			return true
		}
	}
	return false
}

// runPoll asks the cluster only if a job has stopped or may start, so an idle poll makes only requests to the source.
func (w *watcher) runPoll(ctx context.Context) error {
	wasStale := w.isStale
	if wasStale {
		if err := w.readState(ctx); err != nil {
			return err
		}
	}
	complete, scanErr := w.scanner.findComplete(ctx, w.listCoveredMasks())
	if !wasStale && (len(complete) > 0 || slices.ContainsFunc(w.batches, (*batch).isDue)) {
		if err := w.readState(ctx); err != nil {
			return errors.Join(scanErr, err)
		}
	}
	covered := w.listCoveredMasks()
	for directory := range complete {
		complete[directory] &^= covered.getMask(directory)
	}
	w.batches = append(w.batches, w.formBatches(ctx, complete)...)
	if w.FindChangedFile != nil {
		if path := w.FindChangedFile(); path != "" {
			return fmt.Errorf("%s has changed: %w", path, ErrSettingsChanged)
		}
	}
	w.startDueBatches(ctx)
	return scanErr
}

func (w *watcher) readState(ctx context.Context) error {
	state, err := w.Cluster.ReadState(ctx)
	if err != nil {
		return err
	} else if state.GetMonthlyBudgetNanodollars() == 0 {
		return ErrNoBudget
	}
	if w.adoptRegions(state.GetUnfinishedJobs()) {
		return w.readState(ctx) // The records of a destination depend on its region.
	}
	w.detectOtherFilters(state)
	w.adoptJobs(state.GetUnfinishedJobs())
	w.state, w.isStale = state, w.pendingMask != 0
	return nil
}

// detectOtherFilters updates supersededMask and pendingMask. It does not end the watch, whose automatic restart would use
// its old filter.
func (w *watcher) detectOtherFilters(state *hopcopyv1.WatchState) {
	previousPendingMask := w.pendingMask
	w.supersededMask, w.pendingMask = w.supersededMask&^w.pendingMask, 0
	for _, index := range w.listLaterFilters(state.GetOtherFilterTimes()) {
		w.supersededMask |= 1 << index
		w.Log("Warning: %s gets nothing more, because a later job had another filter there; "+
			"give the watch that filter, and restart it", w.Spec.FormatDestination(index))
	}
	for _, index := range w.listLaterFilters(state.GetPendingFilterTimes()) {
		w.pendingMask |= 1 << index
	}
	w.supersededMask |= w.pendingMask
	for index := range bitmask.IterateIndexes(w.pendingMask &^ previousPendingMask) {
		w.Log(
			"Warning: %s gets nothing while a later job with another filter there, such as a withdrawal, awaits admission; "+
				"'hopcopy job list' shows whether that job is queued or paused",
			w.Spec.FormatDestination(index),
		)
	}
	for index := range bitmask.IterateIndexes(previousPendingMask &^ w.supersededMask) {
		w.Log(
			"%s is served again, because the job with another filter has ended before its admission",
			w.Spec.FormatDestination(index),
		)
	}
}

// listLaterFilters returns the destinations outside supersededMask whose element of submitTimes follows filterTimes.
func (w *watcher) listLaterFilters(submitTimes []*timestamppb.Timestamp) (indexes []int) {
	for index, timestamp := range submitTimes {
		switch submitTime := timestamp.AsTime(); {
		case !submitTime.After(w.filterTimes[index]) || w.supersededMask&(1<<index) != 0:
		case w.state == nil: // The cluster's clock may be ahead.
			w.filterTimes[index] = submitTime
		default:
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// classifyOtherJob handles a job from the source that precedes the watch, and has none of its destinations.
func (w *watcher) classifyOtherJob(job *hopcopyv1.Job) {
	if w.sharesList(job.GetSpec()) {
		w.abandonedJobIDs = append(w.abandonedJobIDs, job.GetId())
		return
	}
	w.Log("Warning: %s of another watch delivers to %q; if that destination was removed, run 'hopcopy job cancel %[1]s'",
		job.GetId(), job.GetSpec().GetDestinations()[0].GetUrl())
}

// adoptJobs gives each unfinished job at one of the destinations, and each abandoned one, a batch,
// whichever watch has submitted it.
func (w *watcher) adoptJobs(unfinished []*hopcopyv1.Job) {
	for _, b := range w.batches {
		b.job = nil
	}
	for _, job := range unfinished {
		mask, directories := w.findSharedMask(job.GetSpec()), job.GetSpec().GetSelection().GetDirectories()
		if mask == 0 && w.state == nil {
			w.classifyOtherJob(job)
		}
		if mask == 0 && !slices.Contains(w.abandonedJobIDs, job.GetId()) {
			continue
		}
		index := slices.IndexFunc(w.batches, func(b *batch) bool {
			return b.job == nil && b.mask == mask && slices.Equal(b.directories, directories)
		})
		if index < 0 {
			index = len(w.batches)
			w.batches = append(w.batches, &batch{directories: directories, mask: mask, precedesWatch: w.state == nil})
		}
		w.batches[index].job = job
	}
}

// A coverage holds, by directory, the destinations that have it, and those for which a batch has it.
type coverage struct {
	delivered, batched map[string]uint32
	// suspendedMask counts as covered in every directory.
	suspendedMask uint32
}

func (c coverage) getMask(directory string) uint32 {
	return c.delivered[directory] | c.batched[directory] | c.suspendedMask
}

func (w *watcher) listCoveredMasks() coverage {
	covered := coverage{
		delivered:     w.state.GetDeliveredMasks(),
		batched:       map[string]uint32{},
		suspendedMask: w.supersededMask | w.computeUnresolvedMask(),
	}
	for _, b := range w.batches {
		for _, directory := range b.directories {
			covered.batched[directory] |= b.mask
		}
	}
	return covered
}

// startDueBatches requires a state that this poll has read, if a batch is due.
func (w *watcher) startDueBatches(ctx context.Context) {
	backlogCount := 0
	for _, b := range w.batches {
		if b.isRunning && b.isBacklog && !b.isWaitingOutOutage() {
			backlogCount++
		}
	}
	available := units.Money(w.state.GetAvailableNanodollars())
	for _, b := range w.batches {
		switch id := b.job.GetId(); {
		case !b.isDue():
		case b.mask&w.supersededMask != 0 && (b.job == nil || !w.isCurrent(b.job.GetSpec(), b.directories, b.mask)):
			b.directories = nil // A job of the later filter continues. The next scan finds what the others lack.
		case b.job != nil && (b.mask&w.supersededMask != 0 || !w.isCurrent(b.job.GetSpec(), b.directories, b.mask)):
			w.Log("canceling %s, which has outdated partners, filters or options", id)
			w.startCall(ctx, b, func() (*hopcopyv1.Job, error) { return w.Cluster.CancelJob(ctx, id) })
			b.isOutdated = true
		case b.job.GetState().IsActive():
			w.Log("following %s, which delivers %s", id, w.describeBatch(b.directories, b.mask))
			w.startCall(ctx, b, func() (*hopcopyv1.Job, error) { return w.Cluster.FollowJob(ctx, id) })
		case b.isBacklog && backlogCount >= maxBacklogJobCount:
		case w.submitBatch(ctx, b, &available) && b.isBacklog:
			backlogCount++
		}
	}
	w.batches = slices.DeleteFunc(w.batches, func(b *batch) bool { return len(b.directories) == 0 })
}

// submitBatch reports whether it has started or resumed a job. It then subtracts what that needs from available.
func (w *watcher) submitBatch(ctx context.Context, b *batch, available *units.Money) bool {
	if b.job == nil {
		w.trimBatch(ctx, b)
	}
	if len(b.directories) == 0 {
		return false
	}
	spec := w.buildSubmittedSpec(b.directories, b.mask, w.Spec.ComputeFullMask()&^w.supersededMask)
	if b.job != nil && spec.MaxCostNanodollars != nil { // An operator may have raised the cap.
		spec.MaxCostNanodollars = new(max(spec.GetMaxCostNanodollars(), b.job.GetMaxCostNanodollars()))
	}
	required := max(b.computeRequiredBudget(), w.estimateFixedCost(b.mask))
	if obstacle := w.findObstacle(b, required > *available); obstacle != "" {
		if obstacle != b.obstacle {
			w.Log("%s waits: %s", w.describeBatch(b.directories, b.mask), obstacle)
		}
		b.obstacle, b.dueTime = obstacle, time.Now().Add(min(blockedPollCount*w.Interval, w.getMaxRetryDelay()))
		return false
	}
	*available -= required
	w.Log("delivering %s", w.describeBatch(b.directories, b.mask))
	w.startCall(ctx, b, func() (*hopcopyv1.Job, error) { return w.Cluster.SubmitJob(ctx, spec) })
	return true
}

// findObstacle returns why a submit for b would be wrong or futile now, or "".
func (w *watcher) findObstacle(b *batch, exceedsBudget bool) string {
	switch job := b.job; {
	case job.GetStopCause() == "request" && !b.precedesWatch:
		return fmt.Sprintf("%s is paused on request; run 'hopcopy job resume %[1]s'", job.GetId())
	case job.GetStopCause() == "cap" && !b.precedesWatch:
		return fmt.Sprintf("%s has reached its cap. %s", job.GetId(), job.GetNextStep())
	case exceedsBudget:
		return fmt.Sprintf(
			"too little is left of the monthly budget of %v",
			units.Money(w.state.GetMonthlyBudgetNanodollars()),
		)
	}
	return ""
}

// trimBatch removes the directories that another job has delivered and, before a retry, those that are no longer complete.
func (w *watcher) trimBatch(ctx context.Context, b *batch) {
	b.directories = slices.DeleteFunc(slices.Clone(b.directories), func(directory string) bool {
		return b.mask&^w.state.GetDeliveredMasks()[directory] == 0
	})
	if b.failureCount > 0 && b.obstacle == "" {
		b.directories = w.scanner.removeIncomplete(ctx, b.directories)
	}
}

func (w *watcher) startCall(ctx context.Context, b *batch, call func() (*hopcopyv1.Job, error)) {
	b.isRunning, b.obstacle, b.precedesWatch, b.isOutdated = true, "", false, false
	w.calls.Go(func() {
		job, err := call()
		if ctx.Err() == nil {
			select {
			case w.outcomes <- outcome{b, job, err}:
			case <-ctx.Done():
			}
		}
	})
}
