package azure

import (
	"context"

	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// ListDelimitedPage implements bucket.DelimitedLister.
func (c *client) ListDelimitedPage(ctx context.Context, request bucket.ListRequest) (bucket.Page, error) {
	options := &container.ListBlobsHierarchyOptions{
		Prefix: bucket.OmitEmpty(request.Prefix), Marker: bucket.OmitEmpty(request.Token),
	}
	return c.requester.SendListing(ctx, request, func(ctx context.Context) (bucket.ListResponse, error) {
		listed, err := c.api.NewListBlobsHierarchyPager("/", options).NextPage(ctx)
		if err != nil {
			return bucket.ListResponse{}, err
		}
		var page blobPage
		segment := bucket.Dereference(listed.Segment)
		page.addItems(segment.BlobItems)
		for _, prefix := range segment.BlobPrefixes {
			page.objects = append(page.objects, bucket.DescribePrefix(bucket.Dereference(prefix.Name)))
		}
		return bucket.ListResponse{
			Objects: page.objects, NextToken: bucket.Dereference(listed.NextMarker), Token: listed.Marker,
			IsListing: listed.NextMarker != nil,
		}, nil
	})
}
