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
	defaultFinishedBatchSize = 64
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

// HasBatches reports whether any finished job has left the machine.
func (m *Machine) HasBatches() bool { return len(m.cluster.finished.table) > 0 }

// IsRestoredInBatch reports, before FinishRestore returns, whether a restored batch has the job.
func (m *Machine) IsRestoredInBatch(jobID string) bool {
	_, exists := m.cluster.finished.restoredIDHashes[finished.HashKey(jobID)]
	return exists
}

// dropBatchedJobs deletes the records of the jobs that are also in a batch. A term can end between the two commits.
func (m *Machine) dropBatchedJobs() {
	c := m.cluster
	for _, j := range slices.Clone(c.jobs) {
		if m.IsRestoredInBatch(j.id) {
			c.removeJobs(j)
			c.output.deletePrefix(storage.FormatJobPrefix(j.id))
		}
	}
}

// canLeaveMachine reports whether j has finished, and nothing but its expiry can change its records or its limit
// records.
func canLeaveMachine(j *job) bool {
	return j.isIdle() && !j.needsReconcile && j.record.Job.State.IsTerminal() && j.record.EndUnixNanos != 0 &&
		!j.isStopUnrecorded() && j.checkpoint.IsDurable() && !j.storage.IsProvisional() && j.ledger.Unverified() == 0 &&
		len(j.record.PendingNotifications) == 0 && !mayHavePaidForRental(j.cluster, j.record.Job, j.checkpoint.Sequence)
}

// getBatchSize returns the number of finished jobs that leave the machine together, and that stay in it at least.
func (c *cluster) getBatchSize() int {
	return cmp.Or(c.config.FinishedBatchSize, defaultFinishedBatchSize)
}

// batchFinishedJobs moves the earliest finished jobs to batches.
func batchFinishedJobs(c *cluster) {
	size := c.getBatchSize()
	if len(c.jobs) < 2*size {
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
		table = emitBatch(c, table, jobs)
	}
	for _, j := range leaving {
		c.output.deletePrefix(storage.FormatJobPrefix(j.id))
		c.output.BatchedJobIDs = append(c.output.BatchedJobIDs, j.id)
		c.recipients.ReleaseJob(j.id)
	}
	c.removeJobs(leaving...)
	c.setFinishedTable(table)
}

// emitBatch returns table with a new batch of jobs. A large output is committed in order, so the batch exists before
// any later write deletes their records.
func emitBatch(c *cluster, table finished.Table, jobs []*job) finished.Table {
	batch, details := finished.BuildBatch(table.ChooseNumber(), describeFinishedJobs(jobs))
	c.output.putRecord(storage.FormatDetailsKey(batch.Number), &wire.Record{Kind: &wire.Record_Details{Details: details}})
	c.output.putRecord(storage.FormatBatchKey(batch.Number), &wire.Record{Kind: &wire.Record_Batch{Batch: batch}})
	return table.PutBatch(batch)
}

// rebuildFinishedJobs batches the earliest of the jobs that only final limit records describe, without storing their
// records. It returns the other limit records.
func rebuildFinishedJobs(c *cluster, limitRecords []*wire.SpendLimitRecord) (others []*wire.SpendLimitRecord) {
	var final []*wire.SpendLimitRecord
	for _, limitRecord := range limitRecords {
		if c.jobsByID[limitRecord.Job.Id] == nil && limitRecord.Job.State.IsTerminal() &&
			len(limitRecord.PendingNotifications) == 0 && !mayHavePaidForRental(c, limitRecord.Job, limitRecord.Sequence) {
			final = append(final, limitRecord)
		} else {
			others = append(others, limitRecord)
		}
	}
	size := c.getBatchSize()
	if len(final) < 2*size {
		return limitRecords
	}
	slices.SortFunc(final, func(a, b *wire.SpendLimitRecord) int { return hopcopyv1.CompareSubmitOrder(a.Job, b.Job) })
	batchedCount := size * (len(final)/size - 1)
	for chunk := range slices.Chunk(final[:batchedCount], size) {
		jobs := make([]*job, len(chunk))
		for index, limitRecord := range chunk {
			jobs[index] = newJobForLimitRecord(c, limitRecord)
			compareWithLimitRecord(jobs[index], limitRecord)
		}
		c.finished.table = emitBatch(c, c.finished.table, jobs)
	}
	return append(others, final[batchedCount:]...)
}

func describeFinishedJobs(jobs []*job) (described []finished.Job) {
	for _, j := range jobs {
		described = append(described, finished.Job{
			Record: j.record, View: j.cap.HideUnrecordedAmount(buildView(j)), Activity: buildActivity(j),
			MonthlyCommitments: j.cap.ListMonthlyCommitments(), TierUsage: j.progress.TierUsage,
		})
	}
	return described
}

// listRecordsWithPredecessors returns, in submit order, the records of the machine's jobs and the summaries of the
// finished jobs on which a job with spec depends.
func (c *cluster) listRecordsWithPredecessors(spec *hopcopyv1.JobSpec) []*wire.JobRecord {
	return c.mergeRecords(c.finished.table.ListPredecessors(spec))
}

// mergeRecords returns summaries and the records of the machine's jobs, in submit order.
func (c *cluster) mergeRecords(summaries []*wire.JobRecord) []*wire.JobRecord {
	records := slices.AppendSeq(summaries, c.iterateRecords)
	if len(summaries) > 0 {
		slices.SortStableFunc(records, func(a, b *wire.JobRecord) int {
			return a.Job.SubmitTime.AsTime().Compare(b.Job.SubmitTime.AsTime())
		})
	}
	return records
}

// mayHavePaidForRental reports whether the bill of job may have a rented coordinator or standby that is still running.
// isVMPaid must find that job. sequence is that of its last limit record, and follows the clock.
func mayHavePaidForRental(c *cluster, job *hopcopyv1.Job, sequence uint64) bool {
	rental := c.config.Rental.Coordinator
	return rental.Name != "" && !time.Unix(0, int64(sequence)).Before(rental.StartTime) &&
		slices.ContainsFunc(job.GetBill().GetVms(), func(charge *hopcopyv1.VMCharge) bool {
			return !c.config.Profile.HasRegion(charge.Region)
		})
}
