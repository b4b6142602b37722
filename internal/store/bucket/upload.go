package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

// formatUploadDirectory returns the metadata directory for the identity of upload.
func (w *writer) formatUploadDirectory(upload store.Upload) string {
	identity := checksum.HashObject(fmt.Appendf(nil, "%x %x %d %d",
		upload.Source.Key, upload.Source.Version, upload.Source.Size, upload.PartSize))
	return joinName(stagingDirectory, w.jobID, fmt.Sprintf("%x", identity[:16]))
}

// findParts returns the shared upload and its parts in index order. An unknown upload has no parts.
func (w *writer) findParts(ctx context.Context, upload store.Upload) (Upload, []StagedPart, error) {
	if err := upload.Validate(); err != nil {
		return Upload{}, nil, err
	}
	directory := w.formatUploadDirectory(upload)
	shared, err := w.uploads.readUpload(ctx, directory)
	minIndex := 0
	if implicit, isImplicit := w.uploads.buildImplicitUpload(directory); isImplicit && errors.Is(err, store.ErrNotFound) {
		shared = implicit
		minIndex = 1 // The first part is sent again, and restores the record.
	} else if err != nil {
		return shared, nil, ignoreNotFound(err)
	}
	parts, err := w.root.client.ListParts(ctx, shared)
	if err != nil {
		return shared, nil, ignoreNotFound(err)
	}
	parts = slices.DeleteFunc(parts, func(part StagedPart) bool {
		expectedSize := min(upload.PartSize, upload.Source.Size-units.Bytes(part.Index)*upload.PartSize)
		return part.Index < minIndex || part.Index >= upload.CountParts() || part.Size != expectedSize
	})
	slices.SortStableFunc(parts, func(a, b StagedPart) int { return a.Index - b.Index })
	return shared, slices.CompactFunc(parts, func(a, b StagedPart) bool { return a.Index == b.Index }), nil
}

func (w *writer) ListParts(ctx context.Context, upload store.Upload) (parts []store.Part, err error) {
	_, staged, err := w.findParts(ctx, upload)
	for _, part := range staged {
		offset := units.Bytes(part.Index) * upload.PartSize
		parts = append(parts, store.Part{
			Offset: offset, Length: min(upload.PartSize, upload.Source.Size-offset), Digest: part.Digest,
		})
	}
	return parts, err
}

func (w *writer) CompleteUpload(ctx context.Context, upload store.Upload) (store.Version, checksum.Digest, error) {
	key := upload.Source.Key
	version, digest, incompleteErr := w.completeParts(ctx, upload)
	if !errors.Is(incompleteErr, store.ErrIncomplete) || !w.needsClaim(key) {
		return version, digest, incompleteErr
	}
	// An earlier completion may have consumed the parts, and a consumer its object.
	previous, err := w.readDelivery(ctx, upload.Source, checksum.Digest{})
	if err != nil || previous.state == "" || previous.state == stateUnpublished {
		return "", checksum.Digest{}, cmp.Or(err, incompleteErr)
	}
	if _, err := w.root.client.StatObject(ctx, w.root.prefix+key); !errors.Is(err, store.ErrNotFound) {
		return "", checksum.Digest{}, cmp.Or(err, incompleteErr)
	}
	if previous.state == stateUnknown {
		return "", checksum.Digest{}, cmp.Or(previous.checkExpired(key), incompleteErr)
	}
	if err := upload.Guard.Wait(ctx, previous.digest); err != nil {
		return "", checksum.Digest{}, err
	}
	return store.VersionConsumed, previous.digest, nil
}

func (w *writer) completeParts(ctx context.Context, upload store.Upload) (store.Version, checksum.Digest, error) {
	shared, parts, err := w.findParts(ctx, upload)
	incompleteErr := fmt.Errorf("%q: %w", upload.Source.Key, store.ErrIncomplete)
	if err == nil && len(parts) != upload.CountParts() {
		err = cmp.Or(w.fence.checkOpen(ctx), incompleteErr)
	}
	if err != nil {
		return "", checksum.Digest{}, err
	}
	digests := make([]checksum.Digest, len(parts))
	for index, part := range parts {
		digests[index] = part.Digest
	}
	digest := checksum.CombineParts(digests)
	shared.MD5 = upload.MD5
	if shared.Attributes[provenanceAttribute] != "" && w.KeepsProvenance(upload.Source, true) {
		shared.Attributes[provenanceAttribute] += w.root.formatJobSuffix(w.jobID, upload.Source.Key, digest,
			w.root.hashAttributes(upload.Source, shared.Attributes))
	}
	var result store.PutResult
	isConsumed := true
	p := &publication{
		key: upload.Source.Key, source: upload.Source, result: &result, guard: upload.Guard, digest: digest,
		keepsExisting: upload.KeepsExisting, replaceableVersion: upload.ReplaceableVersion, isEdited: upload.IsEdited,
		shared: &shared, needsClaim: w.needsClaim(upload.Source.Key),
	}
	p.keepDuplicate = func(ctx context.Context, existing store.Object) error {
		if mayBeDuplicate, err := w.mayBeDuplicate(ctx, p, existing, shared.Attributes); !mayBeDuplicate || err != nil {
			return err
		}
		// Another completion either made a precondition fail, or has deleted the record. The caller inspects the object.
		if _, err := w.uploads.readUpload(ctx, w.formatUploadDirectory(upload)); shared.Precondition != "" ||
			errors.Is(err, store.ErrNotFound) {
			result.Err = incompleteErr
			return nil
		}
		isEqual, err := w.isEqualCopy(ctx, existing, upload.Source, digest, shared.Attributes)
		if isEqual {
			result.Version = existing.Version
			isConsumed = false
		}
		return err
	}
	p.write = func(ctx context.Context, precondition store.Version) (store.Version, error) {
		if err := w.deletions.checkForm(upload.Source.Key, len(parts)); err != nil {
			return "", err
		}
		shared.Precondition = precondition
		version, err := w.root.client.CompleteUpload(ctx, shared, parts)
		if errors.Is(err, store.ErrNotFound) {
			err = incompleteErr
		}
		return version, err
	}
	err = w.publishObjects(ctx, []*publication{p}, true)
	if err = cmp.Or(err, result.Err); err != nil {
		return "", checksum.Digest{}, err
	}
	if !isConsumed || result.Version == store.VersionConsumed {
		return result.Version, digest, w.AbortUpload(ctx, upload)
	}
	return result.Version, digest, w.uploads.deleteOwnFiles(ctx, w.formatUploadDirectory(upload), shared)
}

func (w *writer) AbortUpload(ctx context.Context, upload store.Upload) error {
	directory := w.formatUploadDirectory(upload)
	if _, hasOrphans := w.root.client.(UploadLister); !hasOrphans {
		return w.uploads.discardUpload(ctx, directory)
	}
	shared, err := w.uploads.abortRecordedUpload(ctx, directory)
	if err != nil {
		return err
	}
	return w.uploads.deleteOwnFiles(ctx, directory, shared)
}
