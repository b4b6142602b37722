package model

import (
	"encoding/hex"
	"maps"
	"path"
	"slices"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/cli/report"
	record "github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/test/model/history"
	"github.com/hopcopy/hopcopy/test/model/oracle"
)

// An objectChange is a write of content, or a deletion if that is empty. jobID is empty for "by anybody".
type objectChange struct {
	jobID   string
	path    history.Path
	content history.Content
}

// An endedJob is what a job's report said when it ended.
type endedJob struct {
	job    *hopcopyv1.Job
	copied *history.Copy
	rows   map[history.Path]oracle.Row
}

// noteChange requires the lock of the buckets.
func (w *world) noteChange(jobID string, changed history.Path, object *oracle.Object) {
	var content history.Content
	if object != nil {
		content = object.Content
	}
	w.objectChanges[objectChange{jobID, changed, content}], w.objectChanges[objectChange{"", changed, content}] = true, true
}

// readSendersRecord returns the rows of a job by path.
func (w *world) readSendersRecord(ended endedJob) (map[history.Path][]record.Row, error) {
	work, err := report.OpenWorkStore(w.ctx, ended.job, noRemotes)
	if err != nil {
		return nil, err
	}
	defer work.Close()
	search, err := record.Query{Glob: "**", JobID: ended.job.GetId()}.Compile()
	if err != nil {
		return nil, err
	}
	rowsByPath := map[history.Path][]record.Row{}
	return rowsByPath, search.StreamRows(work)(w.ctx, func(rows []record.Row) error {
		for _, row := range rows {
			changed := ended.copied.Destinations[row.DestinationIndex] + history.Path(row.Key)
			rowsByPath[changed] = append(rowsByPath[changed], row)
		}
		return nil
	})
}

// checkSendersRecord compares the record of a job with the changes of the buckets, and with its report.
func (w *world) checkSendersRecord(ended endedJob) {
	rowsByPath, err := w.readSendersRecord(ended)
	if err != nil {
		w.addViolation("history error", "%v", err)
	}
	w.buckets.RunLocked(func() {
		for changed, rows := range rowsByPath {
			for _, row := range rows {
				w.hasUnconfirmedCopy[changed] = w.hasUnconfirmedCopy[changed] || row.Change == record.UnconfirmedCopy
				w.coverage.addCase("history " + string(row.Change.GetStatus()))
				isCheckable := row.Change == record.Deleted || row.Change.IsDelivery() && row.Checksum != checksum.Digest{}
				if isCheckable && !w.objectChanges[objectChange{"", changed, w.getRowContent(row)}] {
					w.model.AddViolation(
						"false history",
						"%s is %s with content %q",
						changed,
						row.Change.GetStatus(),
						w.getRowContent(row),
					)
				}
			}
		}
		for change := range w.objectChanges {
			isWithdrawal := change.content == "" && slices.Contains(history.Sentinels, path.Base(string(change.path)))
			isRecorded := slices.ContainsFunc(rowsByPath[change.path], func(row record.Row) bool {
				return row.Change.IsDeletion() == (change.content == "") &&
					(row.Checksum == checksum.Digest{} || w.getRowContent(row) == change.content)
			})
			if change.jobID == ended.job.GetId() && !isRecorded && !isWithdrawal {
				w.model.AddViolation("change without history", "%s got content %q", change.path, change.content)
			}
		}
		w.compareRecordWithReport(ended, rowsByPath)
	})
}

// compareRecordWithReport requires the lock of the buckets.
func (w *world) compareRecordWithReport(ended endedJob, rowsByPath map[history.Path][]record.Row) {
	for changed, reported := range ended.rows {
		status := report.Status(reported.Status)
		isChange := status == report.StatusCopied || status == report.StatusReused || status == report.StatusAdopted ||
			status == report.StatusDeleted
		if isChange && !slices.ContainsFunc(rowsByPath[changed], func(row record.Row) bool {
			// A deletion precedes its record, and only a later listing confirms one whose reply was lost.
			mayBeUnconfirmed := status == report.StatusDeleted && ended.job.GetState() != hopcopyv1.JobState_JOB_STATE_DONE
			return (row.Change.IsConfirmed() || mayBeUnconfirmed) && row.Change.IsDeletion() == (status == report.StatusDeleted)
		}) {
			w.model.AddViolation("report without history", "%s is %s", changed, status)
		}
	}
}

func (w *world) getRowContent(row record.Row) history.Content {
	if row.Change.IsDeletion() {
		return ""
	}
	return w.contentsByChecksum[hex.EncodeToString(row.Checksum[:])]
}

// checkReportsAfterEmptying removes all of each job's destinations. The report of a job that is done must not change,
// and that of another must keep the copies that its status counts.
func (w *world) checkReportsAfterEmptying() {
	for _, ended := range w.endedJobs {
		isDone := ended.job.GetState() == hopcopyv1.JobState_JOB_STATE_DONE
		if slices.ContainsFunc(ended.job.GetDestinations(), (*hopcopyv1.DestinationProgress).GetHasInexactCounts) {
			continue
		}
		w.buckets.RunLocked(func() {
			for _, root := range ended.copied.Destinations {
				bucket, prefix := w.locatePath(root)
				for _, name := range bucket.ListNames(prefix) {
					bucket.DeleteObject(name)
				}
			}
		})
		rows := map[history.Path]oracle.Row{}
		for _, row := range w.readReport(ended.job) {
			rows[ended.copied.Destinations[row.ReportedIndex]+history.Path(row.Text)] = oracle.Row{
				Status: string(row.Status), Content: w.contentsByChecksum[row.Checksum],
			}
		}
		for _, changed := range slices.Sorted(maps.Keys(ended.rows)) {
			expected, actual := ended.rows[changed], rows[changed]
			// A destination may turn the intent of an unconfirmed copy into a receipt, of which the sender learns nothing.
			isUnconfirmed := w.hasUnconfirmedCopy[changed] && expected.Status == string(report.StatusUnchanged) &&
				actual.Status == string(report.StatusUnproven)
			if isUnconfirmed || !isDone && expected.Status != string(report.StatusCopied) {
				continue
			}
			if actual.Status != expected.Status && expected.Status != string(report.StatusUnproven) ||
				actual.Content != expected.Content && expected.Content != "" &&
					(actual.Content != "" || expected.Status == string(report.StatusCopied)) {
				w.addViolation("report depends on the destination", "%s of %s is %v, expected %v",
					changed, ended.job.GetId(), actual, expected)
			}
		}
	}
}
