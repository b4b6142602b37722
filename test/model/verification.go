package model

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/cli/report"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/job/verification"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/test/model/history"
)

// A verificationOutput is what the verify command prints.
type verificationOutput struct {
	Lines  []string
	Root   receipt.Summary
	Nested []receipt.NestedSummary
}

func (o *verificationOutput) addResult(result receipt.Result) error {
	if !result.Status.IsRoutine() {
		o.Lines = append(o.Lines, fmt.Sprintf("%s %q %s", result.Status, result.Key, result.Cause))
	}
	return nil
}

func (o *verificationOutput) isComplete() bool {
	return o.Root.IsComplete() &&
		!slices.ContainsFunc(o.Nested, func(s receipt.NestedSummary) bool { return !s.IsComplete() })
}

// checkVerification does what the verify command does without a job.
func (w *world) checkVerification(root history.Path) (output verificationOutput) {
	statusesByKey := map[string][]string{}
	err := w.verifyTree(root, &output, func(result receipt.Result) error {
		w.logger.Info("verified", "key", result.Key, "status", result.Status, "cause", result.Cause)
		w.coverage.addCase("verify " + string(result.Status))
		statusesByKey[result.Key] = append(statusesByKey[result.Key], string(result.Status))
		return output.addResult(result)
	})
	w.buckets.RunLocked(func() {
		if err != nil {
			w.model.AddViolation("verify error", "%s: %v", root, err)
		}
		w.model.CheckVerification(root, statusesByKey, output.isComplete())
	})
	return output
}

func (w *world) verifyTree(root history.Path, output *verificationOutput, emit func(receipt.Result) error) error {
	const readerCount = 4
	openURL := func(ctx context.Context, url string) (store.Store, error) {
		return noRemotes.OpenStore(ctx, &hopcopyv1.Location{Url: url}, "")
	}
	openBelow := func(ctx context.Context, prefix string) (store.Store, error) {
		return openURL(ctx, buildLocation(root+history.Path(prefix)).GetUrl())
	}
	opened, err := openBelow(w.ctx, "")
	if err != nil {
		return err
	}
	defer opened.Close()
	tree, err := receipt.FindTree(w.ctx, opened, openBelow)
	if err != nil {
		return err
	}
	tree.Ancestors = receipt.ListAncestors(buildLocation(root).GetUrl(), openURL)
	output.Root, output.Nested, err = tree.Verify(w.ctx, receipt.Scope{}, readerCount, emit)
	return err
}

// checkVerificationJob compares the findings of a job with those of checkVerification.
func (w *world) checkVerificationJob(verified *history.Copy) {
	job := w.runVerificationJob(verified, int64(units.RoundUpUSD(verified.MaxCostUSD)))
	if job.GetState() == hopcopyv1.JobState_JOB_STATE_REFUSED && !job.GetIsRequiredCostPartial() {
		generous := history.Copy{Source: verified.Source, MaxCostUSD: history.GenerousCostUSD}
		job = w.runVerificationJob(&generous, job.GetRequiredCostNanodollars())
	}
	switch state := job.GetState(); {
	case job == nil, state == hopcopyv1.JobState_JOB_STATE_CANCELED, job.GetIsRequiredCostPartial():
		return
	case !job.GetVerification().GetHasFindings():
		w.addViolation("verification without findings", "the job is %s: %s", state.Name(), job.GetReason())
		return
	}
	var actual verificationOutput
	work, err := report.OpenWorkStore(w.ctx, job, noRemotes)
	if err == nil {
		defer work.Close()
		actual.Root, actual.Nested, err = verification.ReadResult(w.ctx, work, job.GetId(), job.GetPass(), actual.addResult)
	}
	expected := w.checkVerification(verified.Source)
	if err != nil || !reflect.DeepEqual(actual, expected) ||
		expected.isComplete() != (job.GetState() == hopcopyv1.JobState_JOB_STATE_DONE) {
		w.addViolation("verification job differs", "the job is %s with %+v and the error %v, expected %+v",
			job.GetState().Name(), actual, err, expected)
	}
}

// runVerificationJob returns nil after a violation.
func (w *world) runVerificationJob(verified *history.Copy, maxCost int64) *hopcopyv1.Job {
	ctx, cancel := context.WithTimeout(w.ctx, jobTimeout)
	defer cancel()
	run := &jobRun{world: w, ctx: ctx, spec: verified, submitted: make(chan struct{})}
	w.faults.addJob(run)
	job, err := run.submitJob(&hopcopyv1.JobSpec{
		Source: buildLocation(verified.Source), MaxCostNanodollars: &maxCost, Verification: &hopcopyv1.Verification{},
	})
	if err == nil {
		job, err = run.waitForEnd(job)
	}
	w.faults.removeJob(run)
	run.commands.Wait()
	if err != nil {
		w.addViolation("job error", "%v; the job is %s: %s", err, job.GetState().Name(), job.GetReason())
		return nil
	}
	w.logger.Info("ended", "state", job.GetState().Name(), "reason", job.GetReason())
	w.coverage.addCase("verification " + job.GetState().Name())
	return job
}
