package bucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// These methods read a version, then check the fence, and then change the name only if it still has that version.

// WriteMetadata implements store.MetadataWriter.
func (w *writer) WriteMetadata(ctx context.Context, name string, content []byte) error {
	precondition := VersionAbsent
	for range maxConflictCount {
		if err := w.fence.checkOpen(ctx); err != nil {
			return err
		}
		err := w.metadata.putMetadata(withWriteGuard(ctx, w.fence.refreshCheck), name, content, precondition)
		if !errors.Is(err, store.ErrChanged) && !errors.Is(err, store.ErrNotFound) {
			return err
		}
		existing, err := w.root.client.StatObject(ctx, w.root.getMetadataPrefix()+name)
		if ignoreNotFound(err) != nil {
			return err
		}
		precondition = existing.Version
		if err != nil {
			precondition = VersionAbsent
		}
	}
	return fmt.Errorf("%w: %d conditional writes of %q failed", store.ErrUnavailable, maxConflictCount, name)
}

// ReplaceMetadata implements store.MetadataReplacer. After a lost response, ErrChanged may be the caller's own write.
func (w *writer) ReplaceMetadata(
	ctx context.Context, name string, isExpected func(current []byte) bool, content []byte,
) error {
	file, err := w.root.client.StatObject(ctx, w.root.getMetadataPrefix()+name)
	var current []byte
	if err == nil {
		current, err = w.metadata.ReadMetadata(ctx, name)
	}
	if fenceErr := w.fence.checkOpen(ctx); fenceErr != nil {
		return cmp.Or(ignoreNotFound(err), fenceErr)
	}
	if err == nil && isExpected(current) {
		err = w.metadata.putMetadata(withWriteGuard(ctx, w.fence.refreshCheck), name, content, file.Version)
		if !errors.Is(err, store.ErrNotFound) {
			return err
		}
	}
	return cmp.Or(ignoreNotFound(err), fmt.Errorf("%q: %w", name, store.ErrChanged))
}

// locateMetadataUpload returns the directory of a writer's upload for WriteRevocableMetadata.
func locateMetadataUpload(jobID, gatewayID string) string {
	return joinName(stagingDirectory, jobID, "metadata-"+gatewayID)
}

// WriteRevocableMetadata implements store.MetadataWriter.
func (w *writer) WriteRevocableMetadata(ctx context.Context, name string, content []byte) error {
	return w.WriteRevocableAfter(ctx, name, content, skipWait)
}

func skipWait() error { return nil }

// WriteRevocableAfter implements store.MetadataPreparer. No fence can falsify the precondition that a name is absent,
// so the content is staged as an upload of one part, which a fence discards.
func (w *writer) WriteRevocableAfter(ctx context.Context, name string, content []byte, wait func() error) error {
	if err := store.CheckMetadataSize(name, content); err != nil {
		return err
	}
	file := store.Object{Key: joinName(store.MetadataDirectory, name), Size: units.Bytes(len(content))}
	upload := func() error {
		return w.uploadSinglePart(ctx, locateMetadataUpload(w.jobID, w.gatewayID),
			store.WholeObject{Source: file, Content: content}, wait)
	}
	err := upload()
	if waitErr := wait(); waitErr != nil {
		return waitErr
	}
	if errors.Is(err, ErrArchived) {
		if err = w.metadata.deleteArchived(ctx, w.root.prefix+file.Key, ""); err == nil {
			err = upload()
		}
	}
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrIncomplete) {
		// A completion whose reply was lost has consumed the part.
		if stored, readErr := w.metadata.ReadMetadata(ctx, name); readErr == nil && bytes.Equal(stored, content) {
			return w.fence.checkOpen(ctx)
		}
		return cmp.Or(w.fence.checkOpen(ctx), err) // A fence discards the upload.
	}
	return err
}

// uploadSinglePart publishes object through the upload in directory, and then removes that.
func (w *writer) uploadSinglePart(ctx context.Context, directory string, object store.WholeObject, wait func() error,
) error {
	upload, err := w.uploads.createUpload(
		ctx,
		directory,
		store.Upload{Source: object.Source, Attributes: object.Attributes},
	)
	if err != nil {
		return err
	}
	if err := w.publishSinglePart(ctx, upload, object.Content, wait); err != nil {
		return errors.Join(err, w.uploads.discardUpload(ctx, directory))
	}
	_, hasPartFile := w.root.client.(ImplicitUploader)
	isInDirectory := strings.HasPrefix(object.Source.Key, joinName(store.MetadataDirectory, directory, ""))
	if !hasPartFile && !isInDirectory { // The record is the directory's only file.
		return w.metadata.deleteFile(ctx, joinName(directory, recordName))
	}
	return w.metadata.deleteDirectory(ctx, directory)
}

func (w *writer) publishSinglePart(ctx context.Context, upload Upload, content []byte, wait func() error) error {
	part, err := w.root.client.PutOnlyPart(ctx, upload, HashContent(w.root.client, content))
	if err := wait(); err != nil {
		return err
	}
	if err = cmp.Or(w.fence.checkOpen(ctx), err); err != nil {
		return err
	}
	_, err = w.root.client.CompleteUpload(ctx, upload, []StagedPart{part})
	return err
}

func skipChange(context.Context) error { return nil }

