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
	"github.com/hopcopy/hopcopy/internal/store"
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
	return t.mergeRange(store.KeyRange{StartAfter: startAfter, LastKey: lastKey}, prefetchFileCount)(ctx, visit)
}

// mergeRange streams the newest receipt of each key in keys.
func (t *Table) mergeRange(keys store.KeyRange, prefetchCount int) pipeline.Stream[locatedReceipt] {
	return func(ctx context.Context, emit func(locatedReceipt) error) error {
		selected, err := t.selectRange(ctx, keys)
		if err != nil {
			return err
		}
		receipts := selected.mergeFiles(keys, prefetchCount)
		if !t.directories.IsWholeRoot() {
			receipts = filterReceipts(receipts, func(r *Receipt) bool { return t.directories.ContainsKey(r.Key) })
		}
		return receipts(ctx, emit)
	}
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

// streamChain streams the files of a chain of runs. It reads ahead its share of prefetchCount, by its size.
func (t *Table) streamChain(chain []int, prefetchCount int) pipeline.Stream[runFile] {
	fileCount := 0
	for _, runIndex := range chain {
		fileCount += len(t.runs[runIndex].files)
	}
	references := func(_ context.Context, emit func(fileReference) error) error {
		for _, runIndex := range chain {
			for _, file := range t.runs[runIndex].files {
				if err := emit(fileReference{tableFile: file, runIndex: runIndex}); err != nil {
					return err
				}
			}
		}
		return nil
	}
	return t.prefetchFiles(references, max(1, prefetchCount*fileCount/countFiles(t.runs)))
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

// mergeFiles is mergeRange without a search, so it may read all files.
func (t *Table) mergeFiles(keys store.KeyRange, prefetchCount int) pipeline.Stream[locatedReceipt] {
	return func(ctx context.Context, emit func(locatedReceipt) error) error {
		var cursors cursorHeap
		for _, chain := range chainRuns(t.runs) {
			nextFile, stop := iter.Pull2(t.streamChain(chain, prefetchCount).Iterate(ctx))
			defer stop()
			cursors = append(cursors, &runCursor{nextFile: nextFile})
		}
		err := pipeline.VisitIndexes(ctx, len(cursors), checkConcurrency, func(_ context.Context, i int) error {
			return cursors[i].skipThrough(keys.StartAfter)
		})
		if err != nil {
			return err
		}
		cursors = slices.DeleteFunc(cursors, func(cursor *runCursor) bool { return len(cursor.receipts) == 0 })
		heap.Init(&cursors)
		return cursors.emitNewest(keys, emit)
	}
}

// cursorHeap orders cursors by their current key, and for equal keys from the newest run to the oldest.
type cursorHeap []*runCursor

// emitNewest emits the first receipt of each key, up to the end of keys.
func (h *cursorHeap) emitNewest(keys store.KeyRange, emit func(locatedReceipt) error) error {
	lastKey := ""
	for len(*h) > 0 && !keys.EndsBefore((*h)[0].receipts[0].Key) {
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
