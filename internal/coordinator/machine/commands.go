package machine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/policy"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

var (
	// ErrNotFound means that no job has the ID.
	ErrNotFound = errors.New("no such job")
	// ErrConflict means that the state of a job does not allow the command.
	ErrConflict = errors.New("conflict")
	// ErrOutcomeFinal is the ErrConflict of a job that is still active, but whose outcome no command can change.
	ErrOutcomeFinal = fmt.Errorf("%w: the outcome is already final", ErrConflict)
	// ErrJobEnding means that a submit must be repeated once the job with the same locations has ended.
	ErrJobEnding = errors.New("the job with the same locations is ending")
)

const (
	jobKeySize = 32
	// closingLimitRecordCount limit records record a lower cap, the pause that follows and a cancel.
	closingLimitRecordCount = 4
)

// Commands is the part of a Machine that serves API clients.
// The caller acknowledges a command only once the job's Snapshot.Commands shows that a limit record records it.
type Commands struct{ cluster *cluster }

// SubmitJob starts a job for a valid spec, or attaches to or resumes the unfinished job with the same
// locations. It returns the job's ID.
func (c *Commands) SubmitJob(spec *hopcopyv1.JobSpec, requestID string) (string, error) {
	request := newSubmission(requestID, spec)
	for _, j := range c.cluster.jobs {
		if isRepeat, err := request.isRecordedIn(j.record); isRepeat {
			j.retryUnrecordedCommand()
			return j.id, err
		}
	}
	if summary := c.cluster.finished.table.FindRequest(requestID); summary != nil {
		_, err := request.isRecordedIn(summary)
		return summary.Job.Id, err
	}
	spec = proto.CloneOf(spec)
	if err := takeOpenFailures(c.cluster, spec); err != nil {
		return "", err
	}
	j, err := c.findUnfinishedJob(spec)
	if err != nil {
		return "", err
	}
	if j == nil && c.selectsWorkStore(spec) {
		return "", fmt.Errorf("%w: the work store %q is inside the source; exclude it with --exclude",
			ErrConflict, c.cluster.config.WorkStoreURL)
	}
	isNew := j == nil
	if isNew {
		j = c.createJob(spec)
	} else if err := j.attach(selection.AlignSource(spec, j.getSpec())); err != nil {
		return j.id, err
	}
	j.checkpoint.AddCharge(c.cluster.requestPricer.PriceSubmission(j.getSpec()))
	request.addToRecord(j.record)
	j.markRecordChanged()
	// A dry run changes nothing, and a job that cannot pay for a limit record stops without spending.
	if isNew && !spec.DryRun {
		j.checkpoint.SetCap(j.cap.GetAmount())
		if j.checkpoint.CanPayForLimitRecord(j.record.Outcome) {
			j.recordCommand()
		}
	}
	return j.id, nil
}

// selectsWorkStore reports whether the job would copy the work files, which hold the keys of other jobs' objects.
func (c *Commands) selectsWorkStore(spec *hopcopyv1.JobSpec) bool {
	prefix, isInside := storeurl.CutLocation(spec.Source.GetUrl(), c.cluster.config.WorkStoreURL)
	// The listing of a directory recognizes each work file that is selected. A bucket's must be excluded as a whole.
	_, isDirectory := storeurl.GetDirectory(spec.Source.GetUrl())
	if !isInside || prefix == "" || spec.Source.GetUrl() == "" || isDirectory && spec.Selection.GetFileList() != nil {
		return false
	}
	matcher, err := selection.Compile(spec.Selection)
	return err == nil && matcher.IsIncluded(prefix+store.MetadataDirectory+"/", !isDirectory)
}

