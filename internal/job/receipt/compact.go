package receipt

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/wire"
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

// mergedRunPattern captures the start times of the newest and the oldest input of a merged run.
var mergedRunPattern = regexp.MustCompile(`^` + receiptDirectory + `/(\d{19})-\d{6}-` + mergedLabel + `\.(\d{19})\.`)

// PlanCompaction returns a merge of the newest runs that precede those of jobID, or nil unless at least maxRunCount are
// worth merging. It takes an older run only if the newer ones together are as large, so a receipt is rewritten a
// logarithmic number of times. It always repeats an interrupted merge, because a delayed request may still delete one of
// its inputs, which a completion marker must therefore not list.
//
// The output sorts directly after the newest input and holds only winning receipts, so any subset of its files
// leaves the table's content unchanged.
func (t *Table) PlanCompaction(ctx context.Context, jobID string, sliceKeyCount int64) (*wire.CompactionPlan, error) {
	end := slices.IndexFunc(t.runs, func(r run) bool { return r.parseJobID() == jobID })
	if end < 0 {
		end = len(t.runs)
	}
	start := findFirstMergedRun(t.runs[:end])
	if start == end {
		return nil, nil
	}
	plan, err := t.planMerge(ctx, t.runs[start:end], nil, sliceKeyCount)
	if err != nil {
		return nil, err
	}
	startUnixNanos, _, err := t.runs[end-1].parseName()
	if expiry := time.Now().Add(-tombstoneLifetime).UnixNano(); start == 0 && startUnixNanos <= expiry {
		plan.ExpiryUnixNanos = expiry
	}
	return plan, err
}

// findFirstMergedRun returns the index from which PlanCompaction merges runs, or len(runs).
func findFirstMergedRun(runs []run) int {
	first := findFirstCandidate(runs)
	start := first + findFirstInput(runs[first:])
	runCount := len(runs) - first + min(first, 1) // The runs before first count as one.
	if runCount < maxRunCount {
		start = len(runs)
	}
	return min(start, findLeftoverInput(runs))
}

// planMerge returns the plan for inputs, between which t has only runs of excludedJobIDs.
func (t *Table) planMerge(ctx context.Context, inputs []run, excludedJobIDs []string, sliceKeyCount int64,
) (*wire.CompactionPlan, error) {
	jobIDs := map[string]bool{}
	for _, input := range inputs {
		jobIDs[input.parseJobID()] = true
	}
	streamed := pipeline.StreamSlice(slices.Sorted(maps.Keys(jobIDs)))
	if err := pipeline.RunEach(ctx, streamed, compactWriteConcurrency, t.ensureDelivery); err != nil {
		return nil, err
	}
	oldest, newest := inputs[0], inputs[len(inputs)-1]
	startUnixNanos, generation, err := newest.parseName()
	if err != nil {
		return nil, err
	}
	label := mergedLabel + "." + oldest.parseStart() + "." + rand.Text()
	return &wire.CompactionPlan{
		FirstDirectory: oldest.directory, LastDirectory: newest.directory, ExcludedJobIds: excludedJobIDs,
		OutputDirectory: formatRunDirectory(startUnixNanos, generation+1, label),
		Blocks:          t.replaceRuns(inputs).planBlocks(sliceKeyCount, recordfile.MaxRecords),
	}, nil
}

// isInput compares directories as prefixes, which is the order of the runs.
func (r run) isInput(plan *wire.CompactionPlan) bool {
	return r.directory+"/" >= plan.GetFirstDirectory()+"/" && r.directory+"/" <= plan.GetLastDirectory()+"/" &&
		!slices.Contains(plan.GetExcludedJobIds(), r.parseJobID())
}

// SelectInputs returns the runs that plan merges.
func (t *Table) SelectInputs(plan *wire.CompactionPlan) *Table {
	return t.replaceRuns(slices.DeleteFunc(slices.Clone(t.runs), func(r run) bool { return !r.isInput(plan) }))
}

