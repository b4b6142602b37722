package azure

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc64"
	"slices"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/streaming"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blob"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/blockblob"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// A part is an uncommitted block of the final blob. Its block ID is the upload ID followed by the label.

// uploadIDLength gives block IDs of 48 bytes. The limit is 64.
const uploadIDLength = 12

func (c *client) CreateUpload(context.Context, bucket.Target) (string, error) {
	return rand.Text()[:uploadIDLength], nil
}

// AbortUpload deletes a blob that consists only of the upload's uncommitted blocks. Blocks beside a committed blob or
// another upload are left to expire, because they cannot be discarded separately.
func (c *client) AbortUpload(ctx context.Context, upload bucket.Upload) error {
	parts, blockCount, err := c.listBlocks(ctx, upload)
	if err != nil || len(parts) == 0 || len(parts) < blockCount && !upload.MustAbort {
		return err
	}
	if _, err := c.StatObject(ctx, upload.Name); !errors.Is(err, store.ErrNotFound) {
		return err
	}
	err = c.deleteUncommittedBlob(ctx, upload.Name)
	if store.IsObjectError(err) || errors.Is(err, store.ErrChanged) {
		return nil
	}
	return err
}

// NewPartHash implements bucket.PartHasher. The service's CRC64 takes a sixtieth of the CPU time of MD5. A compatible
// server gets MD5, because Azurite 3.35 refuses the CRC64 and another server may ignore it.
func (c *client) NewPartHash() hash.Hash {
	if c.isAzure {
		return checksum.CRC64NVME.NewHash()
	}
	return c.NewHash()
}

func (c *client) PutPart(
	ctx context.Context, upload bucket.Upload, label bucket.PartLabel, content bucket.CheckedContent,
) error {
	return c.stageBlock(ctx, upload, content, func() string { return formatBlockID(upload, label) })
}

// PutOnlyPart gives each attempt another block ID, so that a delayed one does not restore the committed block.
func (c *client) PutOnlyPart(ctx context.Context, upload bucket.Upload, content bucket.CheckedContent,
) (bucket.StagedPart, error) {
	part := bucket.StagedPart{Size: content.Length, Checksum: content.FormatChecksum()}
	err := c.stageBlock(ctx, upload, content, func() string {
		var label bucket.PartLabel
		rand.Read(label.Digest[:])
		part.ID = formatBlockID(upload, label)
		return part.ID
	})
	return part, err
}

func formatBlockID(upload bucket.Upload, label bucket.PartLabel) string {
	return base64.StdEncoding.EncodeToString(append([]byte(upload.ID), label.Encode()...))
}

// stageBlock calls chooseBlockID for each attempt. content.Checksum comes from NewHash or NewPartHash.
func (c *client) stageBlock(
	ctx context.Context, upload bucket.Upload, content bucket.CheckedContent, chooseBlockID func() string,
) error {
	options := &blockblob.StageBlockOptions{TransactionalValidation: blob.TransferValidationTypeMD5(content.Checksum)}
	isCRC64 := len(content.Checksum) == crc64.Size
	if isCRC64 {
		options.TransactionalValidation = blob.TransferValidationTypeCRC64(binary.BigEndian.Uint64(content.Checksum))
	}
	options.CPKScopeInfo = &c.scope
	stage := func(ctx context.Context) error {
		body := streaming.NopCloser(content.NewReader())
		response, err := c.api.NewBlockBlobClient(upload.Name).StageBlock(ctx, chooseBlockID(), body, options)
		if err != nil || !c.isAzure && response.ContentMD5 == nil {
			return err // Azurite verifies a block's MD5, but does not return it.
		}
		returnedChecksum := response.ContentMD5
		if isCRC64 {
			returnedChecksum = response.ContentCRC64
			slices.Reverse(returnedChecksum) // The header is little-endian.
		}
		return bucket.WriteResponse{Checksum: returnedChecksum, ExpectedChecksum: content.Checksum}.ValidateChecksum()
	}
	err := c.requester.RunRequest(ctx, content.DescribeWrite(upload.Name), stage)
	if !isBlockConflict(err) {
		return err
	}
	// One request at a time reads the blocks, so that none discards those that another has staged since.
	c.discardMutex.Lock()
	discardErr := c.discardOtherBlocks(ctx, upload)
	c.discardMutex.Unlock()
	if discardErr != nil && !bucket.IsRefusal(discardErr) {
		return discardErr
	}
	err = c.requester.RunRequest(ctx, content.DescribeWrite(upload.Name), stage)
	if rejection, isRejected := errors.AsType[*store.ObjectError](err); isRejected && isBlockConflict(err) {
		rejection.Err = fmt.Errorf("the blob has uncommitted blocks of another upload, which could not be discarded; "+
			"delete it, or wait until they expire after a week: %w", rejection.Err)
	}
	return err
}