// findUnfinishedJob returns the unfinished job with spec's locations, or nil.
// It fails if an unfinished job with other locations uses one of the destinations.
func (c *Commands) findUnfinishedJob(spec *hopcopyv1.JobSpec) (*job, error) {
	for _, j := range c.cluster.jobs {
		if spec.DryRun || j.getSpec().DryRun || j.record.Job.State.IsTerminal() && !j.isStopUnrecorded() {
			continue
		}
		if aligned := selection.AlignSource(spec, j.getSpec()); j.getSpec().HasSameLocations(aligned) {
			flags := selection.FindDifference(j.getSpec().Selection, aligned.Selection)
			if !proto.Equal(j.getSpec().Verification, aligned.Verification) {
				flags = "--sample or --sizes-only"
			}
			if flags != "" {
				return nil,
					fmt.Errorf("%w: unfinished job %s has the same locations but a different %s; resume or cancel it first",
						ErrConflict, j.id, flags)
			}
			return j, nil
		}
	}
	if err := c.cluster.newOwnerRegistry().CheckDestinations(spec); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrConflict, err)
	}
	return nil, nil
}

func (c *Commands) createJob(spec *hopcopyv1.JobSpec) *job {
	filterCause, filterErr := c.cluster.checkFilters(spec)
	j := newJob(c.cluster, &wire.JobRecord{
		JobKey: c.cluster.ids.generateBytes(jobKeySize),
		Job: &hopcopyv1.Job{
			Id: c.cluster.ids.generateID("job"), Spec: spec, MaxCostNanodollars: spec.GetMaxCostNanodollars(),
			SubmitTime: timestamppb.New(c.cluster.chooseSubmitTime()), Bill: &hopcopyv1.Bill{},
		},
	})
	recordDirectPrices(j)
	j.record.ChunkBytes = int64(newSizer(j).ChooseChunkBytes())
	j.record.HasSourceRevisions = true
	j.record.DefersClaims = true
	j.record.MinPartBytes = int64(newSizer(j).ChooseMinPartBytes())
	j.progress.WorkStoreLossUnixNanos = c.cluster.config.WorkStoreLossUnixNanos
	inheritTierUsage(j)
	c.cluster.addJob(j)
	j.AddEvent("submitted", "job submitted")
	j.cap.ReserveBudget(j.AddEvent)
	j.startPass()
	j.activate()
	inheritSlowLinks(j)
	if filterErr != nil {
		j.end(stateFailed, filterCause, filterErr.Error())
	}
	c.cluster.recipients.AddJob(j.record)
	return j
}

// attach applies the constraints of a repeated submit, and resumes the job if it is paused.
// The job is then done only after a listing that began after this submit.
func (j *job) attach(spec *hopcopyv1.JobSpec) error {
	if j.record.Outcome.IsTerminal() && j.isStopOverdue {
		return fmt.Errorf("%w: job %s has the same locations: %s", ErrConflict, j.id, describeUnrecordedStop(j, ""))
	}
	if j.record.Outcome == stateCanceled {
		return fmt.Errorf("%w: job %s with the same locations is being canceled", ErrConflict, j.id)
	}
	if j.record.Outcome.IsTerminal() {
		return ErrJobEnding
	}
	spec.Destinations = j.getSpec().MergeSuppliers(spec) // Destination masks depend on the order.
	inheritRestrictions(spec, j.getSpec())
	if len(spec.RelayProviders) == 0 {
		spec.RelayProviders = j.getSpec().RelayProviders
	}
	if len(spec.Labels) == 0 {
		spec.Labels = j.getSpec().Labels
	}
	if err := j.resume(spec); err != nil {
		return err
	}
	j.pass.MarkStale()
	return nil
}

