package model

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator"
	"github.com/hopcopy/hopcopy/internal/job/remote"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	jobspec "github.com/hopcopy/hopcopy/internal/job/spec"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/test/model/cluster"
	"github.com/hopcopy/hopcopy/test/model/history"
	"github.com/hopcopy/hopcopy/test/model/oracle"
)

const (
	// jobTimeout exceeds the 20 minutes for which a job may wait for an unanswered deletion.
	jobTimeout     = 45 * time.Minute
	maxResumeCount = 8
)

var policies = map[history.Policy]hopcopyv1.ExistingPolicy{
	history.PolicyUpdate:  hopcopyv1.ExistingPolicy_EXISTING_POLICY_UPDATE,
	history.PolicyReplace: hopcopyv1.ExistingPolicy_EXISTING_POLICY_REPLACE,
	history.PolicySkip:    hopcopyv1.ExistingPolicy_EXISTING_POLICY_SKIP,
	history.PolicyFail:    hopcopyv1.ExistingPolicy_EXISTING_POLICY_FAIL,
}

var restoreTiers = map[string]hopcopyv1.RestoreTier{
	"bulk": hopcopyv1.RestoreTier_RESTORE_TIER_BULK, "standard": hopcopyv1.RestoreTier_RESTORE_TIER_STANDARD,
}

// noRemotes names no configuration file.
const noRemotes remote.File = ""

func buildSpec(copied *history.Copy) *hopcopyv1.JobSpec {
	spec := &hopcopyv1.JobSpec{
		Source: buildLocation(copied.Source), MaxCostNanodollars: new(int64(units.RoundUpUSD(copied.MaxCostUSD))),
		AssumeCompression: copied.AssumesCompression,
		AllowCountries:    copied.AllowedCountries, DenyCountries: copied.DeniedCountries,
		Selection: &hopcopyv1.Selection{
			Rules: convertRules(copied.Rules), Existing: policies[copied.Existing], DeleteRemoved: copied.Deletes,
			DeliverOnce: copied.DeliversOnce, SkipArchived: copied.SkipsArchived, MinAgeSeconds: copied.MinAge.Seconds(),
			DeleteExcluded: copied.DeletesExcluded, ConfirmMounts: copied.ConfirmsMounts,
		},
	}
	spec.Selection.Directories = selection.NewDirectories(copied.Directories...)
	if copied.RestoresArchived {
		spec.Selection.RestoreTier = restoreTiers[copied.RestoreTier]
	}
	if copied.PublishesLast {
		spec.Selection.PublishLast, spec.Selection.CompleteOnly = history.Sentinels, copied.IsCompleteOnly
	}
	for _, root := range copied.Destinations {
		location := buildLocation(root)
		location.Supplies = slices.Contains(copied.Suppliers, string(root))
		location.Rules = convertRules(copied.Filters[root])
		spec.Destinations = append(spec.Destinations, location)
	}
	return spec
}

func convertRules(rules []history.Rule) (converted []*hopcopyv1.FilterRule) {
	for _, rule := range rules {
		converted = append(converted, &hopcopyv1.FilterRule{Glob: rule.Glob, Exclude: rule.IsExclude})
	}
	return converted
}

// A jobRun is the user's side of one cp.
type jobRun struct {
	world *world
	ctx   context.Context
	spec  *history.Copy
	// id is set, under the mutex of the faultInjector, before submitted is closed.
	id        string
	submitted chan struct{}
	// started is closed once predecessors have been checked and expected is set, and checked after the job's own end.
	predecessors     []*jobRun
	started, checked chan struct{}
	expected         *oracle.Job
	hasFailedCleanup bool
	// The mutex of the faultInjector guards these two. nearbyEvents includes those of the concurrent jobs.
	countsByTrigger map[history.Trigger]int
	nearbyEvents    []history.Event
	// commands counts the pauses and cancels in progress.
	commands                            sync.WaitGroup
	isPauseRequested, isCancelRequested atomic.Bool
}

// runCopy runs the step cp.
func (w *world) runCopy(copied *history.Copy) {
	spec := buildSpec(copied)
	switch err := applyDeliveryFile(copied, spec); {
	case err != nil:
		w.addViolation("invalid delivery file", "%v", err)
	case copied.IsWatch:
		w.runWatch(copied, spec)
	default:
		w.runJob(copied, spec)
	}
}

