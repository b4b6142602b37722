package s3

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

const (
	minPartSize     = 5 * units.MiB
	maxCopyPartSize = units.GiB
)

// ChangeVersion copies the object onto itself in another number of parts. An ETag depends only on the content and
// its division, and that of a multipart object ends in "-PART_COUNT".
func (c *client) ChangeVersion(ctx context.Context, object store.Object) (version store.Version, err error) {
	properties, err := c.readProperties(ctx, object)
	var paidCopy bucket.PaidCopy
	if err == nil {
		paidCopy, err = c.requester.PayForCopy(ctx, object, object.Class.GetEarlyDeletionPrice())
	}
	partCount := int(object.Size/maxCopyPartSize) + 1
	switch {
	case err != nil:
	case !strings.HasSuffix(string(object.Version), fmt.Sprint("-", partCount)):
		version, err = c.copyInParts(ctx, object, paidCopy, partCount, properties)
	case object.Size >= 2*minPartSize:
		version, err = c.copyInParts(ctx, object, paidCopy, partCount+1, properties)
	default:
		version, err = c.rewriteObject(ctx, object, properties)
	}
	if errors.Is(err, bucket.ErrDenied) {
		return "", &store.ObjectError{Key: object.Key, Err: err} // A copy without the tags or grants would be a loss.
	}
	return version, err
}

// rewriteObject downloads and uploads the object, because a CopyObject onto itself may keep the ETag.
func (c *client) rewriteObject(ctx context.Context, object store.Object, properties map[string]string,
) (store.Version, error) {
	content, err := c.requester.ReadFile(ctx, c, object.Key, 2*minPartSize)
	if err != nil {
		return "", err
	}
	if units.Bytes(len(content)) != object.Size {
		return "", store.ErrChanged
	}
	target := bucket.Target{Name: object.Key, Precondition: object.Version}
	return c.putContent(ctx, target, bucket.HashContent(c, content), properties)
}

func (c *client) formatCopySource(name string) *string {
	prefix := *c.bucketName + "/"
	if parseAccessPointRegion(*c.bucketName) != "" {
		_, prefix = formatARNs(*c.bucketName)
	}
	return new(prefix + strings.NewReplacer("+", "%20", "%2F", "/").Replace(url.QueryEscape(name)))
}

func (c *client) copyInParts(
	ctx context.Context, object store.Object, paidCopy bucket.PaidCopy, partCount int, properties map[string]string,
) (version store.Version, err error) {
	upload := bucket.Upload{Target: bucket.Target{Name: object.Key, Precondition: object.Version}}
	upload.ID, _, err = c.startUpload(ctx, s3.CreateMultipartUploadInput{Key: &object.Key}, setHeaders(properties))
	if err != nil {
		return "", err
	}
	parts := make([]bucket.StagedPart, partCount)
	indexes := make([]int, partCount)
	for index := range indexes {
		indexes[index] = index
	}
	err = bucket.VisitConcurrently(ctx, indexes, func(ctx context.Context, index int) (err error) {
		parts[index], err = c.copyPart(ctx, upload, paidCopy, object.Size, index, partCount)
		return err
	})
	if err == nil {
		version, err = c.CompleteUpload(ctx, upload, parts)
	}
	if err != nil {
		if abortErr := c.AbortUpload(ctx, upload); !errors.Is(abortErr, store.ErrNotFound) {
			return "", errors.Join(err, abortErr)
		}
	}
	return version, err
}

// copyPart stages one of partCount equal ranges of the object that upload replaces.
func (c *client) copyPart(
	ctx context.Context, upload bucket.Upload, paidCopy bucket.PaidCopy, size units.Bytes, index, partCount int,
) (bucket.StagedPart, error) {
	ifMatch, _ := bucket.FormatConditions(upload.Precondition)
	start := size * units.Bytes(index) / units.Bytes(partCount)
	end := size * units.Bytes(index+1) / units.Bytes(partCount)
	output, err := bucket.SendRequest(ctx, c.requester, paidCopy.DescribeRequest(end-start),
		func(ctx context.Context) (*s3.UploadPartCopyOutput, error) {
			return c.api.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
				Bucket: c.bucketName, Key: &upload.Name, UploadId: &upload.ID, PartNumber: new(int32(index + 1)),
				CopySource: c.formatCopySource(upload.Name), CopySourceIfMatch: &ifMatch,
				CopySourceRange: bucket.OmitEmpty(bucket.GetRequest{
					Offset: start, Length: end - start, IsPartial: partCount > 1,
				}.FormatRange()),
			})
		})
	result := bucket.Dereference(bucket.Dereference(output).CopyPartResult)
	return bucket.StagedPart{PartLabel: bucket.PartLabel{Index: index}, ID: aws.ToString(result.ETag)}, err
}
