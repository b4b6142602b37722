package s3

import (
	"cmp"
	"context"
	"encoding/base64"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

func (c *client) CreateUpload(ctx context.Context, target bucket.Target) (string, error) {
	algorithm := types.ChecksumAlgorithmCrc32c
	if c.transport.OmitsRequestChecksums {
		algorithm = ""
	}
	uploadID, isRepeated, err := c.startUpload(ctx, s3.CreateMultipartUploadInput{
		Key: &target.Name, ChecksumAlgorithm: algorithm,
		Metadata:           bucket.ExtractUserMetadata(target.Attributes),
		ContentType:        target.LookupAttribute(bucket.ContentType),
		ContentEncoding:    target.LookupAttribute(bucket.ContentEncoding),
		ContentLanguage:    target.LookupAttribute(bucket.ContentLanguage),
		CacheControl:       target.LookupAttribute(bucket.CacheControl),
		ContentDisposition: target.LookupAttribute(bucket.ContentDisposition),
	}, setHeaders(c.formatSettings(target)))
	if err == nil && isRepeated && target.IsPrivate {
		c.abortOtherUploads(ctx, target.Name, uploadID)
	}
	return uploadID, err
}

// startUpload also reports whether an earlier attempt has failed, which may have created another upload.
func (c *client) startUpload(ctx context.Context, input s3.CreateMultipartUploadInput, options ...func(*s3.Options),
) (uploadID string, isRepeated bool, _ error) {
	input.Bucket = c.bucketName
	attemptCount := 0
	output, err := bucket.SendRequest(ctx, c.requester, bucket.DescribeWrite(*input.Key),
		func(ctx context.Context) (*s3.CreateMultipartUploadOutput, error) {
			attemptCount++
			return c.api.CreateMultipartUpload(ctx, &input, options...)
		})
	return aws.ToString(bucket.Dereference(output).UploadId), attemptCount > 1, err
}

// PutPart also records the part's label.
func (c *client) PutPart(
	ctx context.Context, upload bucket.Upload, label bucket.PartLabel, content bucket.CheckedContent,
) error {
	return c.stageAndRecord(ctx, upload, func() (string, error) {
		etag, err := c.uploadPart(ctx, upload, int32(label.Index+1), content)
		if err != nil {
			return "", err
		}
		return formatEntry(label, etag), nil
	})
}

func (c *client) PutOnlyPart(ctx context.Context, upload bucket.Upload, content bucket.CheckedContent,
) (bucket.StagedPart, error) {
	etag, err := c.uploadPart(ctx, upload, 1, content)
	if err != nil {
		return bucket.StagedPart{}, err
	}
	return bucket.StagedPart{Size: content.Length, ID: `"` + etag + `"`, Checksum: content.FormatChecksum()}, nil
}

// uploadPart returns the part's ETag without quotes.
func (c *client) uploadPart(ctx context.Context, upload bucket.Upload, partNumber int32, content bucket.CheckedContent,
) (string, error) {
	put := func(ctx context.Context, _ store.Version) (bucket.WriteResponse, error) {
		md5Sum, err := c.computeRequiredMD5(content)
		if err != nil {
			return bucket.WriteResponse{}, err
		}
		input := s3.UploadPartInput{
			Bucket: c.bucketName, Key: &upload.Name, UploadId: &upload.ID, PartNumber: &partNumber, Body: content.NewReader(),
			ChecksumCRC32C: c.selectCRC(content.FormatChecksum()),
			ContentMD5:     bucket.OmitEmpty(base64.StdEncoding.EncodeToString(md5Sum)),
		}
		output, err := c.api.UploadPart(ctx, &input, skipPayloadHash)
		if err != nil {
			return bucket.WriteResponse{}, err
		}
		return c.describeWrite(getResponse(output.ResultMetadata).Header, content, md5Sum)
	}
	etag, err := c.requester.SendWrite(ctx, content.DescribeWrite(upload.Name), "", put)
	return string(etag), err
}

// ListParts returns the parts that S3 holds and that have a part record, of which an upload without a
// StagingPrefix has none.
func (c *client) ListParts(ctx context.Context, upload bucket.Upload) (parts []bucket.StagedPart, err error) {
	var labelByIdentity map[string]bucket.PartLabel
	var listing errgroup.Group
	if upload.StagingPrefix != "" {
		listing.Go(func() (err error) {
			labelByIdentity, err = c.readLabels(ctx, upload)
			return err
		})
	}
	heldParts, err := c.listHeldParts(ctx, upload)
	if err := cmp.Or(listing.Wait(), err); err != nil {
		return nil, err
	}
	for _, part := range heldParts {
		if label, hasRecord := labelByIdentity[formatPartIdentity(aws.ToInt32(part.PartNumber), part.ETag)]; hasRecord {
			parts = append(parts, bucket.StagedPart{
				PartLabel: label, Size: units.Bytes(aws.ToInt64(part.Size)),
				ID: aws.ToString(part.ETag), Checksum: aws.ToString(part.ChecksumCRC32C),
			})
		}
	}
	return parts, nil
}

func (c *client) listHeldParts(ctx context.Context, upload bucket.Upload) (parts []types.Part, err error) {
	pages := s3.NewListPartsPaginator(c.api,
		&s3.ListPartsInput{Bucket: c.bucketName, Key: &upload.Name, UploadId: &upload.ID})
	for pages.HasMorePages() {
		output, err := bucket.SendRequest(ctx, c.requester, bucket.DescribeWrite(upload.Name),
			func(ctx context.Context) (*s3.ListPartsOutput, error) {
				return pages.NextPage(ctx)
			})
		if err != nil {
			return nil, err
		}
		parts = append(parts, output.Parts...)
	}
	return parts, nil
}

func (c *client) CompleteUpload(
	ctx context.Context, upload bucket.Upload, parts []bucket.StagedPart,
) (store.Version, error) {
	completed := &types.CompletedMultipartUpload{}
	for _, part := range parts {
		completed.Parts = append(completed.Parts,
			types.CompletedPart{
				PartNumber: new(int32(part.Index + 1)), ETag: &part.ID, ChecksumCRC32C: c.selectCRC(part.Checksum),
			})
	}
	complete := func(ctx context.Context, precondition store.Version) (bucket.WriteResponse, error) {
		ifMatch, ifNoneMatch := bucket.FormatConditions(precondition)
		output, err := c.api.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: c.bucketName, Key: &upload.Name, UploadId: &upload.ID, MultipartUpload: completed,
			IfMatch: bucket.OmitEmpty(ifMatch), IfNoneMatch: bucket.OmitEmpty(ifNoneMatch),
		})
		return bucket.WriteResponse{Tag: bucket.ParseETag(bucket.Dereference(output).ETag)}, err
	}
	version, err := c.requester.SendWrite(ctx, bucket.DescribeAssembly(upload.Name), upload.Precondition, complete)
	// After a conflict, S3 requires a new upload. A staged write, which has one part, creates that in its next round.
	if hasErrorCode(err, conflictCode) && len(parts) > 1 {
		_ = c.AbortUpload(ctx, upload) // After an error, the next completion conflicts again.
	}
	return version, err
}

func (c *client) AbortUpload(ctx context.Context, upload bucket.Upload) error {
	return c.requester.RunRequest(ctx, bucket.Request{Name: upload.Name}, func(ctx context.Context) error {
		_, err := c.api.AbortMultipartUpload(ctx,
			&s3.AbortMultipartUploadInput{Bucket: c.bucketName, Key: &upload.Name, UploadId: &upload.ID})
		return err
	})
}