// CompactSlice writes the output of plan for slice, and returns the number of its files. An input that
// disappears, as under a concurrent compaction, is ErrLost.
func (t *Table) CompactSlice(ctx context.Context, plan *wire.CompactionPlan, slice *scan.Slice) (int64, error) {
	isKept := func(r *Receipt) bool {
		return plan.GetExpiryUnixNanos() == 0 || !r.State.IsTombstone() || r.State == StateConsumed ||
			time.Unix(r.UnixSeconds, 0).After(time.Unix(0, plan.GetExpiryUnixNanos()))
	}
	inputs := t.SelectInputs(plan)
	inputs.handleLoss = func(_ string, cause error) error { return cause }
	var fileCount atomic.Int64
	err := inputs.visitBlocks(ctx, plan.GetBlocks(), slice, func(ctx context.Context, b *block) (int64, error) {
		var receiptCount atomic.Int64
		receipts := filterReceipts(b.table.mergeFiles(b.keys, prefetchFileCount), isKept)
		err := pipeline.RunEach(ctx, b.groupIntoFiles(receipts, plan.GetOutputDirectory()), compactWriteConcurrency,
			func(ctx context.Context, file fileContent) error {
				fileCount.Add(1)
				receiptCount.Add(int64(len(file.receipts)))
				return writeReceipts(ctx, t.destination, file.name, file.receipts)
			})
		return receiptCount.Load(), err
	})
	return fileCount.Load(), err
}

// FinishCompaction replaces the inputs of plan, whose slices have all ended, by its output. It deletes them, the
// newest last, only if that is complete.
func (t *Table) FinishCompaction(ctx context.Context, plan *wire.CompactionPlan) error {
	if plan.GetFailure() != "" {
		return errors.New(plan.GetFailure())
	}
	directory := plan.GetOutputDirectory()
	output, err := openFiles(ctx, t.destination, listNames(t.destination, directory, fileNamePattern.MatchString))
	if err != nil {
		return err
	}
	if count, expected := int64(countFiles(output.runs)), plan.GetBlocks().GetOutputFileCount(); count != expected {
		return fmt.Errorf("%w: %s has %d files, expected %d", ErrLost, directory, count, expected)
	} else if count > 0 {
		if err := output.readKeyRange(ctx, &output.runs[0]); err != nil {
			return err
		}
	}
	inputs := t.SelectInputs(plan).runs
	kept := slices.DeleteFunc(
		slices.Clone(t.runs),
		func(r run) bool { return r.isInput(plan) || r.directory == directory },
	)
	t.runs = slices.SortedFunc(slices.Values(append(kept, output.runs...)),
		func(a, b run) int { return strings.Compare(a.directory+"/", b.directory+"/") })
	deleteRun := func(ctx context.Context, input run) error {
		if err := t.destination.DeleteMetadata(ctx, input.directory); err != nil {
			return fmt.Errorf("delete compacted run %s: %w", input.directory, err)
		}
		return nil
	}
	unorderedCount := max(len(inputs)-1, 0)
	if plan.GetExpiryUnixNanos() != 0 { // The output lacks tombstones, so no input may outlast a newer one.
		unorderedCount = 0
	}
	err = pipeline.RunEach(ctx, pipeline.StreamSlice(inputs[:unorderedCount]), compactWriteConcurrency, deleteRun)
	for i := unorderedCount; i < len(inputs) && err == nil; i++ {
		err = deleteRun(ctx, inputs[i])
	}
	return err
}

// findLeftoverInput returns the index of the oldest remaining input of an interrupted merge, or len(runs). The input that
// a merge deletes last has the start time of its output.
func findLeftoverInput(runs []run) int {
	first := len(runs)
	for index := 1; index < len(runs); index++ {
		fields := mergedRunPattern.FindStringSubmatch(runs[index].directory)
		if fields != nil && strings.HasPrefix(runs[index-1].directory, receiptDirectory+"/"+fields[1]) {
			first = min(first, sort.Search(index-1,
				func(i int) bool { return runs[i].directory >= receiptDirectory+"/"+fields[2] }))
		}
	}
	return first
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