func (c *client) ListParts(ctx context.Context, upload bucket.Upload) ([]bucket.StagedPart, error) {
	parts, _, err := c.listBlocks(ctx, upload)
	return parts, err
}

// listBlocks returns the upload's parts, and the number of the blob's uncommitted blocks of any upload.
func (c *client) listBlocks(
	ctx context.Context, upload bucket.Upload,
) (parts []bucket.StagedPart, blockCount int, err error) {
	response, err := bucket.SendRequest(ctx, c.requester, bucket.DescribeRead(upload.Name, 0),
		func(ctx context.Context) (blockblob.GetBlockListResponse, error) {
			return c.api.NewBlockBlobClient(upload.Name).GetBlockList(ctx, blockblob.BlockListTypeUncommitted, nil)
		})
	for _, block := range response.UncommittedBlocks {
		blockID := bucket.Dereference(block.Name)
		decoded, decodeErr := base64.StdEncoding.DecodeString(blockID)
		encodedLabel, hasUploadID := bytes.CutPrefix(decoded, []byte(upload.ID))
		if label, isValid := bucket.DecodePartLabel(encodedLabel); decodeErr == nil && hasUploadID && isValid {
			size := units.Bytes(bucket.Dereference(block.Size))
			parts = append(parts, bucket.StagedPart{PartLabel: label, Size: size, ID: blockID})
		}
	}
	return parts, len(response.UncommittedBlocks), err
}

func (c *client) CompleteUpload(
	ctx context.Context, upload bucket.Upload, parts []bucket.StagedPart,
) (store.Version, error) {
	var blockIDs []string
	for _, part := range parts {
		blockIDs = append(blockIDs, part.ID)
	}
	settings := c.requester.GetSettings(upload.Target)
	headers := encodeHeaders(upload.Target)
	if len(upload.MD5) == md5.Size {
		headers.BlobContentMD5 = upload.MD5
	}
	if len(parts) == 1 && parts[0].Checksum != "" {
		headers.BlobContentMD5 = bucket.DecodeChecksum(parts[0].Checksum) // Put Blob stores it too.
	}
	commit := func(ctx context.Context, precondition store.Version) (bucket.WriteResponse, error) {
		options := &blockblob.CommitBlockListOptions{
			Metadata: encodeMetadata(upload.Attributes), HTTPHeaders: headers,
			AccessConditions: encodeConditions(precondition), CPKScopeInfo: &c.scope,
			Tier: bucket.OmitEmpty(blob.AccessTier(settings.StorageClass)), Tags: settings.ParseTags(),
		}
		response, err := c.api.NewBlockBlobClient(upload.Name).CommitBlockList(ctx, blockIDs, options)
		return bucket.WriteResponse{Tag: bucket.ParseETag(response.ETag)}, err
	}
	return c.requester.SendWrite(ctx, bucket.DescribeAssembly(upload.Name), upload.Precondition, commit)
}
