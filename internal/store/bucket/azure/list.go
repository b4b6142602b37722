package azure

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/Azure/azure-sdk-for-go/sdk/azcore/policy"
	"github.com/Azure/azure-sdk-for-go/sdk/azcore/runtime"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/container"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// listPageSize is the default and the maximum of the service.
const listPageSize = 5000

// A listCall is the context value, under the key listPolicy, of one List Blobs request.
type listCall struct {
	startFrom string
	page      blobPage
}

// listPolicy adds the startFrom parameter, which the SDK's flat pager drops, and decodes the plain blobs.
type listPolicy struct{}

func (p listPolicy) Do(request *policy.Request) (*http.Response, error) {
	call, isListing := request.Raw().Context().Value(p).(*listCall)
	if !isListing {
		return request.Next()
	}
	if call.startFrom != "" {
		request.Raw().URL.RawQuery += "&startFrom=" + strings.ReplaceAll(url.QueryEscape(call.startFrom), "+", "%20")
	}
	runtime.SkipBodyDownload(request)
	response, err := request.Next()
	if err == nil {
		err = call.page.cutPlainBlobs(response)
	}
	return response, err
}

// SupportsStartAfter is true once probeStartFrom has succeeded for prefix.
func (c *client) SupportsStartAfter(prefix string) bool {
	isSupported, _ := c.startFromSupport.Load(prefix)
	return isSupported == true
}

// ListPage may include request.StartAfter and earlier names, which the caller skips.
func (c *client) ListPage(ctx context.Context, request bucket.ListRequest) (bucket.Page, error) {
	if request.Token == "" && (request.MustSeek || c.SupportsStartAfter(request.Prefix)) {
		return c.fetchPage(ctx, request, bucket.OmitEmpty(request.MaxCount))
	}
	page, err := c.fetchPage(ctx, bucket.ListRequest{Prefix: request.Prefix, Token: request.Token}, nil)
	if _, isProbed := c.startFromSupport.Load(request.Prefix); err != nil || isProbed || page.NextToken == "" ||
		len(page.Objects) < 2 {
		return page, err
	}
	if !slices.IsSortedFunc(page.Objects, func(a, b store.Object) int { return strings.Compare(a.Key, b.Key) }) {
		return page, nil // The probe could expect the first name, which a server that ignores startFrom also returns.
	}
	isSupported, err := c.probeStartFrom(ctx, request.Prefix, page.Objects)
	if err != nil {
		return bucket.Page{}, err
	}
	c.startFromSupport.Store(request.Prefix, isSupported)
	if isSupported && request.StartAfter > page.Objects[len(page.Objects)-1].Key {
		return c.fetchPage(ctx, bucket.ListRequest{Prefix: request.Prefix, StartAfter: request.StartAfter}, nil)
	}
	return page, nil
}

// probeStartFrom reports whether a listing that starts between the last two of objects returns the last one first.
// Azurite ignores startFrom, and OneLake answers it with an empty page, which would drop keys without an error.
func (c *client) probeStartFrom(ctx context.Context, prefix string, objects []store.Object) (bool, error) {
	previousName := objects[len(objects)-2].Key
	expectedName := objects[len(objects)-1].Key
	page, err := c.fetchPage(ctx, bucket.ListRequest{Prefix: prefix, StartAfter: min(previousName+"0", expectedName)},
		new(int32(1)))
	if store.IsObjectError(err) {
		return false, nil
	}
	return len(page.Objects) > 0 && page.Objects[0].Key == expectedName, err
}

func (c *client) fetchPage(ctx context.Context, request bucket.ListRequest, maxResults *int32) (bucket.Page, error) {
	options := &container.ListBlobsFlatOptions{
		Prefix: bucket.OmitEmpty(request.Prefix), Marker: bucket.OmitEmpty(request.Token), MaxResults: maxResults,
	}
	options.Include.Metadata = c.requester.IsSource()
	return c.requester.SendListing(ctx, request, func(ctx context.Context) (bucket.ListResponse, error) {
		page, listed, err := listBlobs(ctx, c.api, options, request.StartAfter)
		if page.isHierarchical {
			c.startFromSupport.Store(request.Prefix, false) // A hierarchical namespace lists in directory order.
		}
		if page.hasInferredClass {
			c.requester.SetDefaultClass(page.inferredClass)
		}
		// NextMarker is the last element, and is present but empty on the last page.
		return bucket.ListResponse{
			Objects: page.objects, IsFull: len(page.objects) >= listPageSize,
			NextToken: bucket.Dereference(listed.NextMarker), Token: listed.Marker, IsListing: listed.NextMarker != nil,
		}, err
	})
}

// listBlobs sends one request, and returns all blobs of its response in the page.
func listBlobs(ctx context.Context, api *container.Client, options *container.ListBlobsFlatOptions, startFrom string,
) (blobPage, container.ListBlobsFlatResponse, error) {
	call := &listCall{startFrom: startFrom}
	listed, err := api.NewListBlobsFlatPager(options).NextPage(context.WithValue(ctx, listPolicy{}, call))
	if err != nil {
		return blobPage{}, listed, err
	}
	call.page.addItems(bucket.Dereference(listed.Segment).BlobItems)
	return call.page, listed, nil
}
