package bucket

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket/rangelist"
)

const (
	// maxListConcurrency leaves some of a store's request slots to other calls.
	maxListConcurrency = 192
	// listConcurrencyPerCPU is the number of pages that one CPU decodes in the time of a request. More only use memory.
	listConcurrencyPerCPU = 24
	// maxListedMetadataCount is most of a page.
	maxListedMetadataCount = 900
)

var errLargeMetadata = errors.New("the listing has reached a large metadata directory")

// An objectLister describes the data objects of a root.
type objectLister struct{ root *root }

// List implements store.Store. A prefix without any object is a missing root.
func (l *objectLister) List(ctx context.Context, keys store.KeyRange) iter.Seq2[store.Object, error] {
	return pipeline.Stream[store.Object](func(ctx context.Context, emit func(store.Object) error) error {
		request := ListRequest{Prefix: l.root.prefix}
		hasRoot := l.root.prefix == ""
		if keys.StartAfter != "" {
			request.StartAfter = l.root.prefix + keys.StartAfter
			hasRoot = true
		}
		if keys.LastKey != "" {
			request.LastName = l.root.prefix + keys.LastKey
		}
		err := l.streamAroundMetadata(ctx, request, func(object store.Object) error {
			object = l.root.convertObject(object)
			hasRoot = true
			if !isDataKey(object.Key) || keys.EndsBefore(object.Key) {
				return nil
			}
			return emit(object)
		})
		if err == nil && !hasRoot {
			return fmt.Errorf("prefix %q: %w", l.root.prefix, store.ErrNotFound)
		}
		return err
	}).Iterate(ctx)
}

// ProbeKeys implements store.KeyProber.
func (l *objectLister) ProbeKeys(ctx context.Context, startAfter string, count int) (objects []store.Object, _ error) {
	if !l.root.client.SupportsStartAfter(l.root.prefix) {
		return nil, nil
	}
	page, err := fetchPage(ctx, l.root.client,
		ListRequest{Prefix: l.root.prefix, StartAfter: l.root.prefix + startAfter, MaxCount: int32(count)})
	for _, object := range page.Objects {
		if object = l.root.convertObject(object); object.Key > startAfter && isDataKey(object.Key) {
			objects = append(objects, object)
		}
	}
	return objects, err
}

// streamAroundMetadata is streamDataObjects that starts again after a large metadata directory, which grows with every
// job. A source is listed in one piece, because only that shows whether its server keeps the byte order.
func (l *objectLister) streamAroundMetadata(ctx context.Context, request ListRequest, emit func(store.Object) error,
) error {
	if l.root.requester.IsSource() {
		return l.streamDataObjects(ctx, request, emit)
	}
	metadataPrefix := l.root.getMetadataPrefix()
	metadataCount := 0
	err := l.streamDataObjects(ctx, request, func(object store.Object) error {
		if strings.HasPrefix(object.Key, metadataPrefix) {
			metadataCount++
		}
		if metadataCount > maxListedMetadataCount {
			return errLargeMetadata
		}
		return emit(object)
	})
	if !errors.Is(err, errLargeMetadata) {
		return err
	}
	request.StartAfter = metadataPrefix + "~"
	return l.streamDataObjects(ctx, request, emit)
}

// Stat implements store.Store.
func (l *objectLister) Stat(ctx context.Context, key string) (store.Object, error) {
	if !isDataKey(key) || !utf8.ValidString(key) {
		return store.Object{}, fmt.Errorf("%q: %w", key, store.ErrNotFound)
	}
	if l.root.CheckObject(store.Object{Key: key}) != nil {
		return l.findListedObject(ctx, key)
	}
	object, err := l.root.client.StatObject(ctx, l.root.prefix+key)
	return l.root.convertObject(object), err
}

// HasKeysBelow implements store.PrefixProber.
func (l *objectLister) HasKeysBelow(ctx context.Context, prefix string) (bool, error) {
	for request := (ListRequest{Prefix: l.root.prefix + prefix, MaxCount: 1}); ; {
		page, err := fetchPage(ctx, l.root.client, request)
		if request.Token = page.NextToken; len(page.Objects) > 0 || request.Token == "" {
			return len(page.Objects) > 0, err
		}
	}
}

// findListedObject describes a key for which a request by name could reach another object.
func (l *objectLister) findListedObject(ctx context.Context, key string) (store.Object, error) {
	for object, err := range l.root.streamObjects(ListRequest{Prefix: l.root.prefix + key}).Iterate(ctx) {
		if err != nil && !errors.Is(err, ErrRejected) || object.Key == l.root.prefix+key {
			return l.root.convertObject(object), err
		}
		if object.Key > l.root.prefix+key {
			break
		}
	}
	return store.Object{}, fmt.Errorf("%q: %w", key, store.ErrNotFound)
}

