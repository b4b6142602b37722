package bucket

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

// listingClient serves pages of names, each after one second.
type listingClient struct {
	Client
	names        []string
	pageSize     int
	requestCount atomic.Int64
}

func (c *listingClient) SupportsStartAfter(string) bool { return true }

func (c *listingClient) ListPage(_ context.Context, request ListRequest) (page Page, err error) {
	c.requestCount.Add(1)
	time.Sleep(time.Second)
	if !utf8.ValidString(request.StartAfter) {
		return page, fmt.Errorf("StartAfter %q is not UTF-8", request.StartAfter)
	}
	start := sort.Search(len(c.names), func(i int) bool { return c.names[i] > max(request.StartAfter, request.Token) })
	for _, name := range c.names[start:] {
		if len(page.Objects) == c.pageSize {
			page.NextToken = page.Objects[c.pageSize-1].Key
			break
		}
		page.Objects = append(page.Objects, store.Object{Key: name})
	}
	return page, nil
}

// requireCompleteListing returns the duration and the request count, as multiples of those of a sequential listing.
func requireCompleteListing(t *testing.T, names []string, pageSize int) (durationRatio, requestRatio float64) {
	slices.Sort(names)
	client := &listingClient{names: slices.Compact(names), pageSize: pageSize}
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		pageCount := float64(len(client.names)/pageSize + 1)
		var listed []string
		require.NoError(t, StreamObjects(client, ListRequest{})(t.Context(), func(object store.Object) error {
			listed = append(listed, object.Key)
			return nil
		}))
		require.True(t, slices.Equal(client.names, listed))
		durationRatio = time.Since(startTime).Seconds() / pageCount
		requestRatio = float64(client.requestCount.Load()) / pageCount
	})
	require.LessOrEqual(t, requestRatio, 2.0)
	return durationRatio, requestRatio
}

func TestKeyRangesAreListedConcurrentlyAndInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	sampleIndexes := rand.NewZipf(random, 1.2, 4, 6000)
	for _, shape := range []struct {
		name       string
		formatName func(index int) string
	}{
		{"sequential", func(index int) string { return fmt.Sprintf("run/file%08d.bam", index) }},
		{"hashed", func(int) string { return fmt.Sprintf("%016x", random.Uint64()) }},
		{"dated", func(index int) string { return time.Unix(int64(index)*97, 0).UTC().Format("2006/01/02/é150405.log") }},
		{"skewed", func(index int) string {
			sampleIndex := sampleIndexes.Uint64()
			return fmt.Sprintf("lane%d/sample%05d/tile%07d", sampleIndex%8, sampleIndex, index)
		}},
	} {
		names := make([]string, 300_000)
		for index := range names {
			names[index] = shape.formatName(index)
		}
		durationRatio, requestRatio := requireCompleteListing(t, names, 1000)
		t.Logf("%s: %.1f times fewer round trips, %.2f times the requests", shape.name, 1/durationRatio, requestRatio)
		require.Less(t, durationRatio, requestRatio, "no two requests overlapped")
	}
}

func FuzzListingIsComplete(f *testing.F) {
	f.Add("a1 a2 a3 a4 a5 a6 a7 a8 a9 b/é1 b/é2 b/世 c00 c01 c02 c03 c04 c05 c06 c99 z", uint8(0))
	f.Fuzz(func(t *testing.T, text string, extraPageSize uint8) {
		requireCompleteListing(t, strings.Fields(strings.ToValidUTF8(text, " ")), 4+int(extraPageSize%4))
	})
}

func TestListingInAnotherOrderIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := StreamObjects(&listingClient{names: []string{"a/b", "a-b"}, pageSize: 10}, ListRequest{})
		require.ErrorIs(t, stream(t.Context(), func(store.Object) error { return nil }), store.ErrUnordered)
	})
}

// restartingClient claims to apply ListRequest.StartAfter, but ignores it.
type restartingClient struct {
	Client
	requestCount atomic.Int64
}

func (c *restartingClient) SupportsStartAfter(string) bool { return true }

func (c *restartingClient) ListPage(_ context.Context, request ListRequest) (page Page, _ error) {
	if c.requestCount.Add(1) > 50 {
		return page, errors.New("more than 50 requests for 10 pages")
	}
	time.Sleep(time.Second)
	pageIndex := len(request.Token)
	for index := range 5 {
		page.Objects = append(page.Objects, store.Object{Key: fmt.Sprintf("lane%d/tile%d", pageIndex, index)})
	}
	if pageIndex < 9 {
		page.NextToken = request.Token + "+"
	}
	return page, nil
}

func TestListingIsNotSplitFurtherIfTheServerIgnoresItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objectCount := 0
		require.NoError(t, StreamObjects(&restartingClient{}, ListRequest{})(t.Context(), func(store.Object) error {
			objectCount++
			return nil
		}))
		require.Equal(t, 50, objectCount)
	})
}

func TestListingOfDestinationSkipsLargeMetadataDirectory(t *testing.T) {
	client := &listingClient{names: []string{"-first"}, pageSize: 1000}
	for index := range 100 * client.pageSize {
		client.names = append(client.names, fmt.Sprintf("%s/receipts/%010d", store.MetadataDirectory, index))
	}
	client.names = append(client.names, store.MetadataDirectory+"0", "runs/last")
	lister := objectLister{&root{sortedLister: sortedLister{client: client}, requester: &Requester{}}}
	synctest.Test(t, func(t *testing.T) {
		var keys []string
		for object, err := range lister.List(t.Context(), store.KeyRange{}) {
			require.NoError(t, err)
			keys = append(keys, object.Key)
		}
		require.Equal(t, []string{"-first", store.MetadataDirectory + "0", "runs/last"}, keys)
	})
	require.LessOrEqual(t, client.requestCount.Load(), int64(20))
}
