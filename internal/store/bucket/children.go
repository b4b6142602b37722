package bucket

import (
	"context"
	"errors"
	"strings"
)

// DelimitedLister is implemented by a Client that can list with the delimiter "/".
type DelimitedLister interface {
	// ListDelimitedPage is ListPage for a request with only a Prefix and a Token. The page is in any order, and has one
	// result of DescribePrefix in place of all names that are equal through their next "/".
	ListDelimitedPage(ctx context.Context, request ListRequest) (Page, error)
}

// DescribePrefix returns a common prefix with the size and the tag that each element of a page needs.
func DescribePrefix(prefix string) Description { return Description{Name: prefix, Tag: "-"} }

// VisitChildren implements store.DirectoryLister.
func (l *objectLister) VisitChildren(ctx context.Context, directory string, visit func(key string)) error {
	lister, isSupported := l.root.client.(DelimitedLister)
	if !isSupported {
		return errors.ErrUnsupported
	}
	for request := (ListRequest{Prefix: l.root.prefix + directory}); ; {
		page, err := lister.ListDelimitedPage(ctx, request)
		if err != nil {
			return convertListingError(err)
		}
		for _, object := range page.Objects {
			if key := strings.TrimPrefix(object.Key, l.root.prefix); key != directory && isDataKey(key) {
				visit(key)
			}
		}
		if request.Token = page.NextToken; request.Token == "" {
			return nil
		}
	}
}