// runJob submits a job, and waits for its group unless it runs in the background.
func (w *world) runJob(copied *history.Copy, spec *hopcopyv1.JobSpec) {
	ctx, cancel := context.WithTimeout(w.ctx, jobTimeout*time.Duration(1+len(w.group)))
	run := &jobRun{
		world: w, ctx: ctx, spec: copied, predecessors: w.listPredecessors(copied),
		submitted: make(chan struct{}), started: make(chan struct{}), checked: make(chan struct{}),
	}
	w.group = append(w.group, run)
	submitTime := time.Now().Truncate(time.Second).Add(-time.Nanosecond) // S3 rounds modification times down.
	w.buckets.RunLocked(func() { w.model.RecordSubmit(copied, submitTime) })
	startJob := sync.OnceFunc(func() {
		w.buckets.RunLocked(func() {
			run.expected = w.model.StartJob(copied, w.isCopy(copied.Source), time.Now())
			run.expected.SubmitTime, w.jobsByID[run.id] = submitTime, run.expected
			if lacksRoute(copied) {
				run.expected.RecordMissingRoute()
			}
		})
	})
	if len(run.predecessors) == 0 {
		startJob()
	}
	w.faults.addJob(run)
	for _, destination := range spec.Destinations { // A history may select the withdrawn keys again.
		destination.ResendsWithdrawn = w.hasWithdrawal
	}
	job, err := run.submitJob(spec)
	go func() {
		defer close(run.checked)
		defer cancel()
		for _, predecessor := range run.predecessors {
			<-predecessor.checked
		}
		startJob()
		w.buckets.RunLocked(func() { w.jobsByID[run.id] = run.expected })
		close(run.started)
		w.checkJob(run, job, err)
	}()
	if !copied.IsBackground {
		w.joinGroup()
	}
}

// checkJob resumes a job whenever it pauses, and checks its end. job and err are the results of its submit.
func (w *world) checkJob(run *jobRun, job *hopcopyv1.Job, err error) {
	copied, expected := run.spec, run.expected
	if err == nil {
		job, err = run.waitForEnd(job)
	}
	run.hasFailedCleanup = hasFailedCleanup(job)
	w.faults.removeJob(run)
	run.commands.Wait()
	run.checkCountries()
	if err != nil {
		w.addViolation("job error", "%v; the job is %s: %s", err, job.GetState().Name(), job.GetReason())
		return
	}
	result := w.readResult(job, copied)
	result.IsCancelRequested = run.isCancelRequested.Load()
	ended := endedJob{job, copied, result.RowsByPath}
	w.buckets.RunLocked(func() {
		expected.CheckResult(result)
		w.lastRows, w.endedJobs = result.RowsByPath, append(w.endedJobs, ended)
	})
	w.checkSendersRecord(ended)
}

// isCopy reports whether there is a .hopcopy directory in or above root.
func (w *world) isCopy(root history.Path) bool {
	bucket, prefix := w.locatePath(root)
	for index, character := range prefix {
		if character == '/' && len(bucket.ListNames(prefix[:index+1]+store.MetadataDirectory+"/")) > 0 {
			return true
		}
	}
	return false
}

func (j *jobRun) submitJob(spec *hopcopyv1.JobSpec) (*hopcopyv1.Job, error) {
	defer close(j.submitted)
	fileList, err := uploadFileList(j.ctx, j.spec.ListedKeys)
	if fileList != nil {
		spec.Selection.FileList = fileList
	}
	if err := cmp.Or(err, j.world.locateDirectory(j.spec.Source, spec.Source)); err != nil {
		return nil, err
	}
	// As in cp, an empty source is not an error of the check.
	isDestination := func(location *hopcopyv1.Location) bool { return location != spec.GetSource() }
	if _, err := jobspec.CheckStores(j.ctx, spec, noRemotes, isDestination); err != nil {
		return nil, err
	}
	job, err := cluster.CallJobAPI(j.ctx, j.world.cluster, (*coordinator.Coordinator).SubmitJob,
		&hopcopyv1.SubmitJobRequest{Spec: spec, RequestId: rand.Text()})
	j.world.faults.mutex.Lock()
	defer j.world.faults.mutex.Unlock()
	j.id = job.GetId()
	return job, err
}

