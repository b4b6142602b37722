package coordinator

import (
	"context"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/workstore"
	"github.com/hopcopy/hopcopy/internal/job/delivered"
	"github.com/hopcopy/hopcopy/internal/job/history"
	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// ReadMarks returns the newest spend mark of each job in a work store. It needs no coordinator.
func ReadMarks(ctx context.Context, workStoreURL string) ([]*wire.Mark, error) {
	work, err := openWorkStore(ctx, workStoreURL)
	if err != nil {
		return nil, err
	}
	defer work.Close()
	return work.readMarks(ctx, func(string, uint64) *wire.Mark { return nil })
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

// WriteFinalMarks supersedes the newest mark of each of jobs that has stopped in another state than the mark's.
// No coordinator may be using the work store.
func WriteFinalMarks(ctx context.Context, workStoreURL string, jobs ...*hopcopyv1.Job) error {
	work, err := openWorkStore(ctx, workStoreURL)
	if err != nil {
		return err
	}
	defer work.Close()
	marks, err := work.readMarks(ctx, func(string, uint64) *wire.Mark { return nil })
	if err != nil {
		return err
	}
	for _, mark := range marks {
		index := slices.IndexFunc(jobs, func(job *hopcopyv1.Job) bool { return job.GetId() == mark.Job.Id })
		if index < 0 || jobs[index].GetState().IsActive() || jobs[index].GetState() == mark.Job.State {
			continue
		}
		job := proto.CloneOf(jobs[index])
		job.Events, job.Plan, job.AdmittedPlan = nil, nil, nil
		mark.Sequence++
		mark.Job = job
		mark.Amount = max(job.SpentNanodollars, job.CommittedNanodollars)
		mark.Outcome = job.State
		mark.StopCause = wire.StopCause_STOP_CAUSE_UNSPECIFIED // A restore derives it from the job's reason.
		if err := work.writeMark(ctx, mark); err != nil {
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
		markDirectory,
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
