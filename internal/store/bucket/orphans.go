package bucket

import (
	"context"
	"fmt"
	"path"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
)

// UploadLister is implemented by a Client whose uploads are billed until somebody aborts them.
// Each of its parts has a record below the StagingPrefix, whose name ends in Upload.FormatRecordSuffix.
type UploadLister interface {
	// ListUploads returns the name and ID of the incomplete uploads, of any program, whose names start with prefix.
	ListUploads(ctx context.Context, prefix string) ([]Upload, error)
}

// FormatRecordSuffix returns the file extension that ties a part record to u.ID.
func (u Upload) FormatRecordSuffix() string {
	digest := checksum.HashObject([]byte(u.ID))
	return fmt.Sprintf(".%x", digest[:12])
}

// deleteOwnFiles deletes the files in directory of ended, which is completed or aborted. It leaves the part records of
// any other upload to abortOrphanedUploads.
func (u *uploadRegistry) deleteOwnFiles(ctx context.Context, directory string, ended Upload) error {
	_, hasOrphans := u.root.client.(UploadLister)
	ownSuffix := ended.FormatRecordSuffix()
	names := u.metadata.streamMetadataNames(directory)
	return pipeline.RunEach(ctx, names, callConcurrency, func(ctx context.Context, name string) error {
		if hasOrphans && path.Base(name) != recordName && path.Ext(name) != ownSuffix {
			return nil
		}
		return u.metadata.deleteFile(ctx, name)
	})
}

// abortOrphanedUploads aborts the uploads that the part records of a finished job name, so that an upload whose own
// record was lost is not billed. Any other upload may be another program's. It does nothing without the permission to
// list uploads.
func (u *uploadRegistry) abortOrphanedUploads(ctx context.Context, jobID string) error {
	lister, hasUploads := u.root.client.(UploadLister)
	if !hasUploads {
		return nil
	}
	suffixes := map[string]bool{}
	isRecorded := map[string]bool{}
	directories := func(ctx context.Context, emit func(string) error) error {
		return u.metadata.streamMetadataNames(joinName(stagingDirectory, jobID))(ctx, func(name string) error {
			if path.Base(name) == recordName {
				return emit(path.Dir(name))
			}
			suffixes[path.Ext(name)] = true
			return nil
		})
	}
	readID := func(ctx context.Context, directory string) (string, error) {
		recorded, err := u.readUpload(ctx, directory)
		return recorded.ID, ignoreNotFound(err)
	}
	err := pipeline.Map(directories, uploadConcurrency, readID)(ctx, func(uploadID string) error {
		isRecorded[uploadID] = true
		return nil
	})
	if err != nil || len(suffixes) == 0 {
		return err
	}
	uploads, err := lister.ListUploads(ctx, u.root.prefix)
	if IsRefusal(err) {
		return nil
	} else if err != nil {
		return err
	}
	return VisitConcurrently(ctx, uploads, func(ctx context.Context, upload Upload) error {
		if isRecorded[upload.ID] || !suffixes[upload.FormatRecordSuffix()] {
			return nil
		}
		if err := u.root.client.AbortUpload(ctx, upload); !IsRefusal(err) {
			return ignoreNotFound(err)
		}
		return nil // Earlier credentials of the job may own the upload.
	})
}
