package azure

import (
	"cmp"
	"context"
	"errors"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// StartRestoredCopy implements bucket.CopyingRestorer. The copy has the blob's properties and metadata, and is hot,
// because the other tiers bill an early deletion.
func (c *client) StartRestoredCopy(ctx context.Context, object store.Object, copyName string) error {
	options := &blob.StartCopyFromURLOptions{
		Tier: new(blob.AccessTierHot), RehydratePriority: new(blob.RehydratePriorityStandard),
		AccessConditions: encodeConditions(bucket.VersionAbsent),
		SourceModifiedAccessConditions: &blob.SourceModifiedAccessConditions{
			SourceIfMatch: encodeConditions(object.Version).ModifiedAccessConditions.IfMatch,
		},
	}
	return c.requester.RunRequest(ctx, bucket.DescribeWrite(object.Key), func(ctx context.Context) error {
		_, err := c.api.NewBlobClient(copyName).StartCopyFromURL(ctx, c.formatCopySource(ctx, object.Key), options)
		if bloberror.HasCode(err, bloberror.BlobAlreadyExists, bloberror.TargetConditionNotMet,
			bloberror.PendingCopyOperation, bloberror.BlobBeingRehydrated) {
			return nil
		}
		return err
	})
}

// InspectRestoredCopy implements bucket.CopyingRestorer. A lifecycle rule may have archived the copy.
func (c *client) InspectRestoredCopy(ctx context.Context, copyName string) (isReadable bool, _ error) {
	properties, err := c.readProperties(ctx, store.Object{Key: copyName})
	status := cmp.Or(bucket.Dereference(properties.CopyStatus), blob.CopyStatusTypeSuccess)
	switch {
	case err != nil:
		return false, err
	case status == blob.CopyStatusTypePending, status == blob.CopyStatusTypeSuccess && properties.ArchiveStatus != nil:
		return false, nil
	case status == blob.CopyStatusTypeSuccess && bucket.Dereference(properties.AccessTier) != string(blob.AccessTierArchive):
		return true, nil
	}
	err = c.DeleteObject(ctx, copyName, store.Version(bucket.ParseETag(properties.ETag)))
	return false, cmp.Or(err, store.ErrNotFound)
}

// getRestoredCopy reads request.CopyName in place of request.Version. Without that copy, the blob is archived again.
func (c *client) getRestoredCopy(ctx context.Context, request bucket.GetRequest, consume func(bucket.Download) error,
) error {
	err := c.downloadBlob(ctx, request.CopyName, nil, request, func(download bucket.Download) error {
		download.Tag, download.Revision = bucket.ExtractTag(request.Version), 0
		return consume(download)
	})
	if errors.Is(err, store.ErrNotFound) {
		return &store.ObjectError{Key: request.Name, Err: bucket.ErrArchived}
	}
	return err
}
