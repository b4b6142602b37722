package membucket

import (
	"context"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// ListDelimitedPage implements bucket.DelimitedLister. A prefix that spans two pages is in both.
func (c *client) ListDelimitedPage(ctx context.Context, request bucket.ListRequest) (bucket.Page, error) {
	page, err := c.ListPage(ctx, request)
	for index, object := range page.Objects {
		if name, _, isNested := strings.Cut(object.Key[len(request.Prefix):], "/"); isNested {
			page.Objects[index] = store.Object{Key: request.Prefix + name + "/"}
		}
	}
	page.Objects = slices.Compact(page.Objects)
	return page, err
}
