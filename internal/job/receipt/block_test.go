package receipt

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/job/scan/scantest"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// writeRandomRuns writes one run for each of ids, and returns the newest receipt of each key.
func writeRandomRuns(t *rapid.T, destination *fakestore.Store, ids []FileID) map[string]Receipt {
	newest := map[string]Receipt{}
	for ordinal, id := range ids {
		numbers := rapid.SliceOfNDistinct(rapid.IntRange(0, 60), 4, 24, rapid.ID).Draw(t, "keys")
		slices.Sort(numbers)
		for file := range slices.Chunk(append(numbers, 99), rapid.IntRange(1, 4).Draw(t, "file size")) {
			var receipts []Receipt
			for _, number := range file {
				stored := Receipt{Key: fmt.Sprintf("%02d", number), JobID: id.JobID, UnixSeconds: int64(ordinal)}
				stored.Size = units.Bytes(id.Pass.Number)
				receipts, newest[stored.Key] = append(receipts, stored), stored
			}
			require.NoError(t, WriteFile(t.Context(), destination, id, receipts))
			if id.SegmentIndex++; rapid.IntRange(0, 9).Draw(t, "empty file") == 0 {
				require.NoError(t, WriteFile(t.Context(), destination, id, nil))
				id.SegmentIndex++
			}
		}
	}
	return newest
}

// runBlockStep calls write for slices of a few keys, some of them twice, and sets plan.OutputFileCount.
func runBlockStep(t *rapid.T, space scan.Space, plan *wire.BlockPlan, write func(*scan.Slice) (int64, error)) {
	plan.BlockFileCount = rapid.Int64Range(1, 3).Draw(t, "block size")
	step := &scan.Step{
		Open: func(context.Context) (scan.Space, error) { return space, nil },
		Scan: func(_ context.Context, slice *scan.Slice) error {
			fileCount, err := write(slice)
			slice.Found.Finish = &wire.FinishState{Record: &wire.BlockPlan{OutputFileCount: fileCount}}
			return err
		},
	}
	require.NoError(t, scantest.RunScan(rapid.Int64Range(1, 9).Draw(t, "slice size"), true,
		func(message *wire.ScanTask) (*wire.ScanProgress, error) {
			task := scan.NewTask(message)
			return task.Run(t.Context(), []*scan.Step{step, {Run: func(context.Context) error {
				plan.OutputFileCount = task.State.GetFinish().GetRecord().GetOutputFileCount()
				return nil
			}}})
		}))
}

// requireOneRun requires that the files of table hold expected in key order, without any other receipt.
func requireOneRun(t *rapid.T, table *Table, expected map[string]Receipt) {
	require.Len(t, table.runs, 1)
	var actual []Receipt
	for _, file := range table.runs[0].files {
		receipts, err := table.loadFile(t.Context(), file)
		require.NoError(t, err)
		actual = append(actual, receipts...)
	}
	require.Equal(t, slices.SortedFunc(maps.Values(expected), compareKeys), actual)
}

func TestSlicesOfARecordHoldEachKeyOnceWhateverTheirBounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ctx := t.Context()
		destination := fakestore.New()
		expected := map[string]Receipt{}
		// Each pass finds the record of the one before it.
		for pass := range uint32(3) {
			id := FileID{JobID: recordJobID, Pass: &wire.Pass{Number: pass + 1, StartUnixNanos: int64(pass)}}
			maps.Copy(expected, writeRandomRuns(t, destination, []FileID{id}))
			table, err := OpenTable(ctx, destination)
			require.NoError(t, err)
			writer := table.NewRecordWriter(recordJobID)
			plan := writer.PlanBlocks(0, 0)
			runBlockStep(t, writer.Table, plan, func(slice *scan.Slice) (int64, error) {
				storedNames, err := ListRecord(ctx, destination, recordJobID)
				require.NoError(t, err)
				return writer.WriteSlice(ctx, plan, storedNames, slice)
			})
			delivery := &Delivery{Origin: Origin{JobID: recordJobID}}
			require.NoError(t, writer.WriteSummary(ctx, plan, delivery))
			require.NoError(t, checkDelivery(ctx, destination, recordJobID, delivery.Digest))
			record, err := OpenDelivery(ctx, destination, delivery)
			require.NoError(t, err)
			requireOneRun(t, record, expected)
		}
	})
}

func TestSlicesOfACompactionHoldEachKeyOnceWhateverTheirBounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ctx := t.Context()
		destination := fakestore.New()
		ids := []FileID{newFileID(1, 0), newFileID(2, 0), newFileID(3, 0)}
		expected := writeRandomRuns(t, destination, ids)
		table, err := OpenTable(ctx, destination)
		require.NoError(t, err)
		plan := &wire.CompactionPlan{
			Blocks: table.planBlocks(0, 0), FirstDirectory: table.runs[0].directory, LastDirectory: table.runs[2].directory,
			OutputDirectory: formatRunDirectory(3, 1, mergedLabel+".A"),
		}
		runBlockStep(t, table, plan.Blocks,
			func(slice *scan.Slice) (int64, error) { return table.CompactSlice(ctx, plan, slice) })
		require.NoError(t, table.FinishCompaction(ctx, plan))
		table, err = OpenTable(ctx, destination)
		require.NoError(t, err)
		requireOneRun(t, table, expected)
	})
}

func TestCompactionKeepsItsInputsUnlessAllGatewaysSawThemAndTheOutputIsComplete(t *testing.T) {
	ctx := t.Context()
	destination := newCompactableStore(t)
	table, err := OpenTable(ctx, destination)
	require.NoError(t, err)
	plan, err := table.PlanCompaction(ctx, "next", 0)
	require.NoError(t, err)
	plan.Blocks.OutputFileCount, err = table.CompactSlice(ctx, plan, scan.NewWholeSlice())
	require.NoError(t, err)
	require.NoError(t, destination.DeleteMetadata(ctx, formatFileName(plan.OutputDirectory, 1)))
	require.ErrorIs(t, table.FinishCompaction(ctx, plan), ErrLost)

	writeKeys(t, destination, newFileID(1, 1), "unplanned")
	table, err = OpenTable(ctx, destination)
	require.NoError(t, err)
	require.Len(t, table.runs, maxRunCount+1)
	_, err = table.CompactSlice(ctx, plan, scan.NewWholeSlice())
	require.ErrorIs(t, err, ErrLost)
}
