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
	input := s3.ListObjectsV2Input{
		Bucket: c.bucketName, Prefix: &prefix, Delimiter: new("/"), MaxKeys: new(firstChildCount),
		EncodingType: types.EncodingTypeUrl,
	}
	list := func(ctx context.Context) (bucket.ListResponse, error) {
		output, err := c.api.ListObjectsV2(ctx, &input)
		if err != nil {
			return bucket.ListResponse{}, err
		}
		for _, directory := range output.CommonPrefixes {
			// The validator requires a size and a version.
			output.Contents = append(output.Contents, types.Object{Key: directory.Prefix, Size: new(int64), ETag: new("-")})
		}
		return convertListing(nil, output)
	}
	page, err := c.requester.SendListing(ctx, bucket.ListRequest{Prefix: prefix}, list)
	for _, object := range page.Objects {
		names = append(names, object.Key)
	}
	return names, err
}