// PrepareFileDeletion implements store.MetadataPreparer.
func (w *writer) PrepareFileDeletion(ctx context.Context, name string) (store.PreparedChange, error) {
	resolved, err := w.metadata.resolveMetadata(name)
	if err != nil {
		return nil, err
	}
	file, err := w.root.client.StatObject(ctx, resolved)
	if err != nil {
		return skipChange, ignoreNotFound(err)
	}
	return func(ctx context.Context) error { return w.deleteFiles(ctx, pipeline.StreamSlice([]store.Object{file})) }, nil
}

// PrepareDirectoryDeletion implements store.MetadataPreparer.
func (w *writer) PrepareDirectoryDeletion(ctx context.Context, name string) (store.PreparedChange, error) {
	if hasFiles, err := w.metadata.hasFiles(ctx, name); !hasFiles {
		return skipChange, err
	}
	files := w.root.streamObjects(ListRequest{Prefix: w.root.getMetadataPrefix() + name + "/"})
	return func(ctx context.Context) error { return w.deleteFiles(ctx, files) }, nil
}

// DeleteMetadata implements store.MetadataWriter.
func (w *writer) DeleteMetadata(ctx context.Context, name string) error {
	resolved, err := w.metadata.resolveMetadata(name)
	if err != nil {
		return err
	}
	file, statErr := w.root.client.StatObject(ctx, resolved)
	if ignoreNotFound(statErr) != nil {
		return statErr
	}
	files := w.root.streamObjects(ListRequest{Prefix: resolved + "/"})
	if statErr == nil {
		files = pipeline.StreamSlice([]store.Object{file})
	}
	return w.deleteFiles(ctx, files)
}

func (w *writer) deleteFiles(ctx context.Context, files pipeline.Stream[store.Object]) error {
	checkFence := concurrent.CacheResult(func() (struct{}, error) { return struct{}{}, w.fence.checkOpen(ctx) })
	deleteFile := func(ctx context.Context, file store.Object) error {
		_, err := checkFence()
		if err == nil {
			err = w.deleteVersion(ctx, file)
		}
		if errors.Is(err, store.ErrChanged) {
			return nil // The deletion is ordered before the concurrent write.
		}
		return err
	}
	return pipeline.RunTogether(func() error {
		_, err := checkFence()
		return err
	}, func() error { return pipeline.RunEach(ctx, files, callConcurrency, deleteFile) })
}

// DeleteObject implements store.Writer. It compares the version itself too, because some servers ignore the condition.
func (w *writer) DeleteObject(ctx context.Context, deletion store.Deletion) error {
	if err := w.root.CheckObject(store.Object{Key: deletion.Key}); err != nil {
		return err
	}
	if err := w.server.requireSafeServer(ctx, w.jobID); err != nil {
		return err
	}
	object, err := w.root.client.StatObject(ctx, w.root.prefix+deletion.Key)
	if err != nil {
		return ignoreNotFound(err)
	}
	if isMatch, err := w.revocations.matchesVersion(ctx, deletion.Key, deletion.Version, object.Version); !isMatch {
		return cmp.Or(err, fmt.Errorf("%q: %w", deletion.Key, store.ErrChanged))
	}
	if err := w.deleteClaim(ctx, deletion.Key); err != nil {
		return err
	}
	err = w.deleteRevocably(ctx, deletion.Key, object)
	switch {
	case errors.Is(err, ErrDenied):
		err = w.permissions.describeDenial(OperationDelete, err)
		// If the credentials may delete another name, the cause is the object's own hold, retention or policy.
		if w.probeDeletions(ctx) == nil {
			return &store.ObjectError{Key: deletion.Key, Err: err}
		}
	case errors.Is(err, store.ErrChanged):
		// After a lost reply, the repeated request fails its condition because the key is absent.
		if _, statErr := w.root.client.StatObject(ctx, object.Key); statErr != nil {
			return ignoreNotFound(statErr)
		}
	}
	return err
}

// deleteRevocably keeps a replacement record while a request may still remove object, which a later job could accept.
func (w *writer) deleteRevocably(ctx context.Context, key string, object store.Object) error {
	deletion := []replacement{{Key: key, Version: object.Version, IsDeletion: true}}
	replacementName, err := w.recordReplacements(ctx, deletion, nil)
	if err != nil {
		return err
	}
	send := func(ctx context.Context) error {
		if err := w.fence.checkOpen(ctx); err != nil {
			return err
		}
		return w.deleteVersion(withWriteGuard(ctx, w.fence.refreshCheck), object)
	}
	isInFlight := false
	err = w.faults.runRequest(key, func() error {
		isUnanswered, err := w.deletions.runDeletion(ctx, key, object.Version, send)
		isInFlight = isInFlight || isUnanswered
		return err
	}, func() error { return w.probeDeletions(ctx) })
	if err == nil && isInFlight && w.root.conventions.HasContentTags {
		err = w.writers.recordUnrevoked(ctx, replacementName, deletion)
	}
	if err == nil || !isInFlight {
		_ = w.metadata.deleteFile(ctx, replacementName) // A record that stays is deleted by the next fence.
	}
	return err
}

func (w *writer) deleteVersion(ctx context.Context, object store.Object) error {
	if err := w.fence.refreshCheck(ctx); err != nil {
		return err
	}
	return ignoreNotFound(w.root.client.DeleteObject(ctx, object.Key, object.Version))
}
