package azure

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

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
	err := c.requester.RunRequest(ctx, bucket.DescribeWrite(object.Key), func(ctx context.Context) error {
		_, err := c.api.NewBlobClient(copyName).StartCopyFromURL(ctx, c.formatCopySource(ctx, object.Key), options)
		if bloberror.HasCode(
			err,
			bloberror.BlobAlreadyExists,
			bloberror.TargetConditionNotMet,
			bloberror.PendingCopyOperation,
		) {
			return nil
		}
		return err
	})
	if bloberror.HasCode(err, bloberror.BlobBeingRehydrated) { // Its owner is changing its tier.
		return fmt.Errorf("%q: %w", object.Key, store.ErrChanged)
	}
	return err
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

// DeletePreviousVersions implements bucket.CopyingRestorer.
func (c *client) DeletePreviousVersions(ctx context.Context, prefix string) error {
	options := container.ListBlobsFlatOptions{Prefix: &prefix, Include: container.ListBlobsInclude{Versions: true}}
	for {
		listed, err := bucket.SendRequest(ctx, c.requester, bucket.DescribeWrite(prefix),
			func(ctx context.Context) (container.ListBlobsFlatResponse, error) {
				return c.api.NewListBlobsFlatPager(&options).NextPage(ctx)
			})
		if store.IsObjectError(err) || errors.Is(err, bucket.ErrUnsupported) {
			return nil // The account cannot have versions.
		}
		if err == nil {
			err = bucket.VisitConcurrently(ctx, bucket.Dereference(listed.Segment).BlobItems, c.deletePreviousVersion)
		}
		if options.Marker = listed.NextMarker; err != nil || bucket.Dereference(options.Marker) == "" {
			return err
		}
	}
}

func (c *client) deletePreviousVersion(ctx context.Context, item *container.BlobItem) error {
	name, versionID := bucket.Dereference(item.Name), bucket.Dereference(item.VersionID)
	if versionID == "" || bucket.Dereference(item.IsCurrentVersion) {
		return nil
	}
	api, err := c.api.NewBlobClient(name).WithVersionID(versionID)
	if err != nil {
		return err
	}
	return c.requester.RunRequest(ctx, bucket.DescribeRead(name, 0), func(ctx context.Context) error {
		if _, err := api.Delete(ctx, nil); !bloberror.HasCode(err, bloberror.BlobNotFound) {
			return err
		}
		return nil
	})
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