func (j *job) resume(spec *hopcopyv1.JobSpec) error {
	if err := cmp.Or(j.rejectWithdrawnKeys(), checkNotificationBacklog(j)); err != nil {
		return err
	}
	if spec.MaxCostNanodollars != nil {
		if err := j.checkNewCap(units.Money(spec.GetMaxCostNanodollars())); err != nil {
			return err
		}
	}
	isSpecChanged := !proto.Equal(spec, j.getSpec())
	isCompressionChanged := spec.DisableCompression != j.getSpec().DisableCompression ||
		spec.MaximizeCompression != j.getSpec().MaximizeCompression
	areSuppliersChanged := !slices.EqualFunc(spec.Destinations, j.getSpec().Destinations,
		func(a, b *hopcopyv1.Location) bool { return a.Supplies == b.Supplies })
	previousCap := j.cap.GetAmount()
	if isSpecChanged { // The spec decides what the job reserves of the monthly budget.
		j.record.Job.Spec = spec
		j.record.IsFloorMissed = false
		j.controller.planner.Invalidate("the constraints changed")
		j.controller.isStale = true
	}
	j.cap.Renew(spec.MaxCostNanodollars)
	j.cap.ReserveBudget(j.AddEvent)
	if j.cap.GetAmount() > previousCap {
		j.record.ListsAllDestinations = false // The cap may now pay for serving the reachable destinations first.
	}
	switch {
	case j.isIdle():
		j.AddEvent("resumed", "job resumed")
		j.pass.MarkStale()
		j.activate()
	case j.record.Outcome == statePaused:
		j.record.Outcome = stateRunning
	case (isCompressionChanged || areSuppliersChanged) && j.isWorking() && len(j.fleet.Gateways()) > 0:
		// A gateway receives the spec only once.
		j.AddEvent("replanned", "replacing all gateways to change the compression or the suppliers")
		j.end(stateRunning, causeNone, "")
	case j.outages.IsDormant():
		j.outages.RetryNow()
	}
	j.markRecordChanged()
	// An unchanged job that cannot pay for a limit record pauses again without spending, so a loss of state undoes
	// nothing.
	j.checkpoint.SetCap(j.cap.GetAmount())
	if isSpecChanged || j.checkpoint.CanPayForLimitRecord(j.record.Outcome) {
		j.recordCommand()
	}
	return nil
}

func (j *job) checkNewCap(newCap units.Money) error {
	if newCap < j.ledger.Committed() {
		return fmt.Errorf("%w: the cap %v is below the %v that job %s has already spent or committed",
			ErrConflict, newCap, j.ledger.Committed(), j.id)
	}
	if minCap := j.checkpoint.ComputeMinCap(closingLimitRecordCount); newCap < min(minCap, j.cap.GetAmount()) {
		return fmt.Errorf("%w: the cap %v is below the %v that job %s needs to record it in the work store and to stop",
			ErrConflict, newCap, minCap, j.id)
	}
	return nil
}

// recordCommand delays the replies to the job's commands until a durable limit record records its present state.
func (j *job) recordCommand() {
	j.record.CommandCount++
	j.markRecordChanged()
}

func (j *job) hasUnrecordedCommand() bool {
	return j.record.CommandCount > j.checkpoint.Durable.CommandCount
}

// retryUnrecordedCommand makes a repeated command restart the backoff of its limit record. During a write it does
// nothing, or else each repetition on a slow work store would wait for a further limit record.
func (j *job) retryUnrecordedCommand() {
	if j.hasUnrecordedCommand() && !j.checkpoint.IsWriting() {
		j.recordCommand()
	}
}

// rejectFinalOutcome fails if no command can change how the job ends. A job that has yet to write its completion
// markers may still pause or list again.
func (j *job) rejectFinalOutcome() error {
	outcome := j.record.Outcome
	if !outcome.IsTerminal() || outcome == stateDone && j.record.Phase != phaseRelease {
		return nil
	}
	return fmt.Errorf("%w: job %s ends as %s", ErrOutcomeFinal, j.id, outcome.Name())
}

// ResumeJob continues a paused job. A non-nil maxCost replaces the cap, of an active job too.
func (c *Commands) ResumeJob(id string, maxCost *int64) error {
	if j := c.cluster.jobsByID[id]; j != nil && j.record.Job.State.IsTerminal() && j.isStopUnrecorded() &&
		maxCost != nil && *maxCost > j.record.Job.MaxCostNanodollars {
		j.payForUnrecordedEnd(*maxCost)
		return nil
	}
	j, err := c.cluster.lookupUnfinishedJob(id)
	if err != nil {
		return err
	}
	if err := j.rejectFinalOutcome(); err != nil && j.record.Outcome != stateDone {
		return err
	}
	spec := proto.CloneOf(j.getSpec())
	if maxCost != nil {
		spec.MaxCostNanodollars = proto.Int64(*maxCost)
	}
	return j.resume(spec)
}

