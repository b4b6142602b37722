package azure

// All uncommitted blocks of a blob must have IDs of one length, and there may be 100,000. Those of an interrupted upload
// therefore reject every other upload of the name, until they expire a week later. Like Put Blob, an upload discards them.

import (
	"context"
	"errors"
	"time"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

func isBlockConflict(err error) bool {
	// The table of error codes and the page of Put Block name different codes for too many blocks.
	return bloberror.HasCode(err, bloberror.InvalidBlobOrBlock, bloberror.BlockCountExceedsLimit,
		"RequestEntityTooLargeBlockCountExceedsLimit")
}

// discardOtherBlocks discards all uncommitted blocks of the name, unless they are those of upload. The content of a
// committed blob stays. Its ETag is read before the blocks, so a blob that another writer commits later is not touched.
func (c *client) discardOtherBlocks(ctx context.Context, upload bucket.Upload) error {
	committed, err := c.readProperties(ctx, store.Object{Key: upload.Name})
	isCommitted := err == nil
	if !isCommitted && !errors.Is(err, store.ErrNotFound) {
		return err
	}
	parts, blockCount, err := c.listBlocks(ctx, upload)
	switch {
	case err != nil || len(parts) == blockCount:
	case isCommitted:
		object := store.Object{Key: upload.Name, Version: store.Version(bucket.ParseETag(committed.ETag))}
		_, err = bucket.RecordVersionChange(ctx, object,
			func(ctx context.Context, object store.Object) (store.Version, error) {
				return c.copyOntoItself(ctx, object, committed)
			})
	default:
		err = c.deleteUncommittedBlob(ctx, upload.Name)
	}
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrChanged) {
		return nil
	}
	return err
}

// deleteUncommittedBlob returns store.ErrChanged for a committed blob. Delete Blob ignores "If-None-Match: *".
func (c *client) deleteUncommittedBlob(ctx context.Context, name string) error {
	conditions := &blob.ModifiedAccessConditions{
		IfUnmodifiedSince: new(time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)),
	}
	return c.deleteBlob(ctx, name,
		&blob.DeleteOptions{AccessConditions: &blob.AccessConditions{ModifiedAccessConditions: conditions}})
}

// copyOntoItself states the tier and the tags, which Copy Blob does not keep. It returns the blob's new version.
func (c *client) copyOntoItself(ctx context.Context, object store.Object, current blob.GetPropertiesResponse,
) (store.Version, error) {
	name := object.Key
	api := c.api.NewBlobClient(name)
	options := &blob.StartCopyFromURLOptions{
		AccessConditions: encodeConditions(object.Version), BlobTags: map[string]string{},
	}
	if !bucket.Dereference(current.AccessTierInferred) {
		options.Tier = (*blob.AccessTier)(current.AccessTier)
	}
	if bucket.Dereference(current.TagCount) > 0 {
		response, err := bucket.SendRequest(ctx, c.requester, bucket.DescribeRead(name, 0),
			func(ctx context.Context) (blob.GetTagsResponse, error) { return api.GetTags(ctx, nil) })
		if err != nil {
			return "", err
		}
		for _, tag := range response.BlobTagSet {
			options.BlobTags[bucket.Dereference(tag.Key)] = bucket.Dereference(tag.Value)
		}
	}
	request := bucket.DescribeAssembly(name)
	return bucket.SendRequest(ctx, c.requester, request, func(ctx context.Context) (store.Version, error) {
		response, err := api.StartCopyFromURL(ctx, c.formatCopySource(ctx, name), options)
		return store.Version(bucket.ParseETag(response.ETag)), err
	})
}

// formatCopySource adds the request's SAS, which unlike a key or a token does not cover the source of a copy.
func (c *client) formatCopySource(ctx context.Context, name string) string {
	if token := bucket.GetCredential(ctx).SASToken; token != "" {
		return c.api.NewBlobClient(name).URL() + "?" + token
	}
	return c.api.NewBlobClient(name).URL()
}
