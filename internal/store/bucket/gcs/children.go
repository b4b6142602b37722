package gcs

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// ListDelimitedPage implements bucket.DelimitedLister.
func (c *client) ListDelimitedPage(ctx context.Context, request bucket.ListRequest) (bucket.Page, error) {
	call := c.api.Objects.List(c.bucketName).Prefix(request.Prefix).Delimiter("/").MaxResults(listPageSize).
		Fields("kind", "nextPageToken", "prefixes", "items("+objectFields+")")
	if request.Token != "" {
		call.PageToken(request.Token)
	}
	return c.requester.SendListing(ctx, request, func(ctx context.Context) (bucket.ListResponse, error) {
		listed, err := call.Context(ctx).Do()
		if err != nil {
			return bucket.ListResponse{}, err
		}
		response := bucket.ListResponse{NextToken: listed.NextPageToken, IsListing: listed.Kind == "storage#objects"}
		for _, object := range listed.Items {
			response.Objects = append(response.Objects, describeObject(object))
		}
		for _, prefix := range listed.Prefixes {
			response.Objects = append(response.Objects, bucket.DescribePrefix(prefix))
		}
		return response, nil
	})
}
