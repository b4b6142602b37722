package receipt

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const recordJobID = "job"

// A recordFixture writes the receipts of one job, and tracks the newest one of each key.
type recordFixture struct {
	t           *testing.T
	destination store.Metadata
	expected    map[string]Receipt
	writeCount  byte
}

func (f *recordFixture) writeSegment(pass uint32, segmentIndex uint64, keyPrefix string, receiptCount int) {
	f.writeCount++
	receipts := make([]Receipt, receiptCount)
	for i := range receipts {
		key := fmt.Sprintf("%s%04d", keyPrefix, i)
		receipts[i] = Receipt{Key: key, JobID: recordJobID, Checksum: checksum.Digest{f.writeCount}}
		f.expected[key] = receipts[i]
	}
	id := FileID{
		JobID: recordJobID, Pass: &wire.Pass{Number: pass, StartUnixNanos: int64(pass)}, SegmentIndex: segmentIndex,
	}
	require.NoError(f.t, WriteFile(f.t.Context(), f.destination, id, receipts))
}

func (f *recordFixture) listRecord(substring string) []string {
	names, err := collectNames(f.t.Context(), f.destination, recordJobID, func(name string) bool {
		return strings.Contains(name, substring)
	})
	require.NoError(f.t, err)
	return names
}

func (f *recordFixture) requireReceipts(table *Table, err error) {
	require.NoError(f.t, err)
	actual := map[string]Receipt{}
	for receipt, err := range table.Iterate(f.t.Context(), "", "") {
		require.NoError(f.t, err)
		actual[receipt.Key] = receipt
	}
	require.True(f.t, maps.Equal(f.expected, actual), "the table differs from the newest receipts")
}

func (f *recordFixture) requireChecksumLists() {
	var expected, actual []string
	for key, receipt := range f.expected {
		expected = append(expected, hex.EncodeToString(receipt.Checksum[:])+"  "+key+"\n")
	}
	for _, name := range f.listRecord(checksumListSuffix) {
		list, err := f.destination.ReadMetadata(f.t.Context(), name)
		require.NoError(f.t, err)
		actual = slices.AppendSeq(actual, strings.Lines(string(list)))
	}
	slices.Sort(expected)
	slices.Sort(actual)
	require.Equal(f.t, expected, actual)
}

func TestDeliveryRecordHoldsTheNewestReceiptOfEachKeyOnce(t *testing.T) {
	for name, test := range map[string]struct {
		applyChange       func(*recordFixture)
		expectedCopyCount int
	}{
		"one pass":      {func(*recordFixture) {}, 2},
		"repeated task": {func(f *recordFixture) { f.writeSegment(1, 0, "a", minCopiedReceiptCount) }, 2},
		"repeated task with fewer receipts": {func(f *recordFixture) {
			maps.DeleteFunc(f.expected, func(key string, _ Receipt) bool { return key < "b" })
			f.writeSegment(1, 0, "a", 1)
		}, 1},
		"lost checksum list": {func(f *recordFixture) {
			require.NoError(f.t, f.destination.DeleteMetadata(f.t.Context(), f.listRecord(checksumListSuffix)[0]))
		}, 1},
		"second pass": {func(f *recordFixture) {
			f.writeSegment(2, 0, "a", 1)
			f.writeSegment(2, 1, "b", minCopiedReceiptCount)
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := t.Context()
			f := &recordFixture{t: t, destination: fakestore.New(), expected: map[string]Receipt{}}
			f.writeSegment(1, 0, "a", minCopiedReceiptCount)
			f.writeSegment(1, 1, "b", 3)
			f.writeSegment(1, 2, "c", minCopiedReceiptCount)
			test.applyChange(f)
			f.requireReceipts(OpenJobReceipts(ctx, f.destination, recordJobID))

			table, err := OpenTable(ctx, f.destination)
			require.NoError(t, err)
			delivery := &Delivery{Origin: Origin{JobID: recordJobID}}
			require.NoError(t, table.WriteDelivery(ctx, delivery))
			require.Len(t, f.listRecord(segmentCopyDirectory), 2*test.expectedCopyCount)
			f.requireChecksumLists()
			f.requireReceipts(table, nil)
			f.requireReceipts(OpenDelivery(ctx, f.destination, delivery))
			require.NoError(t, f.destination.DeleteMetadata(ctx, receiptDirectory))
			f.requireReceipts(OpenJobReceipts(ctx, f.destination, recordJobID))
			f.requireReceipts(OpenHistory(ctx, f.destination))

			require.NoError(t, checkDelivery(ctx, f.destination, recordJobID, delivery.Digest))
			require.NoError(t, f.destination.DeleteMetadata(ctx, f.listRecord("")[0]))
			require.ErrorIs(t, checkDelivery(ctx, f.destination, recordJobID, delivery.Digest), ErrLost)
		})
	}
}

func checkDelivery(ctx context.Context, destination store.Metadata, jobID, expectedDigest string) error {
	names, err := listRecordedFiles(ctx, destination, jobID)
	return cmp.Or(err, checkRecordFiles(ctx, destination, names, scan.NewWholeSlice()),
		checkRecordDigest(ctx, destination, names, expectedDigest))
}
