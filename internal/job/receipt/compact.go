package receipt

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// maxRunCount is the number of earlier runs at which Compact merges them.
	maxRunCount             = 8
	compactWriteConcurrency = 8
	// maxChainCount bounds the overlapping runs of one file each, such as those of a sentinel at the root.
	maxChainCount = 128
	// maxOptionalFileCount bounds the input of a merge that overlapping runs do not require.
	maxOptionalFileCount = 32
	mergedLabel          = "merged"
	// tombstoneLifetime outlasts a delayed request, which can create a file of an older run again after its deletion.
	tombstoneLifetime = time.Hour
)

// Compact merges the newest runs that precede those of jobID, if at least maxRunCount are worth merging. It takes
// an older run only if the newer ones together are as large, so a receipt is rewritten a
// logarithmic number of times.
//
// The output sorts directly after the newest input and holds only winning receipts, so any subset of its files
// leaves the table's content unchanged. The inputs are deleted, oldest first, only after the output is complete.
// An input that disappears, as under a concurrent compaction, ends the call with ErrLost before any deletion.
func (t *Table) Compact(ctx context.Context, jobID string) error {
	end := slices.IndexFunc(t.runs, func(r run) bool { return r.parseJobID() == jobID })
	if end < 0 {
		end = len(t.runs)
	}
	first := findFirstCandidate(t.runs[:end])
	start := first + findFirstInput(t.runs[first:end])
	runCount := end - first + min(first, 1) // The runs before first count as one.
	if runCount < maxRunCount || start == end {
		return nil
	}
	output, err := t.writeMergedRun(ctx, start, end)
	if err != nil {
		return fmt.Errorf("compact receipts: %w", err)
	}
	inputs := t.runs[start:end]
	t.runs = slices.Concat(t.runs[:start], output.runs, t.runs[end:])
	for _, input := range inputs {
		if err := t.destination.DeleteMetadata(ctx, input.directory); err != nil {
			return fmt.Errorf("delete compacted run %s: %w", input.directory, err)
		}
	}
	return nil
}

// findFirstCandidate returns the index from which runs are worth merging. Runs with disjoint keys, such as those of
// weekly directories, are read like one, so only a few small ones are.
func findFirstCandidate(runs []run) int {
	large := slices.DeleteFunc(slices.Clone(runs), func(r run) bool { return len(r.files) == 1 })
	if len(chainRuns(large)) >= maxRunCount || len(chainRuns(runs)) >= maxChainCount || len(runs) >= maxIndexedRunCount {
		return 0
	}
	first := len(runs)
	for first > 0 && countFiles(runs[first-1:]) <= maxOptionalFileCount {
		first--
	}
	return first
}

// findFirstInput returns the index of the oldest run that has no more files than all newer ones, or len(runs).
func findFirstInput(runs []run) int {
	start := len(runs)
	newerFileCount := 0
	for index, run := range slices.Backward(runs) {
		if len(run.files) <= newerFileCount {
			start = index
		}
		newerFileCount += len(run.files)
	}
	return start
}

func (t *Table) writeMergedRun(ctx context.Context, start, end int) (*Table, error) {
	inputs := Table{
		destination: t.destination, runs: t.runs[start:end], handleLoss: func(_ string, cause error) error { return cause },
	}
	for _, input := range inputs.runs {
		if err := t.ensureDelivery(ctx, input.parseJobID()); err != nil {
			return nil, err
		}
	}
	startUnixNanos, generation, err := t.runs[end-1].parseName()
	if err != nil {
		return nil, err
	}
	isRecent := func(r *Receipt) bool {
		return min(time.Since(time.Unix(0, startUnixNanos)), time.Since(time.Unix(r.UnixSeconds, 0))) < tombstoneLifetime
	}
	receipts := filterReceipts(inputs.mergeRange(store.KeyRange{}, prefetchFileCount), func(r *Receipt) bool {
		return start > 0 || !r.State.IsTombstone() || r.State == StateConsumed || isRecent(r)
	})
	directory := formatRunDirectory(startUnixNanos, generation+1, mergedLabel+"."+rand.Text())
	err = pipeline.RunEach(ctx, groupIntoFiles(receipts, directory), compactWriteConcurrency,
		func(ctx context.Context, file fileContent) error {
			return writeReceipts(ctx, t.destination, file.name, file.receipts)
		})
	if err != nil {
		return nil, err
	}
	output, err := openFiles(ctx, t.destination, listNames(t.destination, directory, fileNamePattern.MatchString))
	if err != nil || len(output.runs) == 0 {
		return output, err
	}
	return output, output.readKeyRange(ctx, &output.runs[0])
}

func filterReceipts(input pipeline.Stream[locatedReceipt], isKept func(*Receipt) bool) pipeline.Stream[locatedReceipt] {
	return func(ctx context.Context, emit func(locatedReceipt) error) error {
		return input(ctx, func(located locatedReceipt) error {
			if !isKept(located.Receipt) {
				return nil
			}
			return emit(located)
		})
	}
}

func groupIntoFiles(receipts pipeline.Stream[locatedReceipt], runDirectory string) pipeline.Stream[fileContent] {
	return func(ctx context.Context, emit func(fileContent) error) error {
		var fileCount uint64
		batches := pipeline.Batch(receipts, recordfile.MaxRecords, recordfile.TargetTextBytes, locatedReceipt.countTextBytes)
		return batches(ctx, func(batch []locatedReceipt) error {
			file := fileContent{formatFileName(runDirectory, fileCount), make([]Receipt, len(batch))}
			for i := range batch {
				file.receipts[i] = *batch[i].Receipt
			}
			fileCount++
			return emit(file)
		})
	}
}
