package bucket

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

// Below store.MetadataDirectory:
//
//	writers/JOB/GATEWAY          writerOpen, or writerFenced
//	finished/JOB                 empty; the job admits no writer
//	replacements/JOB/GATEWAY/ID       a replacementRecord
//	unrevoked/ID                 the part of such a record that a fence could not revoke
//	staging/JOB/UPLOAD/record    an uploadRecord
//	staging/JOB/UPLOAD/...       the Client's objects
//	staging/JOB/revocations/...  a revocationLog
//
// A writer may publish only while its file holds writerOpen, so one read checks both kinds of fence.
const (
	writersDirectory      = "writers"
	finishedDirectory     = "finished"
	replacementsDirectory = "replacements"
	stagingDirectory      = "staging"
	recordName            = "record"

	writerOpen   = "open 1\n"
	writerFenced = "fenced 1\n"
)

// uploadConcurrency bounds the uploads that the end of a job reads or discards at a time.
const uploadConcurrency = 16

// joinName does not clean the result, so that resolveMetadata rejects an empty or ".." ID.
func joinName(components ...string) string { return strings.Join(components, "/") }

// A writerRegistry admits and fences the writers of all jobs.
type writerRegistry struct {
	root     *root
	metadata *metadataFiles
	uploads  *uploadRegistry
}

// createFence must precede checkUnfinished, so a concurrent FinishJob either deletes the writer's file or is seen there.
func (r *writerRegistry) createFence(ctx context.Context, jobID, gatewayID string) (*writerFence, error) {
	fence := &writerFence{metadata: r.metadata, name: joinName(writersDirectory, jobID, gatewayID)}
	err := r.metadata.CreateMetadata(ctx, fence.name, []byte(writerOpen))
	isNew := err == nil
	if errors.Is(err, store.ErrExists) {
		err = fence.checkOpen(ctx)
	}
	if err != nil {
		return nil, err
	}
	r.root.clockLag.setReference(r.root.getMetadataPrefix()+fence.name, isNew)
	return fence, nil
}

// checkUnfinished deletes the file of fence if its job has finished.
func (r *writerRegistry) checkUnfinished(ctx context.Context, jobID string, fence *writerFence) error {
	if isFinished, err := r.IsJobFinished(ctx, jobID); !isFinished {
		return err
	}
	return errors.Join(
		fmt.Errorf("job %q has finished: %w", jobID, store.ErrFenced),
		r.metadata.deleteFile(ctx, fence.name),
	)
}

// IsJobFinished implements store.FinishChecker.
func (r *writerRegistry) IsJobFinished(ctx context.Context, jobID string) (bool, error) {
	_, err := r.metadata.ReadMetadata(ctx, joinName(finishedDirectory, jobID))
	return err == nil, ignoreNotFound(err)
}

// FenceWriter implements store.Store. A request that is already in flight can still create a key that is absent,
// unless it is a staged write.
func (r *writerRegistry) FenceWriter(ctx context.Context, jobID, gatewayID string) error {
	if err := r.metadata.WriteMetadata(ctx, joinName(writersDirectory, jobID, gatewayID),
		[]byte(writerFenced)); err != nil {
		return err
	}
	if err := r.uploads.discardUpload(ctx, locateMetadataUpload(jobID, gatewayID)); err != nil {
		return err
	}
	revocations := revocationLog{r.metadata, jobID}
	return r.revokeReplacements(ctx, joinName(replacementsDirectory, jobID, gatewayID), revocations.changeVersion)
}

// FinishJob implements store.Store.
func (r *writerRegistry) FinishJob(ctx context.Context, jobID string) error {
	// The first file is never deleted, and the others are void once it exists.
	repeatableCtx := store.WithRepeatableWrites(ctx)
	if err := r.metadata.WriteMetadata(repeatableCtx, joinName(finishedDirectory, jobID), nil); err != nil {
		return err
	}
	if err := r.metadata.deleteDirectory(repeatableCtx, joinName(writersDirectory, jobID)); err != nil {
		return err
	}
	var hasStagedFiles bool
	err := pipeline.RunTogether(func() error {
		return r.revokeReplacements(ctx, joinName(replacementsDirectory, jobID), r.root.client.ChangeVersion)
	}, func() (err error) {
		if hasStagedFiles, err = r.metadata.hasFiles(ctx, stagingDirectory); !hasStagedFiles {
			return err
		}
		return r.uploads.abortOrphanedUploads(ctx, jobID)
	})
	if err != nil || !hasStagedFiles {
		return err
	}
	return r.discardAbandonedUploads(ctx)
}

// discardAbandonedUploads covers all finished jobs, because a frozen gateway can stage a part after its job's cleanup.
func (r *writerRegistry) discardAbandonedUploads(ctx context.Context) error {
	directories := func(ctx context.Context, emit func(string) error) error {
		var previousDirectory, jobID string
		var isFinished bool
		return r.metadata.streamMetadataNames(stagingDirectory)(ctx, func(name string) (err error) {
			components := strings.Split(name, "/")
			if len(components) != 4 || path.Dir(name) == previousDirectory {
				return nil
			}
			if previousDirectory = path.Dir(name); components[1] != jobID {
				jobID = components[1]
				isFinished, err = r.IsJobFinished(ctx, jobID)
			}
			if !isFinished {
				return err
			}
			return emit(previousDirectory)
		})
	}
	return pipeline.RunEach(ctx, directories, uploadConcurrency, r.uploads.discardUpload)
}
