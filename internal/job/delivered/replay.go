package delivered

import (
	"maps"
	"slices"
	"strings"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
)

// clockMargin exceeds the difference between the clocks of two leaders, which order the jobs.
const clockMargin = time.Hour

// A deletion describes a job that may have deleted copies at a target.
type deletion struct {
	submitTime, stopTime time.Time
	// directories is empty for the whole target.
	directories []string
}

func (d deletion) overlapsDirectory(directory string) bool {
	return len(d.directories) == 0 || slices.ContainsFunc(d.directories, func(other string) bool {
		return strings.HasPrefix(directory, other) || strings.HasPrefix(other, directory)
	})
}

// replayJobs applies jobs, which are in submit order, to the file of destination. A repeated call changes nothing.
func (f *file) replayJobs(jobs []*hopcopyv1.Job, spec *hopcopyv1.JobSpec, destination *hopcopyv1.Location) {
	var deletions []deletion
	coveredUntil, hasUnfinishedJob := f.coveredUntil, false
	for _, job := range jobs {
		submitTime := job.GetSubmitTime().AsTime()
		if submitTime.Before(f.coveredUntil) || job.GetSpec().GetDryRun() {
			continue
		}
		if !hasUnfinishedJob {
			coveredUntil = submitTime.Add(-clockMargin).Truncate(clockMargin)
		}
		for index, other := range job.GetSpec().GetDestinations() {
			isInside := storeurl.ContainsSpelling(destination.GetUrl(), other.GetUrl())
			isOutside := storeurl.ContainsSpelling(other.GetUrl(), destination.GetUrl())
			if !isInside && !isOutside || identity.HaveDifferentEndpoints(destination, other) {
				continue
			}
			hasUnfinishedJob = hasUnfinishedJob || job.GetState().IsUnfinished()
			f.recordOtherFilter(job, index, spec)
			earlierDeletions := deletions
			if mayHaveDeleted(job, index) {
				d := deletion{submitTime: submitTime, stopTime: submitTime.Add(units.ConvertSeconds(job.GetElapsedSeconds()))}
				if isInside && isOutside {
					d.directories = job.GetSpec().GetSelection().GetDirectories()
				}
				maps.DeleteFunc(f.directories, func(directory string, _ bool) bool { return d.overlapsDirectory(directory) })
				deletions = append(deletions, d)
			}
			if IsWatchJob(job, spec) && computeTargetID(job.GetSpec(), index) == f.targetID {
				f.applyWatchJob(job, index, earlierDeletions)
			}
		}
	}
	f.advanceCoverage(coveredUntil, deletions)
}

// recordOtherFilter updates otherFilterTime or pendingFilterTime if job, at its destination at index, supersedes the
// filter of a watch. A job that has ended before its admission has changed nothing.
func (f *file) recordOtherFilter(job *hopcopyv1.Job, index int, watchSpec *hopcopyv1.JobSpec) {
	spec := job.GetSpec()
	isOwnTarget := IsWatchJob(job, watchSpec) && computeTargetID(spec, index) == f.targetID
	switch {
	case !spec.GetSelection().GetDeleteExcluded() && !isOwnTarget:
	case selection.ComputeID(spec.GetSelection(), spec.GetDestinations()[index]) == f.filterID:
	case job.HasPassedAdmission():
		f.otherFilterTime = job.GetSubmitTime().AsTime()
	case job.GetState().IsUnfinished():
		f.pendingFilterTime = job.GetSubmitTime().AsTime()
	}
}

// advanceCoverage stops before a deletion that spans coveredUntil, so that its concurrent jobs are not replayed without it.
func (f *file) advanceCoverage(coveredUntil time.Time, deletions []deletion) {
	for _, d := range slices.Backward(deletions) {
		if d.submitTime.Before(coveredUntil) && !d.stopTime.Before(coveredUntil) {
			coveredUntil = d.submitTime.Truncate(clockMargin)
		}
	}
	if coveredUntil.After(f.coveredUntil) {
		f.coveredUntil = coveredUntil
	}
}

// applyWatchJob adds the directories that job has delivered to its destination at index. Another filter removes them.
func (f *file) applyWatchJob(job *hopcopyv1.Job, index int, earlierDeletions []deletion) {
	spec := job.GetSpec()
	hasOtherFilter := selection.ComputeID(spec.GetSelection(), spec.GetDestinations()[index]) != f.filterID
	isDelivered := ComputeDeliveredMask(job)&(1<<index) != 0
	for _, directory := range spec.GetSelection().GetDirectories() {
		isConcurrent := func(d deletion) bool {
			return d.stopTime.After(job.GetSubmitTime().AsTime()) && d.overlapsDirectory(directory)
		}
		if hasOtherFilter {
			delete(f.directories, directory)
		} else if isDelivered && !slices.ContainsFunc(earlierDeletions, isConcurrent) {
			f.directories[directory] = true
		}
	}
}

// mayHaveDeleted is false for an active job, which is applied once it stops. An interrupted one may lack its counts.
func mayHaveDeleted(job *hopcopyv1.Job, index int) bool {
	state := job.GetState()
	if !job.GetSpec().GetSelection().GetDeleteRemoved() || state.IsActive() {
		return false
	}
	hasExactCounts := state == hopcopyv1.JobState_JOB_STATE_DONE || state == hopcopyv1.JobState_JOB_STATE_REFUSED
	return !hasExactCounts ||
		index < len(job.GetDestinations()) && job.GetDestinations()[index].GetCounts().GetDeleted() > 0
}
