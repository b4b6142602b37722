package bucket

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

const uploadRecordVersion = 1

// An uploadRecord lets all gateways of a job find one upload. It is created before the first part is staged.
type uploadRecord struct {
	FormatVersion int    `json:"format_version"`
	Key           string `json:"key"`
	UploadID      string `json:"upload_id"`
	// Attributes holds bytes, because JSON would alter a header value that is not UTF-8.
	Attributes map[string][]byte `json:"attributes"`
}

// An uploadRegistry keeps the records of the uploads that the gateways of a job share.
type uploadRegistry struct {
	root     *root
	metadata *metadataFiles
}

// readUpload returns store.ErrNotFound if the upload has no record. It deletes a record that it cannot decode,
// so that the upload can start again.
func (u *uploadRegistry) readUpload(ctx context.Context, directory string) (Upload, error) {
	name := joinName(directory, recordName)
	content, err := u.metadata.ReadMetadata(ctx, name)
	if err != nil {
		return Upload{}, err
	}
	var record uploadRecord
	if json.Unmarshal(content, &record) != nil || record.FormatVersion != uploadRecordVersion {
		return Upload{}, cmp.Or(u.metadata.deleteFile(ctx, name), store.ErrNotFound)
	}
	return u.convertRecord(directory, record), nil
}

func (u *uploadRegistry) convertRecord(directory string, record uploadRecord) Upload {
	target := u.root.buildTarget(record.Key, store.Attributes{})
	for name, value := range record.Attributes {
		target.Attributes[name] = string(value)
	}
	return Upload{Target: target, ID: record.UploadID, StagingPrefix: u.root.getMetadataPrefix() + directory + "/"}
}

// buildImplicitUpload returns an upload without a Target, if that is enough to stage parts. Only the writer of the
// first part then creates the record, because Cloud Storage throttles concurrent writes of one name.
func (u *uploadRegistry) buildImplicitUpload(directory string) (_ Upload, isImplicit bool) {
	uploader, isImplicit := u.root.client.(ImplicitUploader)
	if !isImplicit {
		return Upload{}, false
	}
	return u.convertRecord(directory, uploadRecord{UploadID: uploader.GetImplicitUploadID()}), true
}

// joinUpload returns the shared upload, which it creates if necessary.
func (u *uploadRegistry) joinUpload(ctx context.Context, directory string, upload store.Upload) (Upload, error) {
	if shared, err := u.readUpload(ctx, directory); !errors.Is(err, store.ErrNotFound) {
		return shared, err
	}
	return u.createUpload(ctx, directory, upload)
}

// createUpload is joinUpload for an upload that is unlikely to exist. Of concurrent creators, the first to write the
// record wins.
func (u *uploadRegistry) createUpload(ctx context.Context, directory string, upload store.Upload) (Upload, error) {
	upload.Attributes = u.root.convertAttributes(upload.Source, upload.Attributes, u.root.formatProvenance(upload.Source))
	uploadID, err := u.root.client.CreateUpload(ctx, u.root.buildTarget(upload.Source.Key, upload.Attributes))
	if err != nil {
		return Upload{}, err
	}
	record := uploadRecord{
		FormatVersion: uploadRecordVersion, Key: upload.Source.Key, UploadID: uploadID, Attributes: map[string][]byte{},
	}
	for name, value := range upload.Attributes {
		record.Attributes[name] = []byte(value)
	}
	encoded, err := json.Marshal(record)
	if err != nil {
		return Upload{}, err
	}
	created := u.convertRecord(directory, record)
	if err := u.metadata.CreateMetadata(ctx, joinName(directory, recordName), encoded); !errors.Is(err, store.ErrExists) {
		return created, err
	}
	shared, err := u.readUpload(ctx, directory)
	if ignoreNotFound(err) == nil && shared.ID != created.ID {
		err = cmp.Or(ignoreNotFound(u.root.client.AbortUpload(ctx, created)), err)
	}
	return shared, err
}

// abortRecordedUpload returns the upload that it has aborted, which is zero if directory has no record.
func (u *uploadRegistry) abortRecordedUpload(ctx context.Context, directory string) (Upload, error) {
	shared, err := u.readUpload(ctx, directory)
	if err == nil {
		err = u.root.client.AbortUpload(ctx, shared)
	}
	return shared, ignoreNotFound(err)
}

// discardUpload aborts the provider's upload before it deletes the record, so an interrupted call can be repeated.
func (u *uploadRegistry) discardUpload(ctx context.Context, directory string) error {
	if _, err := u.abortRecordedUpload(ctx, directory); err != nil {
		return err
	}
	if uploader, isImplicit := u.root.client.(ImplicitUploader); isImplicit {
		return u.deleteBilledParts(ctx, directory, uploader)
	}
	return u.metadata.deleteDirectory(ctx, directory)
}

// deleteBilledParts pays the deletion price of each object of directory before it deletes it.
func (u *uploadRegistry) deleteBilledParts(ctx context.Context, directory string, uploader ImplicitUploader) error {
	parts := u.root.streamObjects(ListRequest{Prefix: u.root.getMetadataPrefix() + directory + "/"})
	return pipeline.RunEach(ctx, parts, callConcurrency, func(ctx context.Context, part store.Object) error {
		usage := store.Usage{RetrievalFee: uploader.GetDeletionPrice(part.Class).ComputeCost(part.Size)}
		if err := u.root.requester.admit.AdmitUsage(ctx, usage); err != nil {
			return err
		}
		return ignoreNotFound(u.root.client.DeleteObject(ctx, part.Key, ""))
	})
}
