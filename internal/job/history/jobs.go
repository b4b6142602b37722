package history

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

// StreamJobs streams the header of each job that has a file in work, newest first.
func StreamJobs(work store.Metadata) pipeline.Stream[*Job] {
	return func(ctx context.Context, emit func(*Job) error) error {
		files, err := listFiles(ctx, work, listDirectories(""), func(*fileName) bool { return true })
		if err != nil {
			return err
		}
		slices.SortFunc(files, func(a, b storedFile) int { return cmp.Compare(b.unixNanos, a.unixNanos) })
		var jobIDs []string
		filesByJob := map[string][]storedFile{}
		for _, stored := range files {
			if filesByJob[stored.jobID] == nil {
				jobIDs = append(jobIDs, stored.jobID)
			}
			filesByJob[stored.jobID] = append(filesByJob[stored.jobID], stored)
		}
		readJob := func(ctx context.Context, jobID string) (_ *Job, err error) {
			for _, stored := range filesByJob[jobID] {
				var f *file
				if f, err = stored.readFile(ctx); err == nil {
					return f.job, nil
				} else if !errors.Is(err, store.ErrNotFound) {
					break
				}
			}
			return nil, err
		}
		return pipeline.Map(pipeline.StreamSlice(jobIDs), requestConcurrency, readJob)(ctx, emit)
	}
}
