package coordinator

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine"
	"github.com/hopcopy/hopcopy/internal/coordinator/machine/finished"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
)

// UploadListPiece writes one piece of a file list or checksum list to the work store.
func (c *Coordinator) UploadListPiece(ctx context.Context, request *connect.Request[hopcopyv1.ListPiece],
) (*connect.Response[hopcopyv1.UploadListPieceResponse], error) {
	l, err := c.getLeader()
	if err != nil {
		return nil, err
	}
	if err := keylist.ValidatePiece(request.Msg); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := keylist.WritePiece(ctx, l.work, request.Msg); err != nil {
		return nil, fmt.Errorf("write list piece %d to the work store: %w", request.Msg.Index, err)
	}
	return connect.NewResponse(&hopcopyv1.UploadListPieceResponse{}), nil
}

// deleteJobFiles deletes an expired job's work files, and those of its lists that no other job refers to.
func (l *leader) deleteJobFiles(ctx context.Context, collection machine.Collection) error {
	jobID := collection.JobID
	if collection.IsFinal {
		return l.work.deleteLimitRecords(ctx, jobID)
	}
	spec := l.status.getSnapshot(jobID).Job.GetSpec()
	jobs := l.status.listJobs()
	if spec == nil {
		spec = jobs.Finished.FindJob(jobID).GetJob().GetSpec()
	}
	for _, directory := range finished.ListDirectories(spec) {
		isShared := slices.ContainsFunc(jobs.Snapshots, func(other machine.Snapshot) bool {
			return other.Job.GetId() != jobID && !other.Job.GetIsArchived() &&
				slices.Contains(finished.ListDirectories(other.Job.GetSpec()), directory)
		})
		if isShared || jobs.Finished.IsListInUse(directory, jobID) {
			continue
		}
		if err := l.work.DeleteMetadata(ctx, directory); err != nil {
			return err
		}
	}
	return l.work.deleteManifests(ctx, jobID)
}
