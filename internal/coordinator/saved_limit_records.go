package coordinator

import (
	"context"
	"path"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/delivered"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
	"github.com/hopcopy/hopcopy/internal/job/workstore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// ReadLimitRecords returns the newest spend limit record of each job in a work store. It needs no coordinator.
func ReadLimitRecords(ctx context.Context, workStoreURL string) ([]*wire.SpendLimitRecord, error) {
	work, err := openWorkStore(ctx, workStoreURL)
	if err != nil {
		return nil, err
	}
	defer work.Close()
	return work.readLimitRecords(ctx, func(string, uint64) *wire.SpendLimitRecord { return nil })
}

// CheckWorkStoreOwner fails if a cluster other than clusterID has claimed the work store.
func CheckWorkStoreOwner(ctx context.Context, workStoreURL, clusterID string) error {
	work, err := openWorkStore(ctx, workStoreURL)
	if err != nil {
		return err
	}
	defer work.Close()
	_, err = (&workStoreClaim{work: work, clusterID: clusterID}).listSequences(ctx)
	return err
}

// WriteFinalLimitRecords supersedes the newest limit record of each of jobs that has stopped in another state than that
// record's. No coordinator may be using the work store.
func WriteFinalLimitRecords(ctx context.Context, workStoreURL string, jobs ...*hopcopyv1.Job) error {
	work, err := openWorkStore(ctx, workStoreURL)
	if err != nil {
		return err
	}
	defer work.Close()
	limitRecords, err := work.readLimitRecords(ctx, func(string, uint64) *wire.SpendLimitRecord { return nil })
	if err != nil {
		return err
	}
	jobsByID := IndexJobs(jobs)
	for _, limitRecord := range limitRecords {
		job := jobsByID[limitRecord.Job.Id]
		if job == nil || job.GetState().IsActive() || job.GetState() == limitRecord.Job.State {
			continue
		}
		job = proto.CloneOf(job)
		job.Events, job.Plan, job.AdmittedPlan = nil, nil, nil
		limitRecord.Sequence++
		limitRecord.Job = job
		limitRecord.Amount = max(job.SpentNanodollars, job.CommittedNanodollars)
		limitRecord.Outcome = job.State
		limitRecord.StopCause = wire.StopCause_STOP_CAUSE_UNSPECIFIED // A restore derives it from the job's reason.
		if err := work.writeLimitRecord(ctx, limitRecord); err != nil {
			return err
		}
	}
	return nil
}

// ListWorkDirectories returns the metadata directories and files that a cluster writes to in its work store.
func ListWorkDirectories() []string {
	return []string{
		path.Dir(manifest.FormatJobDirectory("")),
		path.Dir(keylist.FormatDirectory(&hopcopyv1.ListReference{})),
		limitRecordDirectory,
		probeDirectory,
		claimDirectory,
		identity.MountDirectory,
		history.Directory,
		workstore.IdentityName,
		delivered.Directory,
		"witnesses",
		"mark-witnesses", // Only earlier releases write these.
	}
}

// IndexJobs returns jobs by ID.
func IndexJobs(jobs []*hopcopyv1.Job) map[string]*hopcopyv1.Job {
	jobsByID := make(map[string]*hopcopyv1.Job, len(jobs))
	for _, job := range jobs {
		jobsByID[job.GetId()] = job
	}
	return jobsByID
}
