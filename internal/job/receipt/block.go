package receipt

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	// maxBlockReceiptCount makes the search for the bounds of a block a small part of its time.
	maxBlockReceiptCount = 1 << 19
	// minReceiptsPerFile take as long as the read of a file.
	minReceiptsPerFile = 512
	// maxOutputsPerInput allows for an input file with more text than recordfile.TargetTextBytes.
	maxOutputsPerInput = 32
)

// A block is the unit in which runs are merged into another. Its keys and the names of its output depend only on those
// runs, so a task that is repeated with other bounds writes the same files again, and the output's keys ascend.
type block struct {
	keys store.KeyRange
	// table has the files that may have a key in keys.
	table *Table
	// ownedFiles has, for each run of table, the leading files that end in this block.
	ownedFiles [][]*tableFile
	// The output files have the indexes in [firstIndex, endIndex).
	firstIndex, endIndex uint64
}

// planBlocks returns a plan for the runs of t, whose files have about receiptsPerFile receipts. Its blocks fit in slices of
// sliceKeyCount keys, unless that is zero.
func (t *Table) planBlocks(sliceKeyCount, receiptsPerFile int64) *wire.BlockPlan {
	receiptsPerFile = min(max(receiptsPerFile, minReceiptsPerFile), recordfile.MaxRecords)
	return &wire.BlockPlan{
		InputFileCount: int64(countFiles(t.runs)),
		BlockFileCount: 1 + min(cmp.Or(sliceKeyCount, maxBlockReceiptCount), maxBlockReceiptCount)/receiptsPerFile,
	}
}

// A blockBound is a position in the keys of a table.
type blockBound struct {
	// fileCounts has, for each run, the number of files that end at or before the position.
	fileCounts []int
	// previousKey is the last key of the last block that does so, and nextKey that of the next. Each may be empty.
	previousKey, nextKey string
	// ordinal rises with each block that ends.
	ordinal int
}

// locateBound returns the position after key. An empty key is the start.
func (t *Table) locateBound(ctx context.Context, key string, blockFileCount int) (blockBound, error) {
	bounds := make([]blockBound, len(t.runs))
	err := pipeline.VisitIndexes(ctx, len(t.runs), checkConcurrency, func(ctx context.Context, i int) (err error) {
		bounds[i], err = t.locateRunBound(ctx, &t.runs[i], key, blockFileCount)
		return err
	})
	var total blockBound
	for _, bound := range bounds {
		total.fileCounts = append(total.fileCounts, bound.fileCounts...)
		total.ordinal += bound.ordinal
		total.previousKey = max(total.previousKey, bound.previousKey)
		if total.nextKey == "" || bound.nextKey != "" && bound.nextKey < total.nextKey {
			total.nextKey = bound.nextKey
		}
	}
	return total, err
}

func (t *Table) locateRunBound(ctx context.Context, r *run, key string, blockFileCount int) (b blockBound, err error) {
	later := r.files
	if r.keys.isKnown() && r.keys.Last <= key {
		later = nil
	} else if key != "" && key >= r.keys.First {
		later, err = t.skipFiles(ctx, r.files, key+"\x00")
	}
	b.fileCounts = []int{len(r.files) - len(later)}
	b.ordinal = min(b.fileCounts[0], len(r.files)-1) / blockFileCount
	if err == nil {
		b.previousKey, err = t.findLastKey(ctx, r.files[:b.ordinal*blockFileCount])
	}
	// The leading files of a run may have no receipt.
	for end := (b.ordinal + 1) * blockFileCount; end < len(r.files) && b.nextKey == "" && err == nil; end += blockFileCount {
		b.nextKey, err = t.findLastKey(ctx, r.files[:end])
	}
	return b, err
}

// visitBlocks calls visit for each block that ends in slice. visit returns about how many receipts it has processed.
func (t *Table) visitBlocks(ctx context.Context, plan *wire.BlockPlan, slice *scan.Slice,
	visit func(context.Context, *block) (receiptCount int64, _ error),
) error {
	if count := int64(countFiles(t.runs)); count != plan.GetInputFileCount() {
		return fmt.Errorf("%w: the runs to merge have %d files, expected %d", ErrLost, count, plan.GetInputFileCount())
	}
	blockFileCount := int(plan.GetBlockFileCount())
	// A block reads at most blockFileCount+1 files of each run.
	indexesPerBlock := uint64(maxOutputsPerInput * (blockFileCount + 1) * len(t.runs))
	start, err := t.locateBound(ctx, slice.Keys.StartAfter, blockFileCount)
	if err == nil && start.previousKey != slice.Keys.StartAfter {
		start, err = t.locateBound(ctx, start.previousKey, blockFileCount)
	}
	for err == nil && (slice.Keys.LastKey == "" || slice.Keys.Contains(start.nextKey)) {
		b := &block{
			keys:       store.KeyRange{StartAfter: start.previousKey, LastKey: start.nextKey},
			firstIndex: uint64(start.ordinal) * indexesPerBlock, endIndex: math.MaxUint64,
		}
		var end blockBound
		if b.keys.LastKey != "" {
			if end, err = t.locateBound(ctx, b.keys.LastKey, blockFileCount); err != nil {
				return err
			}
			b.endIndex = uint64(end.ordinal) * indexesPerBlock
		}
		b.table, b.ownedFiles = t.selectBlockFiles(start.fileCounts, end.fileCounts)
		var receiptCount int64
		if receiptCount, err = visit(ctx, b); slice.EndsAfter(b.keys.LastKey, receiptCount) || b.keys.LastKey == "" {
			break
		}
		start = end
	}
	return err
}

// selectBlockFiles returns the fields of a block between two bounds. endCounts is nil for the last block.
func (t *Table) selectBlockFiles(startCounts, endCounts []int) (_ *Table, ownedFiles [][]*tableFile) {
	selected := &Table{destination: t.destination, handleLoss: t.handleLoss}
	for i, r := range t.runs {
		end := len(r.files)
		if endCounts != nil {
			end = endCounts[i]
		}
		if startCounts[i] < len(r.files) {
			ownedFiles = append(ownedFiles, r.files[startCounts[i]:end])
			r.files = slices.Clone(r.files[startCounts[i]:min(end+1, len(r.files))])
			selected.runs = append(selected.runs, r)
		}
	}
	return selected, ownedFiles
}

// groupIntoFiles names the output of the block, below directory.
func (b *block) groupIntoFiles(
	receipts pipeline.Stream[locatedReceipt],
	directory string,
) pipeline.Stream[fileContent] {
	return func(ctx context.Context, emit func(fileContent) error) error {
		index := b.firstIndex
		batches := pipeline.Batch(receipts, recordfile.MaxRecords, recordfile.TargetTextBytes, locatedReceipt.countTextBytes)
		return batches(ctx, func(batch []locatedReceipt) error {
			if index == b.endIndex {
				return fmt.Errorf("the keys after %q need more than %d files", b.keys.StartAfter, b.endIndex-b.firstIndex)
			}
			file := fileContent{formatFileName(directory, index), make([]Receipt, len(batch))}
			for i := range batch {
				file.receipts[i] = *batch[i].Receipt
			}
			index++
			return emit(file)
		})
	}
}