// IsSingleObject reports whether the store's prefix is the name of an object, and has none below it.
func (l *objectLister) IsSingleObject(ctx context.Context) bool {
	if l.root.prefix == "" {
		return false
	}
	if _, err := l.root.client.StatObject(ctx, strings.TrimSuffix(l.root.prefix, "/")); err != nil {
		return false
	}
	page, err := l.root.client.ListPage(ctx, ListRequest{Prefix: l.root.prefix})
	return err == nil && len(page.Objects) == 0 && page.NextToken == "" || errors.Is(err, ErrDenied)
}

// StreamObjects returns all objects that request selects, in byte order of their names.
func StreamObjects(client Client, request ListRequest) pipeline.Stream[store.Object] {
	return streamRanges(client, request, &rangelist.Budget{})
}

// streamRanges is StreamObjects for a listing that shares budget with others.
func streamRanges(client Client, request ListRequest, budget *rangelist.Budget) pipeline.Stream[store.Object] {
	var ignoresStartAfter atomic.Bool
	return rangelist.StreamObjects(rangelist.Config{
		Prefix:      request.Prefix,
		StartAfter:  request.StartAfter,
		LastName:    request.LastName,
		Concurrency: min(maxListConcurrency, listConcurrencyPerCPU*runtime.GOMAXPROCS(0)),
		Budget:      budget,
		CanSplit:    func() bool { return !ignoresStartAfter.Load() && client.SupportsStartAfter(request.Prefix) },
		OpenRange: func(startAfter string) rangelist.PageReader {
			reader := &pageReader{client: client, request: ListRequest{Prefix: request.Prefix, StartAfter: startAfter}}
			return func(ctx context.Context) (rangelist.Page, error) {
				page, err := reader.readPage(ctx)
				// Each range of such a server lists everything again, and would be split again without end.
				if len(page.Objects) > 0 && page.Objects[0].Key < startAfter && startAfter > request.StartAfter {
					ignoresStartAfter.Store(true)
				}
				return page, err
			}
		},
	})
}

// A pageReader follows the continuation tokens of one listing.
type pageReader struct {
	client   Client
	request  ListRequest
	lastName string
}

func fetchPage(ctx context.Context, client Client, request ListRequest) (Page, error) {
	page, err := client.ListPage(ctx, request)
	return page, convertListingError(err)
}

// convertListingError keeps callers from taking a *store.ObjectError for one failed key, and the listing for complete.
func convertListingError(err error) error {
	if rejection, isRejected := errors.AsType[*store.ObjectError](err); isRejected {
		return fmt.Errorf("%w: list %q: %w: %w", store.ErrUnavailable, rejection.Key, ErrRejected, rejection.Err)
	}
	return err
}

// readPage requests an unordered page again, because sorting whole listings is far slower.
func (r *pageReader) readPage(ctx context.Context) (_ rangelist.Page, err error) {
	for range agreeingReadCount {
		var page Page
		if page, err = fetchPage(ctx, r.client, r.request); err != nil {
			return rangelist.Page{}, err
		}
		if err = r.acceptPage(page); err == nil {
			isLast := page.NextToken == ""
			if page.MayLackToken && r.lastName != "" {
				isLast, err = r.confirmEnd(ctx)
			}
			return rangelist.Page{Objects: page.Objects, IsLast: isLast, ProbeCount: page.probeCount}, err
		}
	}
	return rangelist.Page{}, err
}

// confirmEnd lists the names after the last one. If there are any, a token was lost, and the reader continues there.
// A server that rejects or ignores the start confirms nothing, and its listing ends.
func (r *pageReader) confirmEnd(ctx context.Context) (isLast bool, _ error) {
	// The start is inclusive, and a space is the lowest character that every provider accepts.
	request := ListRequest{Prefix: r.request.Prefix, StartAfter: r.lastName + " ", MustSeek: true}
	page, err := fetchPage(ctx, r.client, request)
	if errors.Is(err, ErrRejected) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	r.request = request
	if len(page.Objects) == 0 {
		return page.NextToken == "", nil
	}
	return slices.ContainsFunc(page.Objects, func(object store.Object) bool { return object.Key <= r.lastName }), nil
}

func (r *pageReader) acceptPage(page Page) error {
	lastName := r.lastName
	for i := range page.Objects {
		name := page.Objects[i].Key
		if name <= lastName {
			return fmt.Errorf("%w: %q follows %q", store.ErrUnordered, name, lastName)
		}
		lastName = name
	}
	r.lastName = lastName
	r.request.Token = page.NextToken
	return nil
}

// CanSeek implements store.ListingSeeker.
func (l *objectLister) CanSeek() bool {
	return l.root.client.SupportsStartAfter(l.root.prefix) && !l.root.IsUnordered()
}
