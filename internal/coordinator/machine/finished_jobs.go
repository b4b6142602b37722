package machine

import (
	"cmp"
	"slices"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/finished"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/ownership"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	defaultFinishedBatchSize = 128
	// maxFlushBatchCount bounds the time of a Flush after a restore of many finished jobs.
	maxFlushBatchCount = 8
)

// finishedJobs is the machine's part of the jobs that have left it.
type finishedJobs struct {
	table finished.Table
	// latestEnds and otherEnd cache table.ListLatestEnds.
	latestEnds []ownership.JobEnd
	otherEnd   time.Time
	// restoredIDHashes holds the jobs of table until FinishRestore.
	restoredIDHashes map[uint64]struct{}
	// lastCollections is keyed by batch number.
	lastCollections map[uint64]time.Time
	// collected holds the collections that have succeeded since the last Flush.
	collected []Collection
}

func (c *cluster) setFinishedTable(table finished.Table) {
	c.finished.table = table
	c.finished.latestEnds, c.finished.otherEnd = table.ListLatestEnds(ownership.MaxEndedJobCount)
	c.monthlyBudget.FinishedCommitments = table.SumCommitments()
	c.output.FinishedJobs = &table
}

func (c *cluster) restoreFinishedBatch(batch *wire.FinishedBatch) {
	c.finished.table = append(c.finished.table, batch)
	if c.finished.restoredIDHashes == nil {
		c.finished.restoredIDHashes = map[uint64]struct{}{}
	}
	for _, hash := range batch.IdHashes {
		c.finished.restoredIDHashes[hash] = struct{}{}
	}
}

// isRestoredInBatch reports, before FinishRestore returns, whether a restored batch has the job.
func (c *cluster) isRestoredInBatch(jobID string) bool {
	_, exists := c.finished.restoredIDHashes[finished.HashKey(jobID)]
	return exists
}

// dropBatchedJobs deletes the records of the jobs that are also in a batch. A term can end between the two commits.
func dropBatchedJobs(c *cluster) {
	for _, j := range slices.Clone(c.jobs) {
		if c.isRestoredInBatch(j.id) {
			c.removeJobs(j)
			c.output.deletePrefix(storage.FormatJobPrefix(j.id))
		}
	}
}

// canLeaveMachine reports whether j has finished, and nothing but its expiry can change its records or its marks.
func canLeaveMachine(j *job) bool {
	return j.isIdle() && !j.needsReconcile && j.record.Job.State.IsTerminal() && j.record.EndUnixNanos != 0 &&
		!j.isStopUnrecorded() && j.checkpoint.IsDurable() && !j.storage.IsProvisional() && j.ledger.Unverified() == 0 &&
		len(j.record.PendingNotifications) == 0
}

// batchFinishedJobs moves the earliest finished jobs to batches, and leaves at least one batch of them in the machine.
// A rented coordinator keeps all, because its clients save their statuses.
func batchFinishedJobs(c *cluster) {
	size := cmp.Or(c.config.FinishedBatchSize, defaultFinishedBatchSize)
	if len(c.jobs) < 2*size || c.config.Rental.Coordinator.Name != "" {
		return
	}
	var leaving []*job
	for _, j := range c.jobs {
		if canLeaveMachine(j) {
			leaving = append(leaving, j)
		}
	}
	if len(leaving) < 2*size {
		return
	}
	slices.SortStableFunc(
		leaving,
		func(a, b *job) int { return cmp.Compare(a.record.EndUnixNanos, b.record.EndUnixNanos) },
	)
	leaving = leaving[:size*min(len(leaving)/size-1, maxFlushBatchCount)]
	table := c.finished.table
	for jobs := range slices.Chunk(leaving, size) {
		batch, details := finished.BuildBatch(table.ChooseNumber(), describeFinishedJobs(jobs))
		table = table.PutBatch(batch)
		// A large output is committed in this order, so no job's records are deleted before its batch exists.
		c.output.putRecord(storage.FormatDetailsKey(batch.Number), &wire.Record{Kind: &wire.Record_Details{Details: details}})
		c.output.putRecord(storage.FormatBatchKey(batch.Number), &wire.Record{Kind: &wire.Record_Batch{Batch: batch}})
	}
	for _, j := range leaving {
		c.output.deletePrefix(storage.FormatJobPrefix(j.id))
		c.output.BatchedJobIDs = append(c.output.BatchedJobIDs, j.id)
	}
	c.removeJobs(leaving...)
	c.setFinishedTable(table)
}

func describeFinishedJobs(jobs []*job) (described []finished.Job) {
	for _, j := range jobs {
		described = append(described, finished.Job{
			Record: j.record, View: j.cap.HideUnmarkedAmount(buildView(j)), Activity: buildActivity(j),
			MonthlyCommitments: j.cap.ListMonthlyCommitments(), TierUsage: j.progress.TierUsage,
		})
	}
	return described
}

// listRecordsWithPredecessors returns, in submit order, the records of the machine's jobs and the summaries of the
// finished jobs on which a job with spec depends.
func (c *cluster) listRecordsWithPredecessors(spec *hopcopyv1.JobSpec) []*wire.JobRecord {
	records := c.finished.table.ListPredecessors(spec)
	hasPredecessors := len(records) > 0
	records = slices.AppendSeq(records, c.iterateRecords)
	if hasPredecessors {
		slices.SortStableFunc(records, func(a, b *wire.JobRecord) int {
			return a.Job.SubmitTime.AsTime().Compare(b.Job.SubmitTime.AsTime())
		})
	}
	return records
}
