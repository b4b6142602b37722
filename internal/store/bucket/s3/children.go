package s3

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// firstChildCount covers an object, the directory of the same name, and their next siblings.
const firstChildCount int32 = 8

// ListFirstChildren implements bucket.ChildLister.
func (c *client) ListFirstChildren(ctx context.Context, prefix string) (names []string, _ error) {
	page, err := c.ListDelimitedPage(ctx, bucket.ListRequest{Prefix: prefix, MaxCount: firstChildCount})
	for _, object := range page.Objects {
		names = append(names, object.Key)
	}
	return names, err
}

// ListDelimitedPage implements bucket.DelimitedLister. It also applies MaxCount.
func (c *client) ListDelimitedPage(ctx context.Context, request bucket.ListRequest) (bucket.Page, error) {
	input := s3.ListObjectsV2Input{
		Bucket: c.bucketName, Prefix: &request.Prefix, Delimiter: new("/"), MaxKeys: bucket.OmitEmpty(request.MaxCount),
		ContinuationToken: bucket.OmitEmpty(request.Token), EncodingType: types.EncodingTypeUrl,
	}
	return c.requester.SendListing(ctx, request, func(ctx context.Context) (bucket.ListResponse, error) {
		output, err := c.api.ListObjectsV2(ctx, &input)
		if err != nil {
			return bucket.ListResponse{}, err
		}
		var prefixes []bucket.Description
		for _, directory := range output.CommonPrefixes {
			prefixes = append(prefixes, bucket.DescribePrefix(bucket.Dereference(directory.Prefix)))
		}
		return convertListing(prefixes, output)
	})
}