// stopJob ignores the error of a command that comes too late.
func (j *jobRun) stopJob(verb history.Verb) {
	<-j.submitted
	method, isRequested := (*coordinator.Coordinator).PauseJob, &j.isPauseRequested
	if verb == history.VerbCancel {
		method, isRequested = (*coordinator.Coordinator).CancelJob, &j.isCancelRequested
	}
	isRequested.Store(true)
	_, err := cluster.CallJobAPI(j.ctx, j.world.cluster, method, &hopcopyv1.JobReference{Id: j.id})
	j.world.logger.Info("command", "verb", verb, "error", err)
}

// waitForEnd returns the last status that it has seen, also with an error.
func (j *jobRun) waitForEnd(job *hopcopyv1.Job) (*hopcopyv1.Job, error) {
	for resumeCount := 0; ; {
		next, err := cluster.CallJobAPI(j.ctx, j.world.cluster, (*coordinator.Coordinator).GetJob,
			&hopcopyv1.GetJobRequest{Id: j.id, WaitSeconds: 1})
		if err != nil || j.ctx.Err() != nil {
			return job, cmp.Or(err, j.ctx.Err())
		}
		j.checkSpend(job, next)
		if job = next; job.GetState().IsTerminal() {
			return job, nil
		} else if job.GetState().IsActive() {
			continue
		}
		if resumeCount++; resumeCount > maxResumeCount {
			return job, errors.New("the job keeps pausing")
		}
		j.resumeJob(job)
	}
}

// resumeJob ignores errors, because a cancel may precede it. A job that stays paused exhausts maxResumeCount.
func (j *jobRun) resumeJob(paused *hopcopyv1.Job) {
	w := j.world
	w.logger.Info("paused", "reason", paused.GetReason())
	w.coverage.addCase("job paused")
	switch wait := w.faults.getRemainingWait(); {
	case wait > 0 && strings.Contains(paused.GetReason(), "got no reply"):
		time.Sleep(wait)
	case !j.isPauseRequested.Load() && j.spec.MaxCostUSD == history.GenerousCostUSD && !j.mayPause():
		w.addViolation("unexpected pause", "%s", paused.GetReason())
	}
	for _, action := range w.faults.fireTrigger(j, history.TriggerPaused) {
		j.runAction(action)
	}
	time.Sleep(stepInterval)
	maxCost := max(paused.GetMaxCostNanodollars(), paused.GetRequiredCostNanodollars())
	_, err := cluster.CallJobAPI(j.ctx, w.cluster, (*coordinator.Coordinator).ResumeJob,
		&hopcopyv1.ResumeJobRequest{Id: j.id, MaxCostNanodollars: &maxCost, RequestId: rand.Text()})
	w.logger.Info("command", "verb", "resume", "error", err)
	if w.hasWithdrawal && err != nil && strings.Contains(err.Error(), "precedes a withdrawal, and must be canceled") {
		j.stopJob(history.VerbCancel)
	}
}

// mayPause reports whether the job may meet a long outage, or a second loss at its destinations.
func (j *jobRun) mayPause() bool {
	j.world.faults.mutex.Lock()
	defer j.world.faults.mutex.Unlock()
	lossCount := 0
	for _, event := range j.nearbyEvents {
		switch action := event.Action; {
		case action.Verb == history.VerbOutage && action.Duration >= time.Minute:
			return true
		case action.Verb == history.VerbRelease, action.Path != "" && action.Path.GetBucket() != j.spec.Source.GetBucket():
			lossCount++
		}
	}
	return lossCount > 1
}

// checkSpend compares two consecutive statuses with the cap, and that of a stopped job with the invoice.
func (j *jobRun) checkSpend(previous, job *hopcopyv1.Job) {
	spent, maxCost := units.Money(job.GetSpentNanodollars()), units.Money(job.GetMaxCostNanodollars())
	switch invoiceUSD := j.world.cluster.ComputeInvoiceUSD(j.id); {
	case max(spent, units.Money(job.GetCommittedNanodollars())) > maxCost || invoiceUSD > maxCost.USD():
		j.world.addViolation("cap exceeded", "the cap is %v, the spend %v, the commitment %v and the invoice $%f",
			maxCost, spent, units.Money(job.GetCommittedNanodollars()), invoiceUSD)
	case job.GetSpentNanodollars() < previous.GetSpentNanodollars():
		j.world.addViolation("spend decreased", "from %v to %v", units.Money(previous.GetSpentNanodollars()), spent)
	case !job.GetState().IsActive() && invoiceUSD > spent.USD():
		j.world.addViolation("spend below the invoice", "the spend is $%.9f and the invoice $%.9f", spent.USD(), invoiceUSD)
	}
}
