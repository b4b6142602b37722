package machine

import (
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/coordinator/machine/finished"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const collectionRetryInterval = time.Hour

// Collection is the deletion of a finished job's work files.
type Collection struct {
	JobID string
	// IsFinal selects the job's spend limit records instead of its other files.
	IsFinal bool
}

func (c *cluster) emitCollectionIfExpired(record *wire.JobRecord) (isEmitted bool) {
	if !record.Job.State.IsTerminal() || c.clock.Now().Before(finished.ComputeExpiry(record)) {
		return false
	}
	c.output.Collections = append(c.output.Collections, Collection{JobID: record.Job.Id, IsFinal: record.Job.IsArchived})
	return true
}

func collectIfExpired(j *job) {
	if j.cluster.clock.Since(j.lastCollection) >= collectionRetryInterval && j.cluster.emitCollectionIfExpired(j.record) {
		j.lastCollection = j.cluster.clock.Now()
	}
}

// collectExpiredBatch starts the collections of one batch at most.
func collectExpiredBatch(c *cluster) {
	for _, batch := range c.finished.table {
		if c.clock.Now().UnixNano() >= batch.NextExpiryUnixNanos &&
			c.clock.Since(c.finished.lastCollections[batch.Number]) >= collectionRetryInterval {
			c.finished.lastCollections[batch.Number] = c.clock.Now()
			for _, summary := range finished.ListSummaries(batch) {
				c.emitCollectionIfExpired(summary)
			}
			return
		}
	}
}

// HandleCollection archives or forgets a job whose files have been deleted.
func (m *Machine) HandleCollection(collection Collection) {
	switch j := m.cluster.jobsByID[collection.JobID]; {
	case j == nil:
		m.cluster.finished.collected = append(m.cluster.finished.collected, collection)
	case collection.IsFinal:
		m.cluster.removeJobs(j)
		m.cluster.recipients.ReleaseJob(j.id)
		m.cluster.output.deletePrefix(storage.FormatJobPrefix(j.id))
		m.cluster.output.RemovedJobIDs = append(m.cluster.output.RemovedJobIDs, j.id)
	default:
		j.record.Job.IsArchived = true
		j.record.Job.Events = nil
		j.record.History = nil
		j.record.PendingNotifications = nil
		j.markRecordChanged()
	}
}

// applyBatchCollections rewrites each batch that has a job whose files have been deleted.
func applyBatchCollections(c *cluster) {
	if len(c.finished.collected) == 0 {
		return
	}
	collections := map[*wire.FinishedBatch][]Collection{}
	for _, collection := range c.finished.collected {
		batch := c.finished.table.FindBatch(collection.JobID)
		collections[batch] = append(collections[batch], collection)
	}
	c.finished.collected = nil
	table := c.finished.table
	for _, batch := range c.finished.table {
		if len(collections[batch]) == 0 {
			continue
		}
		summaries := slices.DeleteFunc(finished.ListSummaries(batch), func(summary *wire.JobRecord) bool {
			job := summary.Job
			job.IsArchived = job.IsArchived || slices.Contains(collections[batch], Collection{JobID: job.Id})
			isRemoved := slices.Contains(collections[batch], Collection{JobID: job.Id, IsFinal: true})
			if isRemoved {
				c.output.RemovedJobIDs = append(c.output.RemovedJobIDs, job.Id)
			}
			return isRemoved
		})
		batch = finished.ReplaceSummaries(batch, summaries)
		table = table.PutBatch(batch)
		if len(summaries) > 0 {
			c.output.putRecord(storage.FormatBatchKey(batch.Number), &wire.Record{Kind: &wire.Record_Batch{Batch: batch}})
		} else {
			c.output.deleteKey(storage.FormatDetailsKey(batch.Number))
			c.output.deleteKey(storage.FormatBatchKey(batch.Number))
			delete(c.finished.lastCollections, batch.Number)
		}
	}
	c.setFinishedTable(table)
}
