package receipt

import (
	"cmp"
	"container/heap"
	"context"
	"iter"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
)

// All runs of a merge together read ahead prefetchFileCount full files, or smallFileFactor times as many small ones.
const (
	prefetchFileCount = 8
	smallFileFactor   = 8
)

// Iterate yields, in key order, the newest receipt of each key in (startAfter, lastKey], tombstones included.
// An empty lastKey is no bound. It treats a corrupt file as absent. Its memory holds a few files per run.
func (t *Table) Iterate(ctx context.Context, startAfter, lastKey string) iter.Seq2[Receipt, error] {
	return pipeline.Stream[Receipt](func(ctx context.Context, emit func(Receipt) error) error {
		return t.visitRange(ctx, startAfter, lastKey, func(located locatedReceipt) error { return emit(*located.Receipt) })
	}).Iterate(ctx)
}

func (t *Table) visitRange(ctx context.Context, startAfter, lastKey string, visit func(locatedReceipt) error) error {
	bounded, err := t.dropFilesAfter(ctx, lastKey)
	if err != nil {
		return err
	}
	return bounded.mergeRuns(startAfter)(ctx, func(located locatedReceipt) error {
		if lastKey != "" && located.Key > lastKey {
			return nil
		}
		return visit(located)
	})
}

// dropFilesAfter returns a table without the files that follow the one with lastKey, so that none of them is
// prefetched.
func (t *Table) dropFilesAfter(ctx context.Context, lastKey string) (*Table, error) {
	bounded := &Table{destination: t.destination, handleLoss: t.handleLoss}
	for _, r := range t.runs {
		switch {
		case lastKey == "" || r.keys.isKnown() && r.keys.Last <= lastKey:
		case r.keys.First > lastKey:
			continue
		default:
			later, err := t.skipFiles(ctx, r.files, lastKey)
			if err != nil {
				return nil, err
			}
			r.files = r.files[:min(len(r.files)-len(later)+1, len(r.files))]
		}
		bounded.runs = append(bounded.runs, r)
	}
	return bounded, nil
}

// locatedReceipt is a receipt with the name of its file.
type locatedReceipt struct {
	*Receipt
	fileName string
}

// fileContent holds the receipts of a file.
type fileContent struct {
	name     string
	receipts []Receipt
}

// runFile is a file that a merge has read.
type runFile struct {
	fileReference
	receipts []Receipt
}

// runCursor is the position of a merge in one chain of runs. Its runFile holds the unread receipts of the current file.
type runCursor struct {
	runFile
	nextFile func() (runFile, error, bool)
}

// skipThrough advances to the first receipt whose key follows key. At the end of the chain, receipts is empty.
func (c *runCursor) skipThrough(key string) error {
	for {
		for len(c.receipts) > 0 {
			if c.receipts[0].Key > key {
				return nil
			}
			c.receipts = c.receipts[1:]
		}
		file, err, hasNext := c.nextFile()
		if err != nil || !hasNext {
			return err
		}
		c.runFile = file
	}
}

func (t *Table) mergeRuns(startAfter string) pipeline.Stream[locatedReceipt] {
	return t.mergeWithPrefetch(startAfter, prefetchFileCount)
}

// chainRuns divides the indexes of runs into the fewest chains in each of which the keys ascend.
func chainRuns(runs []run) (chains [][]int) {
	indexes := make([]int, len(runs))
	for i := range indexes {
		indexes[i] = i
	}
	slices.SortFunc(indexes, func(a, b int) int { return strings.Compare(runs[a].keys.First, runs[b].keys.First) })
	for _, index := range indexes {
		chainIndex := slices.IndexFunc(chains, func(chain []int) bool {
			return !runs[chain[len(chain)-1]].keys.mayOverlap(runs[index].keys)
		})
		if chainIndex < 0 {
			chains = append(chains, []int{index})
		} else {
			chains[chainIndex] = append(chains[chainIndex], index)
		}
	}
	return chains
}

