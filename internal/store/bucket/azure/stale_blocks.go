package azure

// All uncommitted blocks of a blob must have IDs of one length, and there may be 100,000. Those of an interrupted upload
// therefore reject every other upload of the name, until they expire a week later.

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

// discardOtherBlocks discards all uncommitted blocks of the name, unless they are those of upload, or are beside a
// committed blob. Only a write of that blob would discard them, and no publication has been permitted to replace it yet.
func (c *client) discardOtherBlocks(ctx context.Context, upload bucket.Upload) error {
	if _, err := c.StatObject(ctx, upload.Name); !errors.Is(err, store.ErrNotFound) {
		return err
	}
	parts, blockCount, err := c.listBlocks(ctx, upload)
	if err == nil && len(parts) < blockCount {
		if err = bucket.CheckFence(ctx); err == nil {
			err = c.deleteUncommittedBlob(ctx, upload.Name)
		}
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

// formatCopySource adds the request's SAS, which unlike a key or a token does not cover the source of a copy.
func (c *client) formatCopySource(ctx context.Context, name string) string {
	if token := bucket.GetCredential(ctx).SASToken; token != "" {
		return c.api.NewBlobClient(name).URL() + "?" + token
	}
	return c.api.NewBlobClient(name).URL()
}