// ResumeJobOnce is ResumeJob, except that a repeated requestID is not applied again, because it would undo the
// commands that followed the first call.
func (c *Commands) ResumeJobOnce(id string, maxCost *int64, requestID string) error {
	request := newSubmission(requestID, &hopcopyv1.JobSpec{MaxCostNanodollars: maxCost})
	if isRepeat, err := request.isRecordedIn(c.cluster.lookupRecord(id)); isRepeat {
		c.cluster.retryUnrecordedCommand(id)
		return err
	}
	if err := c.ResumeJob(id, maxCost); err != nil {
		return err
	}
	j := c.cluster.jobsByID[id]
	request.addToRecord(j.record)
	j.markRecordChanged()
	return nil
}

// PauseJob drains a job and releases its gateways.
func (c *Commands) PauseJob(id string) error {
	j, err := c.cluster.lookupUnfinishedJob(id)
	if err != nil {
		return err
	}
	if err := j.rejectFinalOutcome(); err != nil {
		return err
	}
	switch {
	case j.record.Outcome != statePaused:
		recordRequest(j, "pause")
		j.pause(causeRequest, "paused on request")
	case j.checkpoint.IsDurable() && j.checkpoint.Durable.Outcome == statePaused ||
		j.isIdle() && !j.checkpoint.CanPayForLimitRecord(statePaused): // Without a limit record, the job can spend nothing.
		return nil
	case j.hasUnrecordedCommand():
		j.retryUnrecordedCommand()
		return nil
	}
	j.recordCommand()
	return nil
}

// CancelJob ends a job and removes its staged data. Published objects remain.
func (c *Commands) CancelJob(id string) error {
	if c.cluster.lookupRecord(id).GetOutcome() == stateCanceled {
		c.cluster.retryUnrecordedCommand(id)
		return nil
	}
	j, err := c.cluster.lookupUnfinishedJob(id)
	if err != nil {
		return err
	}
	if err := j.rejectFinalOutcome(); err != nil {
		return err
	}
	if j.isIdle() {
		j.cap.ReserveBudget(j.AddEvent)
		j.resetObservations()
		j.record.Job.State = stateRunning
	}
	recordRequest(j, "cancel")
	j.end(stateCanceled, causeRequest, "canceled on request")
	j.checkpoint.RequireLimitRecord()
	j.recordCommand()
	return nil
}

// RecordRequiredCost replaces the partial required cost of a refused job with one that a client has measured.
func (c *Commands) RecordRequiredCost(id string, required units.Money) error {
	j, err := c.cluster.lookupJob(id)
	if err != nil {
		return err
	}
	view := j.record.Job
	if view.State == stateRefused && view.IsRequiredCostPartial {
		required = policy.Clamp(required, units.Money(view.RequiredCostNanodollars), units.MaxMoney)
		view.RequiredCostNanodollars = int64(required)
		view.IsRequiredCostPartial = false
		_, cleanupFailure, hasWarning := strings.Cut(view.Reason, stagedDataWarning)
		view.Reason = fmt.Sprintf("the cap of %v does not cover listing the source; a cap of %v would be accepted",
			j.cap.GetAmount(), required)
		if j.record.StopCause == causeMonthlyBudget {
			view.Reason = fmt.Sprintf(
				"the remainder of the monthly budget does not cover listing the source, and the job needs %v", required)
		}
		if hasWarning {
			view.Reason += stagedDataWarning + cleanupFailure
		}
		j.markRecordChanged()
	}
	return nil
}

// SetClient names the client in the events that follow. An empty name ends its call.
func (c *Commands) SetClient(name string) { c.cluster.clientName = name }

// recordRequest names the client of a command whose own event follows only after the job has drained.
func recordRequest(j *job, command string) {
	if j.cluster.clientName != "" {
		j.AddEvent("requested", "%s requested by %s", command, j.cluster.clientName)
	}
}