// streamChain streams the files of a chain of runs, from the one with the first key after startAfter.
// It reads ahead its share of prefetchCount, by its size.
func (t *Table) streamChain(runs []run, chain []int, startAfter string, prefetchCount int) pipeline.Stream[runFile] {
	fileCount := 0
	for _, runIndex := range chain {
		fileCount += len(runs[runIndex].files)
	}
	references := func(ctx context.Context, emit func(fileReference) error) (err error) {
		for _, runIndex := range chain {
			files := runs[runIndex].files
			if startAfter > runs[runIndex].keys.First && err == nil {
				files, err = t.skipFiles(ctx, files, startAfter)
			}
			for i := 0; i < len(files) && err == nil; i++ {
				err = emit(fileReference{tableFile: files[i], runIndex: runIndex})
			}
		}
		return err
	}
	return t.prefetchFiles(references, max(1, prefetchCount*fileCount/countFiles(runs)))
}

type fileReference struct {
	*tableFile
	runIndex int
	// weight is the expected number of receipts.
	weight int64
}

// prefetchFiles reads ahead fullFileCount files, or as many receipts in more files while all have been small.
func (t *Table) prefetchFiles(references pipeline.Stream[fileReference], fullFileCount int) pipeline.Stream[runFile] {
	return func(ctx context.Context, emit func(runFile) error) error {
		capacity := semaphore.NewWeighted(int64(fullFileCount+1) * recordfile.MaxRecords)
		var maxCount atomic.Int64
		admitted := func(ctx context.Context, emit func(fileReference) error) error {
			return references(ctx, func(file fileReference) error {
				file.weight = cmp.Or(maxCount.Load(), recordfile.MaxRecords)
				if err := capacity.Acquire(ctx, file.weight); err != nil {
					return err
				}
				return emit(file)
			})
		}
		load := func(ctx context.Context, file fileReference) (runFile, error) {
			receipts, err := t.loadFile(ctx, file.tableFile)
			return runFile{file, receipts}, err
		}
		return pipeline.Map(admitted, smallFileFactor*fullFileCount, load)(ctx, func(file runFile) error {
			maxCount.Store(max(maxCount.Load(), int64(len(file.receipts)), recordfile.MaxRecords/smallFileFactor))
			defer capacity.Release(file.weight)
			return emit(file)
		})
	}
}

func (t *Table) mergeWithPrefetch(startAfter string, prefetchCount int) pipeline.Stream[locatedReceipt] {
	runs := slices.DeleteFunc(slices.Clone(t.runs), func(r run) bool {
		return r.keys.isKnown() && r.keys.Last <= startAfter
	})
	return func(ctx context.Context, emit func(locatedReceipt) error) error {
		var cursors cursorHeap
		for _, chain := range chainRuns(runs) {
			nextFile, stop := iter.Pull2(t.streamChain(runs, chain, startAfter, prefetchCount).Iterate(ctx))
			defer stop()
			cursors = append(cursors, &runCursor{nextFile: nextFile})
		}
		err := pipeline.VisitIndexes(ctx, len(cursors), checkConcurrency, func(_ context.Context, i int) error {
			return cursors[i].skipThrough(startAfter)
		})
		if err != nil {
			return err
		}
		cursors = slices.DeleteFunc(cursors, func(cursor *runCursor) bool { return len(cursor.receipts) == 0 })
		heap.Init(&cursors)
		return cursors.emitNewest(emit)
	}
}

// cursorHeap orders cursors by their current key, and for equal keys from the newest run to the oldest.
type cursorHeap []*runCursor

// emitNewest drains the heap and emits the first receipt of each key.
func (h *cursorHeap) emitNewest(emit func(locatedReceipt) error) error {
	lastKey := ""
	for len(*h) > 0 {
		cursor := (*h)[0]
		if receipt := &cursor.receipts[0]; receipt.Key != lastKey {
			lastKey = receipt.Key
			if err := emit(locatedReceipt{receipt, cursor.name}); err != nil {
				return err
			}
		}
		if err := cursor.skipThrough(lastKey); err != nil {
			return err
		}
		if len(cursor.receipts) == 0 {
			heap.Pop(h)
		} else {
			heap.Fix(h, 0)
		}
	}
	return nil
}

func (h cursorHeap) Len() int      { return len(h) }
func (h cursorHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h cursorHeap) Less(i, j int) bool {
	order := strings.Compare(h[i].receipts[0].Key, h[j].receipts[0].Key)
	return order < 0 || order == 0 && h[i].runIndex > h[j].runIndex
}

func (h *cursorHeap) Push(cursor any) { *h = append(*h, cursor.(*runCursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
