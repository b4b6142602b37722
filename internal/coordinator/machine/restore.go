package machine

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/storage"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// RestoreRecord adds a stored record. Call it for each key under storage.KeyPrefix, in key order.
func (m *Machine) RestoreRecord(key string, value []byte) error {
	record, err := storage.DecodeRecord(value)
	if err == nil {
		err = m.restoreRecord(m.cluster.jobsByID[storage.ParseJobID(key)], record)
	}
	if err != nil {
		return fmt.Errorf("restore %q: %w", key, err)
	}
	return nil
}

func (m *Machine) restoreRecord(j *job, record *wire.Record) error {
	switch {
	case record.GetJob().GetJob().GetSpec().GetSource() != nil:
		storage.MigrateJobRecord(record.GetJob())
		m.cluster.addJob(newJob(m.cluster, record.GetJob()))
	case record.GetBatch() != nil:
		m.cluster.restoreFinishedBatch(record.GetBatch())
	case j == nil:
		return errors.New("the job record is missing")
	case record.GetControl() != nil:
		restoreControlRecord(j, record.GetControl())
	case record.GetProgress() != nil:
		proto.Merge(j.progress, record.GetProgress())
		j.ledger.RestoreTotals(units.Money(j.progress.ClosedSpend), units.Money(j.progress.UnverifiedSpend),
			units.Money(j.progress.SpendFloor))
		j.checkpoint.Sequence = j.progress.LimitRecordSequence
		j.checkpoint.Amount = units.Money(j.progress.LimitRecordAmount)
		j.checkpoint.HasFinalLimitRecord = j.progress.HasFinalLimitRecord
	case record.GetSegment().GetSegment() != nil:
		j.dispatcher.Queue.RestoreSegment(record.GetSegment())
	case record.GetGateway().GetPeer() != nil && record.GetGateway().GetAccount() != nil:
		stored := record.GetGateway()
		region := m.cluster.pricing.GetRegion(stored.Peer.Region).SelectVMType(stored.Account.InstanceType)
		g := j.fleet.RestoreGateway(stored, j.ledger.RestoreAccount(region, stored.Account))
		m.cluster.gatewaysByID[g.ID] = ownedGateway{g, j}
		return j.dispatcher.RestoreTasks(g)
	default:
		return errors.New("the record is incomplete")
	}
	return nil
}

// newJobForLimitRecord returns the job of a limit record whose records are lost, for compareWithLimitRecord.
func newJobForLimitRecord(c *cluster, limitRecord *wire.SpendLimitRecord) *job {
	return newJob(c,
		&wire.JobRecord{Job: &hopcopyv1.Job{Id: limitRecord.Job.Id, Spec: limitRecord.Job.Spec, Bill: &hopcopyv1.Bill{}}})
}

// FinishRestore compares the restored records with limitRecords, the newest of each job in the work store. A limit
// record without a job spec stands for a corrupt file.
func (m *Machine) FinishRestore(limitRecords []*wire.SpendLimitRecord) {
	m.dropBatchedJobs()
	limitRecords = rebuildFinishedJobs(
		m.cluster,
		slices.DeleteFunc(slices.Clone(limitRecords), func(limitRecord *wire.SpendLimitRecord) bool {
			return m.IsRestoredInBatch(limitRecord.Job.Id)
		}),
	)
	m.cluster.setFinishedTable(m.cluster.finished.table)
	limitRecordsByJobID := map[string]*wire.SpendLimitRecord{}
	for _, limitRecord := range limitRecords {
		limitRecordsByJobID[limitRecord.Job.Id] = limitRecord
		if m.cluster.jobsByID[limitRecord.Job.Id] == nil && limitRecord.Job.Spec != nil {
			m.cluster.addJob(newJobForLimitRecord(m.cluster, limitRecord))
		}
	}
	m.cluster.finished.restoredIDHashes = nil
	restoreHandovers(m.cluster.jobTable)
	hasEveryCommit := m.cluster.config.HasExactRecords || m.cluster.config.Rental.Coordinator.Takeover.HasExactState
	for _, j := range m.cluster.jobs {
		// Money that the predecessor still withheld means that it had not verified its own records.
		isExact := hasEveryCommit && j.ledger.Unverified() == 0
		j.rollback.FinishRestore(j.progress.TopologyEpoch, isExact)
		attributeRestoredSpend(j)
		j.storage.AddChanges(storage.Status)
		compareWithLimitRecord(j, stopAbandonedJob(j, limitRecordsByJobID[j.id]))
		adoptPendingEvents(j)
		reportTakeover(j)
		if !j.isIdle() && !j.fleet.HasLease() {
			j.pass.MarkStale()
		}
		if j.controller.planner.Plan() == nil && j.record.Phase == phaseCopy {
			j.setPhase(phaseAdmit) // Format version 1 has no control record.
		}
	}
	slices.SortStableFunc(m.cluster.jobs, func(a, b *job) int {
		return a.record.Job.SubmitTime.AsTime().Compare(b.record.Job.SubmitTime.AsTime())
	})
	m.cluster.indexRecipients()
	// The budget may be lower than it was, or a rollback may have restarted a job.
	for _, j := range slices.Backward(m.cluster.listActiveJobs()) {
		j.cap.ReserveBudget(j.AddEvent)
	}
	for _, j := range m.cluster.jobs {
		applyWorkStoreLoss(j)
	}
}

// HasVerifiedRecords reports whether the writes up to the last Flush allow for all commits that the restored records may
// have lacked. The caller must have committed them, and passed no event since.
func (m *Machine) HasVerifiedRecords() bool {
	return !slices.ContainsFunc(m.cluster.jobs, func(j *job) bool { return !j.rollback.IsResolved() })
}
