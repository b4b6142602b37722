package model

import (
	"cmp"
	"encoding/json"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/cli/report"
	"github.com/hopcopy/hopcopy/test/model/history"
	"github.com/hopcopy/hopcopy/test/model/oracle"
)

func (w *world) readReport(job *hopcopyv1.Job) (rows []report.Result) {
	indexes := make([]int, len(job.GetSpec().GetDestinations()))
	for index := range indexes {
		indexes[index] = index
	}
	err := report.StreamResults(job, indexes, noRemotes)(w.ctx, func(results []report.Result) error {
		rows = append(rows, results...)
		return nil
	})
	if err != nil {
		w.addViolation("report error", "%v", err)
	}
	return rows
}

// readResult runs job report for a job that has ended, and compares it with the job's status.
func (w *world) readResult(job *hopcopyv1.Job, copied *history.Copy) oracle.Result {
	result := oracle.Result{
		State: job.GetState().Name(), Reason: job.GetReason(), EndTime: time.Now(), HasFailedCleanup: hasFailedCleanup(job),
		RowsByPath: map[history.Path]oracle.Row{}, IsPartialByRoot: map[history.Path]bool{},
	}
	w.logger.Info("ended", "state", result.State, "reason", result.Reason)
	w.coverage.addCase("job " + result.State)
	rows := w.readReport(job)
	w.buckets.RunLocked(func() {
		for _, row := range rows {
			path := copied.Destinations[row.ReportedIndex] + history.Path(row.Text)
			w.logger.Info("row", "path", path, "status", row.Status, "cause", row.Cause)
			w.coverage.addCase("row " + string(row.Status))
			if _, isRepeated := result.RowsByPath[path]; isRepeated {
				w.model.AddViolation("repeated row", "%s", path)
			}
			result.RowsByPath[path] = oracle.Row{
				Status: string(row.Status), Content: w.contentsByChecksum[row.Checksum], Cause: row.Cause,
			}
		}
		for _, root := range copied.Destinations {
			w.readMarker(root, job, result.IsPartialByRoot)
		}
		for index, progress := range job.GetDestinations() {
			if progress.GetIsComplete() {
				w.jobsByID[job.GetId()].CheckCompleteFlag(copied.Destinations[index])
			}
		}
		w.compareCounts(job, rows)
	})
	return result
}

// readMarker adds an element to isPartialByRoot if root has the marker of job.
func (w *world) readMarker(root history.Path, job *hopcopyv1.Job, isPartialByRoot map[history.Path]bool) {
	bucket, prefix := w.locatePath(root)
	object := bucket.GetObject(prefix + formatMarkerName(job))
	if object == nil {
		return
	}
	type origin struct {
		JobID       string `json:"job_id"`
		SourceID    string `json:"source_id"`
		SelectionID string `json:"selection_id"`
	}
	var marker struct {
		origin
		IsPartial  bool     `json:"partial"`
		Unfinished []origin `json:"unfinished_deliveries"`
	}
	if err := json.Unmarshal(object.Content, &marker); err != nil {
		w.model.AddViolation("invalid marker", "%s: %v", root, err)
	} else if marker.JobID == job.GetId() {
		isPartialByRoot[root] = marker.IsPartial
		coversSource := marker.SelectionID == "" && len(job.GetSpec().GetSelection().GetDirectories()) == 0 &&
			!slices.ContainsFunc(job.GetDestinations(),
				func(progress *hopcopyv1.DestinationProgress) bool { return progress.GetCounts().GetDeferred() > 0 })
		if coversSource &&
			slices.ContainsFunc(marker.Unfinished, func(o origin) bool { return o.SourceID == marker.SourceID }) {
			w.model.AddViolation("unfinished job after its completion", "%s names %v", root, marker.Unfinished)
		}
	}
}

