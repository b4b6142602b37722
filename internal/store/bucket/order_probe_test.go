package bucket

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

// walkingClient lists in directory order, in pages of 4.
type walkingClient struct {
	Client
	names []string
	// filtersByBytes selects how StartAfter is compared: in byte order, or in directory order.
	filtersByBytes bool
}

func compareComponents(a, b string) int {
	return slices.Compare(strings.Split(a, "/"), strings.Split(b, "/"))
}

func (c *walkingClient) SupportsStartAfter(string) bool { return true }

func (c *walkingClient) ListPage(_ context.Context, request ListRequest) (page Page, _ error) {
	compare := compareComponents
	if c.filtersByBytes {
		compare = strings.Compare
	}
	for index, _ := strconv.Atoi(request.Token); index < len(c.names) && page.NextToken == ""; index++ {
		switch name := c.names[index]; {
		case !strings.HasPrefix(name, request.Prefix) || compare(name, request.StartAfter) <= 0:
		case len(page.Objects) == 4:
			page.NextToken = strconv.Itoa(index)
		default:
			page.Objects = append(page.Objects, store.Object{Key: name})
		}
	}
	return page, nil
}

func (c *walkingClient) ListFirstChildren(_ context.Context, prefix string) (children []string, _ error) {
	for _, name := range c.names {
		if suffix, hasPrefix := strings.CutPrefix(name, prefix); hasPrefix {
			children = append(children, prefix+strings.SplitAfter(suffix, "/")[0])
		}
	}
	children = slices.Compact(children)
	return children[:min(len(children), 4)], nil
}

func TestListingInDirectoryOrderOmitsNoKeyOfAnyRange(t *testing.T) {
	for seed := range uint64(1600) {
		random := rand.New(rand.NewPCG(seed, 0))
		names := []string{fmt.Sprintf("S%d%s", random.IntN(6), []string{".md5", "-old/x"}[random.IntN(2)])}
		for index := range 150 {
			names = append(names, fmt.Sprintf("S%d/r%03d", random.IntN(6), index))
		}
		start := []string{"", names[0], names[1], fmt.Sprintf("S%d.a", random.IntN(6))}[random.IntN(4)]
		lastName := []string{"", names[0], names[2], fmt.Sprintf("S%d.z", random.IntN(6))}[random.IntN(4)]
		keys := store.KeyRange{StartAfter: start, LastKey: lastName}
		client := &walkingClient{
			names: slices.SortedFunc(slices.Values(names), compareComponents), filtersByBytes: seed%2 == 0,
		}
		lister := &sortedLister{client: client, orderProbe: &orderProbe{Client: client, children: client}}
		var listed []string
		listNames := func() error {
			listed = []string{}
			objects := lister.streamObjects(ListRequest{StartAfter: start, LastName: lastName})
			return objects(t.Context(), func(object store.Object) error {
				if !keys.EndsBefore(object.Key) {
					listed = append(listed, object.Key)
				}
				return nil
			})
		}
		if err := listNames(); err != nil {
			require.ErrorIs(t, err, store.ErrUnordered)
			require.NoError(t, listNames())
		}
		if names[0] < start && compareComponents(names[0], start) > 0 {
			require.True(t, lister.IsUnordered(), "seed %d: a checkpoint at %q has not seen %q", seed, start, names[0])
		}
		slices.Sort(names)
		require.Equal(t, slices.DeleteFunc(names, func(name string) bool { return !keys.Contains(name) }), listed,
			"seed %d", seed)
	}
}

func TestSortedListingKeepsKeysThatAreNotUTF8(t *testing.T) {
	expected := []string{"a\xfe", "a\xff"}
	lister := &sortedLister{client: &walkingClient{names: expected}}
	var listed []string
	require.NoError(t, lister.sortObjects(t.Context(), ListRequest{}, func(object store.Object) error {
		listed = append(listed, object.Key)
		return nil
	}))
	require.Equal(t, expected, listed)
}

// slowChildLister counts its requests, each of which takes a second.
type slowChildLister struct {
	ChildLister
	requestCount atomic.Int64
}

func (l *slowChildLister) ListFirstChildren(ctx context.Context, prefix string) ([]string, error) {
	l.requestCount.Add(1)
	time.Sleep(time.Second)
	return l.ChildLister.ListFirstChildren(ctx, prefix)
}

func TestConcurrentListingsShareTheProbesOfCommonStems(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const listingCount, commonStemCount = 48, 4
		client := &walkingClient{}
		for index := range listingCount {
			client.names = append(client.names, fmt.Sprintf("run-1/Data/Calls/%02d", index))
		}
		children := &slowChildLister{ChildLister: client}
		lister := &sortedLister{client: client, orderProbe: &orderProbe{Client: client, children: children}}
		listKey := func(ctx context.Context, i int) error {
			request := ListRequest{StartAfter: client.names[i], LastName: client.names[i]}
			return lister.streamObjects(request)(ctx, func(store.Object) error { return nil })
		}
		require.NoError(t, pipeline.VisitIndexes(t.Context(), listingCount, listingCount, listKey))
		require.EqualValues(t, listingCount+commonStemCount, children.requestCount.Load())
	})
}
