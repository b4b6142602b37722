package source

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/dataplane/overlay"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
)

func (f *fixture) deliverEverywhere(delivery overlay.Delivery) {
	for index := range bitmask.IterateIndexes(delivery.Mask) {
		delivery.OnAcknowledge(index, f.commitChunk(delivery, index))
	}
}

func TestSegmentEndsWithOneCallPerUploadAndOneForItsReceipts(t *testing.T) {
	f := createFixture(t)
	f.deliver = f.deliverEverywhere
	content := strings.Repeat("x", 2*testChunkBytes)
	transfer := f.acceptSegment(
		0,
		f.objects.PutObject("a", content),
		f.objects.PutObject("b", "small"),
		f.objects.PutObject("c", content),
	)
	result, err := transfer.Run(t.Context(), t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 2*3, f.callCount.Load())
	for index, verified := range result.GetVerified() {
		require.EqualValues(t, 3, verified.GetObjects())
		require.Equal(t, []string{"a", "b", "c"}, f.listVerifiedKeys(index))
	}
}

func TestFailedCompletionGetsNoReceipt(t *testing.T) {
	f := createFixture(t)
	f.deliver = f.deliverEverywhere
	require.NoError(t, os.MkdirAll(filepath.Join(f.directories[1], "a", "conflict"), 0o700))
	content := strings.Repeat("x", 2*testChunkBytes)
	result, err := f.acceptSegment(0, f.objects.PutObject("a", content), f.objects.PutObject("b", content)).
		Run(t.Context(), t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, result.GetFailedObjects())
	require.Equal(t, []string{"a", "b"}, f.listVerifiedKeys(0))
	require.Equal(t, []string{"b"}, f.listVerifiedKeys(1))
}

func TestReceiptIsWithheldWhenDestinationsDisagreeOnAChecksum(t *testing.T) {
	f := createFixture(t)
	f.deliver = f.deliverEverywhere
	object := f.objects.PutObject("a", strings.Repeat("x", 2*testChunkBytes))
	for index, nextLetter := range []string{"y", "z"} {
		entry := manifest.Entry{
			Object: object, Role: manifest.RoleRange, Length: object.Size, Decisions: buildDecisions(1 << index),
		}
		_, err := f.acceptEntries(uint64(index), entry).Run(t.Context(), t.Context())
		require.NoError(t, err)
		f.objects.CorruptObject("a", strings.Repeat(nextLetter, 2*testChunkBytes))
	}
	f.deliver = func(overlay.Delivery) {}
	completion := manifest.Entry{Object: object, Role: manifest.RoleCompletion, Decisions: buildDecisions(3)}
	result, err := f.acceptEntries(2, completion).Run(t.Context(), t.Context())
	require.True(t, err != nil || result.GetFailedObjects() == 1)
	verifiedCount := 0
	for _, target := range f.stores {
		_, err := receipt.Verify(t.Context(), target, receipt.Scope{}, 4, func(result receipt.Result) error {
			if result.Status == receipt.StatusVerified {
				verifiedCount++
			}
			return nil
		})
		require.NoError(t, err)
	}
	require.Equal(t, 1, verifiedCount)
}