// compareCounts checks the counts and the named failures of the status against the rows of the report.
func (w *world) compareCounts(job *hopcopyv1.Job, rows []report.Result) {
	failedKeys := map[string]bool{}
	for _, row := range rows {
		if row.Status == report.StatusFailed {
			failedKeys[row.Text] = true
		}
	}
	if job.GetObjectsFailed() != int64(len(failedKeys)) {
		w.model.AddViolation("status differs from report", "objects_failed is %d, but these keys have failed rows: %v",
			job.GetObjectsFailed(), failedKeys)
	}
	for key := range failedKeys {
		if !hasNamedFailure(job, key) {
			w.model.AddViolation("status differs from report", "the status does not name the failed key %q", key)
		}
	}
	for index, progress := range job.GetDestinations() {
		counts := map[report.Status]int64{}
		var withdrawnCount int64
		for _, row := range rows {
			if row.ReportedIndex == index {
				counts[row.Status]++
				if row.Checksum == "" && isSentinel(job, row.Text) {
					withdrawnCount++
				}
			}
		}
		// The status cannot know that a receipt was lost or invalidated after its task.
		if counts[report.StatusUnproven] == 0 {
			w.compareDestination(job, index, progress, counts, withdrawnCount)
		}
	}
}

// compareDestination checks the status of one destination against the number of its rows with each status.
// withdrawnCount is the number of sentinels without a receipt, which the job may have withdrawn.
func (w *world) compareDestination(job *hopcopyv1.Job, index int, progress *hopcopyv1.DestinationProgress,
	rowCounts map[report.Status]int64, withdrawnCount int64,
) {
	statusCounts := report.ListStatusCounts(progress.GetCounts())
	maps.DeleteFunc(statusCounts, func(_ report.Status, count int64) bool { return count == 0 })
	verifiedCount := rowCounts[report.StatusCopied] + rowCounts[report.StatusReused] + rowCounts[report.StatusAdopted] +
		rowCounts[report.StatusUnchanged]
	isExact := maps.Equal(rowCounts, statusCounts) && progress.GetObjectsVerified() == verifiedCount &&
		progress.GetOmissions().GetObjectsDeferred() == rowCounts[report.StatusDeferred]
	isWithdrawal := job.GetState() == hopcopyv1.JobState_JOB_STATE_DONE && rowCounts[report.StatusExcluded] > 0
	if counts := progress.GetCounts(); isWithdrawal &&
		int64(len(counts.GetKeptExcludedKeys())) != rowCounts[report.StatusExcluded] {
		w.model.AddViolation(
			"status differs from report",
			"destination %d names the kept copies %v, but %d rows are excluded",
			index+1,
			counts.GetKeptExcludedKeys(),
			rowCounts[report.StatusExcluded],
		)
	}
	if progress.GetHasInexactCounts() {
		w.coverage.addCase("inexact counts")
		// Only the withdrawal of a sentinel takes a receipt back.
		isExact = mayLackRecount(job) && progress.GetObjectsVerified() <= verifiedCount+withdrawnCount
	}
	if !isExact {
		w.model.AddViolation("status differs from report",
			"destination %d has %v, %d verified, %d deferred and has_inexact_counts=%v, but the rows are %v", index+1,
			statusCounts, progress.GetObjectsVerified(), progress.GetOmissions().GetObjectsDeferred(),
			progress.GetHasInexactCounts(), rowCounts)
	}
}

func isSentinel(job *hopcopyv1.Job, key string) bool {
	return slices.Contains(job.GetSpec().GetSelection().GetPublishLast(), path.Base(key))
}

func hasNamedFailure(job *hopcopyv1.Job, key string) bool {
	return slices.ContainsFunc(job.GetFailures(), func(f *hopcopyv1.ObjectFailure) bool { return string(f.Key) == key })
}

func hasFailedCleanup(job *hopcopyv1.Job) bool {
	return strings.Contains(job.GetReason(), "staged data may remain")
}

// mayLackRecount reports whether the cleanup of job has failed, or has followed a pass that the status does not show.
func mayLackRecount(job *hopcopyv1.Job) bool {
	return hasFailedCleanup(job) ||
		slices.ContainsFunc(job.GetEvents(), func(event *hopcopyv1.Event) bool {
			return event.GetKind() == "recovered" || event.GetKind() == "relisting"
		})
}

// checkExpectation pins one outcome of a saved history, which also tests the model.
func (w *world) checkExpectation(step history.Step) {
	w.buckets.RunLocked(func() {
		bucket, name := w.locatePath(step.Path)
		content := "none"
		if object := w.convertObject(bucket.GetObject(name)); object != nil {
			content = string(object.Content)
		}
		actual := []string{cmp.Or(w.lastRows[step.Path].Status, "none"), content}
		if !slices.Equal(actual, step.Expectation) {
			w.model.AddViolation("expectation", "the status and the content are %v", actual)
		}
	})
}
