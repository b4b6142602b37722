package coordinator

import (
	"context"
	"fmt"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/finished"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/store/storeurl"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// RecentJobsHeader makes ListJobs omit the finished jobs that have left the machine. None of those has a pending
// notification, or has paid for a rented coordinator that is running.
const RecentJobsHeader = "Hopcopy-Recent-Jobs"

// readUnbatchedLimitRecords returns the limit records that FinishRestore needs. In a directory it opens none of a
// batched job's directories. A bucket lists a thousand limit records per request, which is faster than one request for
// each other job.
func (l *leader) readUnbatchedLimitRecords() ([]*wire.SpendLimitRecord, error) {
	if _, isDirectory := storeurl.GetDirectory(l.config.Machine.WorkStoreURL); !isDirectory || !l.machine.HasBatches() {
		return l.work.readLimitRecords(l.ctx, l.machine.LookupFinalLimitRecord)
	}
	directories, err := l.work.listLimitRecordDirectories(l.ctx, l.machine.IsRestoredInBatch)
	if err != nil {
		return nil, err
	}
	return l.work.readLimitRecordsIn(l.ctx, directories, l.machine.LookupFinalLimitRecord)
}

// A batchReader reads the statuses of the jobs in one finished.Table from the replicated state.
type batchReader struct {
	leader *leader
	table  finished.Table
	// statuses holds, by job ID, those of all batches that have been read.
	statuses map[string]*wire.JobRecord
}

func newBatchReader(l *leader, table finished.Table) *batchReader {
	return &batchReader{leader: l, table: table, statuses: map[string]*wire.JobRecord{}}
}

// readSnapshot returns the status of the job with summary, or the zero value if its batch has expired since.
func (r *batchReader) readSnapshot(ctx context.Context, summary *hopcopyv1.Job) (machine.Snapshot, error) {
	if r.statuses[summary.Id] == nil {
		if err := r.readBatch(ctx, r.table.FindBatch(summary.Id)); err != nil {
			return machine.Snapshot{}, fmt.Errorf("read the status of job %s: %w", summary.Id, err)
		}
	}
	status := r.statuses[summary.Id]
	if status == nil {
		return machine.Snapshot{}, nil
	}
	status.Job.WorkStoreUrl = r.leader.config.Machine.WorkStoreURL
	if status.Job.IsArchived = summary.IsArchived; summary.IsArchived {
		status.Job.Events, status.History = nil, nil
	}
	showInternetAccess(status.Job)
	return machine.Snapshot{Job: status.Job, Activity: &hopcopyv1.JobActivity{History: status.History}}, nil
}

func (r *batchReader) readBatch(ctx context.Context, batch *wire.FinishedBatch) error {
	return r.leader.term.LoadState(ctx, storage.FormatDetailsKey(batch.Number), func(_ string, value []byte) error {
		record, err := storage.DecodeRecord(value)
		if err != nil {
			return err
		}
		statuses, err := finished.DecompressJobs(record.GetDetails().GetStatuses())
		for _, status := range statuses {
			r.statuses[status.Job.Id] = status
		}
		return err
	})
}

// readFinishedJob returns the zero value unless a batch has the job.
func (l *leader) readFinishedJob(ctx context.Context, jobID string) (machine.Snapshot, error) {
	table := l.status.getFinishedJobs()
	summary := table.FindJob(jobID)
	if summary == nil {
		return machine.Snapshot{}, nil
	}
	return newBatchReader(l, table).readSnapshot(ctx, summary.Job)
}

// completePage adds the jobs of table to page, and returns its response. It decodes only the batches that can change
// the page, and reads only those that do.
func (l *leader) completePage(
	ctx context.Context, page *hopcopyv1.JobPage, table finished.Table,
) (*hopcopyv1.ListJobsResponse, error) {
	for _, batch := range slices.Backward(table) {
		first, last := time.Unix(0, batch.FirstSubmitUnixNanos), time.Unix(0, batch.LastSubmitUnixNanos)
		if page.MayAddFinished(first, last) || batch.HasProbe && page.ListsProbes() {
			for _, summary := range slices.Backward(finished.ListSummaries(batch)) {
				page.AddJobs(summary.Job)
			}
		}
	}
	response := page.BuildResponse()
	reader := newBatchReader(l, table)
	for _, jobs := range []*[]*hopcopyv1.Job{&response.Jobs, &response.Probes} {
		for index, job := range *jobs {
			if job.Bill != nil { // Only a summary lacks it.
				continue
			}
			snapshot, err := reader.readSnapshot(ctx, job)
			if err != nil {
				return nil, err
			}
			(*jobs)[index] = snapshot.Job
		}
		*jobs = slices.DeleteFunc(*jobs, func(job *hopcopyv1.Job) bool { return job == nil })
	}
	return response, nil
}
