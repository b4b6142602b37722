package compare

import (
	"context"
	"iter"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/bucket"
)

// An archivedSource lists each object in the offline storage class.
type archivedSource struct{ store.Store }

func (s archivedSource) List(ctx context.Context, keys store.KeyRange) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		for object, err := range s.Store.List(ctx, keys) {
			if object.Class = store.ClassOffline; !yield(object, err) {
				return
			}
		}
	}
}

func TestArchivedObjectWhoseChecksumIsNeededIsDeferred(t *testing.T) {
	f := newFixture(t)
	f.source.PutObject("listed", "x")
	f.source.PutObject("unchanged", "x")
	f.runJob()
	f.source.PutObject("without receipt", "x")
	f.destinations[0].PutObject("without receipt", "x")
	f.config.Source = archivedSource{f.source}
	f.source.Intercept = failOperation("ReadRange", "", &store.ObjectError{Err: bucket.ErrArchived})
	list, err := keylist.ParseChecksumList(t.Context(), strings.NewReader(strings.Repeat("0", 32)+"  listed\n"))
	require.NoError(t, err)
	defer list.Close()
	require.NoError(t, list.UploadPieces(t.Context(), func(ctx context.Context, piece *hopcopyv1.ListPiece) error {
		return keylist.WritePiece(ctx, f.config.Work, piece)
	}))
	require.NoError(t, f.config.ApplySelection(&hopcopyv1.JobSpec{
		Selection: &hopcopyv1.Selection{SkipArchived: true, ChecksumList: list.Reference},
	}))

	deferMasks := map[string]uint32{}
	for _, entry := range f.listJob() {
		require.Zero(t, entry.GetMask(decision.Fail), entry.Key)
		deferMasks[entry.Key] = entry.GetMask(decision.Defer)
	}
	require.Equal(t, map[string]uint32{"listed": 3, "unchanged": 0, "without receipt": 3}, deferMasks)
}

func TestArchivedObjectFailsOnlyWhereItIsMissing(t *testing.T) {
	f := newFixture(t)
	f.source.PutObject("delivered", "x")
	f.runJob()
	f.source.PutObject("new", "x")
	f.destinations[0].DeleteObject("delivered")
	f.config.Source = archivedSource{f.source}

	entries := f.listJob()
	require.Equal(t, []string{"delivered", "new"}, getKeys(entries))
	require.Contains(t, entries[0].DescribeFailures(nil, 0b01), "archived")
	require.EqualValues(t, 0b01, entries[0].GetMask(decision.Fail))
	require.EqualValues(t, 0b10, entries[0].GetMask(decision.Keep))
	require.EqualValues(t, 0b11, entries[1].GetMask(decision.Fail))
	require.Contains(t, entries[1].DescribeFailures(nil, 0b11), "archived")
}

func TestArchivedObjectFailsOnlyWhereItsCopyMustBeCompared(t *testing.T) {
	f := newFixture(t)
	f.source.PutObject("delivered", "x")
	f.runJob()
	f.destinations[0].PutObject("delivered", "y")
	f.source.Intercept = failOperation("ReadRange", "", &store.ObjectError{Key: "delivered", Err: bucket.ErrArchived})
	f.config.Source = archivedSource{f.source}

	entries := f.listJob()
	require.Equal(t, []string{"delivered"}, getKeys(entries))
	require.EqualValues(t, 0b01, entries[0].GetMask(decision.Fail))
	require.EqualValues(t, 0b10, entries[0].GetMask(decision.Keep))
	require.Contains(t, entries[0].DescribeFailures(nil, 0b01), "archived")
}
