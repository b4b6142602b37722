package watch

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/delivered"
)

const (
	// maxRetryDelay ends the doubling of a retry's delay, which starts at twice the interval.
	maxRetryDelay = 6 * time.Hour
	// refusalMargin makes the parts of a refused batch fit although its directories differ in size.
	refusalMargin = 1.5
)

func (w *watcher) getMaxRetryDelay() time.Duration { return max(maxRetryDelay, w.Interval) }

// delayRetry counts a failure of b, and returns the time until its next attempt.
func (w *watcher) delayRetry(b *batch) time.Duration {
	b.failureCount++
	delay := units.ConvertSeconds(min(math.Ldexp(w.Interval.Seconds(), b.failureCount), w.getMaxRetryDelay().Seconds()))
	b.isBacklog, b.dueTime = true, time.Now().Add(delay)
	return delay
}

// applyOutcome keeps the batch of a job that can continue, and otherwise replaces it with what the job has not delivered.
func (w *watcher) applyOutcome(stopped outcome) {
	b, job := stopped.batch, stopped.job
	b.isRunning, w.isStale = false, true
	for _, other := range w.batches {
		if other.obstacle != "" { // The job has released its reservation.
			other.dueTime = time.Time{}
		}
	}
	if stopped.err != nil {
		w.Log("%s has failed, and is retried in %v: %v", w.describeBatch(b.directories, b.mask), w.delayRetry(b), stopped.err)
		return
	}
	deliveredMask := w.convertMask(job.GetSpec(), delivered.ComputeDeliveredMask(job))
	w.isolatedMask &^= deliveredMask
	if deliveredMask != 0 && !b.isOutdated {
		w.Log("%s has delivered %s: %v for %v", job.GetId(), w.describeBatch(b.directories, deliveredMask),
			units.Bytes(job.GetBytesTotal()), units.Money(job.GetSpentNanodollars()))
	}
	if !job.GetState().IsTerminal() {
		w.Log("%s has paused %s, which is retried in %v: %s",
			job.GetId(), w.describeBatch(b.directories, cmp.Or(b.mask&^deliveredMask, b.mask)), w.delayRetry(b), job.GetReason())
		return
	}
	w.summary.JobIDs = append(w.summary.JobIDs, job.GetId())
	w.batches = slices.DeleteFunc(w.batches, func(other *batch) bool { return other == b })
	if job.GetStopCause() == "filter_change" && !b.isOutdated {
		w.refusal = fmt.Errorf("%w: %s has failed: %s", ErrFiltersRefused, job.GetId(), job.GetReason())
		for index := range bitmask.IterateIndexes(w.computeUnresolvedMask()) {
			w.refusal = fmt.Errorf("%w; %s counts as another destination unless you declare its region",
				w.refusal, w.Spec.FormatDestination(index))
		}
	} else if b.mask &^= deliveredMask; b.mask != 0 && !b.isOutdated {
		w.retryBatch(b, job)
	}
}

// retryBatch divides the remainder of a job so that what has failed holds up nothing else.
func (w *watcher) retryBatch(b *batch, job *hopcopyv1.Job) {
	addPart := func(directories []string, mask uint32) *batch {
		part := &batch{directories: directories, mask: mask, isBacklog: b.isBacklog, failureCount: b.failureCount}
		if len(directories) > 0 && mask != 0 {
			w.batches = append(w.batches, part)
		}
		return part
	}
	retryPart := func(directories []string, mask uint32, cause string) *batch {
		part := addPart(directories, mask)
		w.Log("%s has not delivered %s, which is retried in %v: %s",
			job.GetId(), w.describeBatch(directories, mask), w.delayRetry(part), cause)
		return part
	}
	required := units.Money(job.GetRequiredCostNanodollars())
	isRefusedCost := job.GetState() == hopcopyv1.JobState_JOB_STATE_REFUSED &&
		(job.GetStopCause() == "cap" || job.GetStopCause() == "monthly_budget")
	switch {
	case isRefusedCost && required <= w.getMaxJobCost():
		retryPart(b.directories, b.mask, "too little is left of the monthly budget").refusedCost = required
		return
	case isRefusedCost && len(b.directories) > 1:
		w.Log(
			"%s needs %v for %d directories, which are divided among several jobs",
			job.GetId(),
			required,
			len(b.directories),
		)
		for _, directories := range splitEvenly(b.directories, refusalMargin*required.USD()/w.getMaxJobCost().USD()) {
			addPart(directories, b.mask).isBacklog = true
		}
		return
	}
	// Without a failed key, the cause may be any one destination, such as a missing bucket.
	hasFailedAsWhole := job.GetObjectsFailed() == 0 &&
		(job.GetState() == hopcopyv1.JobState_JOB_STATE_FAILED || job.GetState() == hopcopyv1.JobState_JOB_STATE_REFUSED && !isRefusedCost)
	if hasFailedAsWhole && bits.OnesCount32(b.mask) > 1 {
		half := selectLowerHalf(b.mask)
		retryPart(b.directories, half, job.GetReason())
		retryPart(b.directories, b.mask&^half, job.GetReason())
		return
	} else if hasFailedAsWhole {
		w.isolatedMask |= b.mask
	}
	failedMask := cmp.Or(b.mask&w.findFailedMask(job), b.mask)
	addPart(b.directories, b.mask&^failedMask)
	var others []string
	for _, directory := range b.directories {
		if cause := findFailure(job, directory); cause != "" {
			retryPart([]string{directory}, failedMask, cause)
		} else {
			others = append(others, directory)
		}
	}
	if len(others) < len(b.directories) && int64(len(job.GetFailures())) >= job.GetObjectsFailed() {
		addPart(others, failedMask)
		return
	}
	cause := cmp.Or(job.GetReason(), "objects are deferred; see 'hopcopy job report "+job.GetId()+"'")
	for _, directories := range splitEvenly(others, 2) {
		retryPart(directories, failedMask, cause)
	}
}

// selectLowerHalf returns the lower half of the set bits of mask.
func selectLowerHalf(mask uint32) uint32 {
	upper := mask
	for range bits.OnesCount32(mask) / 2 {
		upper &= upper - 1
	}
	return mask &^ upper
}

// findFailedMask returns the destinations at which job has failed a key.
func (w *watcher) findFailedMask(job *hopcopyv1.Job) uint32 {
	var jobMask uint32
	for index, progress := range job.GetDestinations() {
		if progress.GetCounts().GetFailed() > 0 {
			jobMask |= 1 << index
		}
	}
	return w.convertMask(job.GetSpec(), jobMask)
}

// findFailure describes the first key of directory that job names as failed, or returns "".
func findFailure(job *hopcopyv1.Job, directory string) string {
	for _, failure := range job.GetFailures() {
		if strings.HasPrefix(string(failure.GetKey()), directory) {
			return fmt.Sprintf("%q: %s", failure.GetKey(), failure.GetCause())
		}
	}
	return ""
}

// splitEvenly returns at least minPartCount parts, or one for each directory.
func splitEvenly(directories []string, minPartCount float64) (parts [][]string) {
	count := int(min(math.Ceil(minPartCount), float64(len(directories))))
	for index := range count {
		parts = append(parts, directories[index*len(directories)/count:(index+1)*len(directories)/count])
	}
	return parts
}
