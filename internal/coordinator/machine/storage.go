package machine

import (
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/segments"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func discardSegments(j *job) {
	if j.dispatcher.Queue.Table.HasRecords() {
		j.cluster.output.deletePrefix(storage.FormatSegmentPrefix(j.id, j.record.Job.Pass))
	}
	j.dispatcher.Queue = segments.NewQueue()
	j.record.Separation = nil
}

// emitWrites writes all of the job's changes or none, so that the stored records are always consistent.
func emitWrites(j *job) {
	output := &j.cluster.output
	isProvisional := j.rollback.IsProvisional(j.timers.Replacement)
	interval := storage.ComputeCounterInterval(j.timers.Remaining, len(j.cluster.gatewaysByID))
	if (!j.isIdle() || j.isStopUnrecorded()) && j.storage.IsStatusStale(j.cluster.clock.Now()) {
		j.storage.AddChanges(storage.Status)
	}
	if !j.storage.StartCommit(j.cluster.clock.Now(), interval, isProvisional, j.fleet) {
		return
	}
	if j.storage.TakeChange(storage.Status) {
		snapshot := buildSnapshot(j, isProvisional)
		snapshot.Job = j.cap.HideUnrecordedAmount(snapshot.Job)
		output.Snapshots = append(output.Snapshots, snapshot)
	} else {
		output.Commitments = append(output.Commitments, Commitment{JobID: j.id, Amount: j.ledger.Committed()})
	}
	if j.storage.TakeChange(storage.JobRecord) {
		output.putRecord(storage.FormatJobKey(j.id), &wire.Record{Kind: &wire.Record_Job{Job: j.record}})
	}
	if j.storage.TakeChange(storage.ControlRecord) {
		control := buildControlRecord(j.controller)
		output.putRecord(storage.FormatControlKey(j.id), &wire.Record{Kind: &wire.Record_Control{Control: control}})
	}
	j.progress.ClosedSpend = int64(j.ledger.Closed())
	j.progress.UnverifiedSpend = int64(j.ledger.Unverified())
	j.progress.SpendFloor = int64(j.ledger.Floor())
	j.progress.LimitRecordSequence = j.checkpoint.Sequence
	j.progress.LimitRecordAmount = int64(j.checkpoint.Amount)
	j.progress.HasFinalLimitRecord = j.checkpoint.HasFinalLimitRecord
	output.putRecord(storage.FormatProgressKey(j.id), &wire.Record{Kind: &wire.Record_Progress{Progress: j.progress}})
	for _, change := range j.dispatcher.Queue.Table.TakeChanges() {
		key := storage.FormatSegmentKey(j.id, j.record.Job.Pass, change.Index)
		if change.Record != nil {
			output.putRecord(key, &wire.Record{Kind: &wire.Record_Segment{Segment: change.Record}})
		} else {
			output.deleteKey(key)
		}
	}
	for _, g := range j.fleet.TakeChanges() {
		output.putRecord(storage.FormatGatewayKey(j.id, g.ID), &wire.Record{Kind: &wire.Record_Gateway{Gateway: g.Record}})
	}
}
