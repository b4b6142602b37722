// Package delivered keeps, in the work store, which directories of a source each destination has received under its
// filter. The index only repeats what the status of a job proves, and outlasts that job. See journal/watch.md.
package delivered

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Directory holds one file for each result of computeTargetID.
const Directory = "delivered"

// computeTargetID identifies the source of spec and its destination at index.
func computeTargetID(spec *hopcopyv1.JobSpec, index int) string {
	digest := checksum.HashObject(
		[]byte(formatLocation(spec.GetSource()) + " " + formatLocation(spec.GetDestinations()[index])),
	)
	return hex.EncodeToString(digest[:16])
}

// formatLocation has the remote only if that alone tells the server.
func formatLocation(location *hopcopyv1.Location) string {
	server := location.GetEndpoint() + " " + location.GetAccount()
	if location.GetEndpoint() == "" {
		server += location.GetRemote()
	}
	return fmt.Sprintf("%q %q %q", location.GetDeclaredRegion(), location.GetUrl(), server)
}

// IsWatchJob reports whether job is one of a watch on the source of spec.
func IsWatchJob(job *hopcopyv1.Job, spec *hopcopyv1.JobSpec) bool {
	return job.GetSpec().GetSelection().GetRequiresSentinels() && !job.GetSpec().GetDryRun() &&
		formatLocation(job.GetSpec().GetSource()) == formatLocation(spec.GetSource())
}

// ComputeDeliveredMask returns the destinations to which job has delivered all of its directories. It is zero for an
// active job, which may yet list a complete destination again.
func ComputeDeliveredMask(job *hopcopyv1.Job) (mask uint32) {
	for index, progress := range job.GetDestinations() {
		isComplete := progress.IsCompletedByJob() || job.GetState() == hopcopyv1.JobState_JOB_STATE_DONE
		if isComplete && progress.GetOmissions().GetObjectsDeferred() == 0 && !job.GetState().IsActive() {
			mask |= 1 << index
		}
	}
	return mask
}

// A JobLister returns, in submit order, at least the jobs that were submitted from since on.
type JobLister func(ctx context.Context, since time.Time) ([]*hopcopyv1.Job, error)

// NewJobLister adapts JobService.ListJobs.
func NewJobLister(listJobs func(context.Context, *connect.Request[hopcopyv1.ListJobsRequest],
) (*connect.Response[hopcopyv1.ListJobsResponse], error),
) JobLister {
	return func(ctx context.Context, since time.Time) ([]*hopcopyv1.Job, error) {
		response, err := listJobs(ctx, connect.NewRequest(&hopcopyv1.ListJobsRequest{Since: timestamppb.New(since)}))
		if err != nil {
			return nil, err
		}
		return response.Msg.GetJobs(), nil
	}
}

// ReadState applies the jobs to the files of the destinations of spec, and returns the result without the
// budget. Concurrent calls may overwrite each other's files, each of which is consistent in itself.
func ReadState(ctx context.Context, work store.Metadata, spec *hopcopyv1.JobSpec, listJobs JobLister,
) (*hopcopyv1.WatchState, error) {
	files := make([]*file, len(spec.GetDestinations()))
	err := pipeline.VisitIndexes(ctx, len(files), len(files), func(ctx context.Context, index int) (err error) {
		files[index], err = readFile(ctx, work, spec, index)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read the work store's index of delivered directories: %w", err)
	}
	oldest := slices.MinFunc(files, func(a, b *file) int { return a.coveredUntil.Compare(b.coveredUntil) })
	jobs, err := listJobs(ctx, oldest.coveredUntil)
	if err != nil {
		return nil, err
	}
	state := &hopcopyv1.WatchState{DeliveredMasks: map[string]uint32{}}
	for _, job := range jobs {
		if job.GetState().IsUnfinished() && IsWatchJob(job, spec) {
			state.UnfinishedJobs = append(state.UnfinishedJobs, job)
		}
	}
	err = pipeline.VisitIndexes(ctx, len(files), len(files), func(ctx context.Context, index int) error {
		f := files[index]
		previous, _ := f.encodeContent() // The records of a stored file are within its limits.
		f.replayJobs(jobs, spec, spec.GetDestinations()[index])
		content, err := f.encodeContent()
		if err != nil || bytes.Equal(content, previous) {
			return err
		}
		return work.WriteMetadata(ctx, Directory+"/"+f.targetID, content)
	})
	if err != nil {
		return nil, fmt.Errorf("write the work store's index of delivered directories: %w", err)
	}
	for index, f := range files {
		state.OtherFilterTimes = append(state.OtherFilterTimes, timestamppb.New(f.otherFilterTime))
		state.PendingFilterTimes = append(state.PendingFilterTimes, timestamppb.New(f.pendingFilterTime))
		for directory := range f.directories {
			state.DeliveredMasks[directory] |= 1 << index
		}
	}
	return state, nil
}
