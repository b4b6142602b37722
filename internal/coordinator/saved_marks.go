package coordinator

import (
	"context"
	"path"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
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

// WriteFinalMark supersedes the marks of job, which has ended. No coordinator may be using the work store.
func WriteFinalMark(ctx context.Context, workStoreURL string, job *hopcopyv1.Job) error {
	work, err := openWorkStore(ctx, workStoreURL)
	if err != nil {
		return err
	}
	defer work.Close()
	mark := &wire.Mark{Job: job, Amount: job.GetSpentNanodollars(), Outcome: job.GetState()}
	if _, err := work.readMarks(ctx, func(jobID string, sequence uint64) *wire.Mark {
		if jobID == job.GetId() {
			mark.Sequence = sequence + 1
		}
		return mark
	}); err != nil {
		return err
	}
	return work.writeMark(ctx, mark)
}

// ListWorkDirectories returns the metadata directories that a cluster writes to in its work store.
func ListWorkDirectories() []string {
	return []string{
		path.Dir(manifest.FormatJobDirectory("")), path.Dir(keylist.FormatDirectory(&hopcopyv1.ListReference{})),
		markDirectory, probeDirectory, claimDirectory,
	}
}
