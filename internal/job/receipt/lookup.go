package receipt

import (
	"context"
	"slices"
	"sort"
	"strings"

	"golang.org/x/sync/errgroup"
)

const lookupConcurrency = 16

// A keyLookup finds the receipts of many keys, which ascend, by a binary search that follows both halves at once.
type keyLookup struct {
	table   *Table
	keys    []string
	isMatch MatchFunc
	// results is indexed like keys.
	results   []locatedReceipt
	readSlots chan struct{}
}

// searchFiles fills the results in [start, end) that are still zero, from consecutive files of one run.
func (l keyLookup) searchFiles(ctx context.Context, files []*tableFile, start, end int) error {
	isZero := func(result locatedReceipt) bool { return result.Receipt == nil }
	if len(files) == 0 || !slices.ContainsFunc(l.results[start:end], isZero) {
		return nil
	}
	findIndex := func(key string) int { return start + sort.SearchStrings(l.keys[start:end], key) }
	middle := (len(files) - 1) / 2
	var halves errgroup.Group
	if lastKey := files[middle].lastKey.Load(); len(files) > 1 && lastKey != nil && *lastKey != "" {
		split := findIndex(*lastKey + "\x00")
		halves.Go(func() error { return l.searchFiles(ctx, files[:middle+1], start, split) })
		halves.Go(func() error { return l.searchFiles(ctx, files[middle+1:], split, end) })
		return halves.Wait()
	}
	keys, err := l.matchFile(ctx, files[middle], start, end)
	if err != nil {
		return err
	}
	if !keys.isKnown() {
		return l.searchFiles(ctx, slices.Concat(files[:middle], files[middle+1:]), start, end)
	}
	halves.Go(func() error { return l.searchFiles(ctx, files[:middle], start, findIndex(keys.First)) })
	halves.Go(func() error { return l.searchFiles(ctx, files[middle+1:], findIndex(keys.Last+"\x00"), end) })
	return halves.Wait()
}

// matchFile is searchFiles for one file. It returns the range of the file's keys, which is zero if it has none.
func (l keyLookup) matchFile(ctx context.Context, file *tableFile, start, end int) (KeyRange, error) {
	l.readSlots <- struct{}{}
	defer func() { <-l.readSlots }()
	receipts, err := l.table.loadFile(ctx, file)
	if len(receipts) == 0 {
		return KeyRange{}, err
	}
	keys := KeyRange{strings.Clone(receipts[0].Key), strings.Clone(receipts[len(receipts)-1].Key)}
	first := start + sort.SearchStrings(l.keys[start:end], keys.First)
	end = first + sort.SearchStrings(l.keys[first:end], keys.Last+"\x00")
	// A result keeps its whole file in memory unless it is cloned, which is needless if most of the file is looked up.
	isDense := 2*(end-first) > len(receipts)
	for i := first; i < end; i++ {
		if len(receipts) > 1 && receipts[1].Key == l.keys[i] {
			receipts = receipts[1:]
		} else {
			receipts = skipReceipts(receipts, l.keys[i])
		}
		if l.results[i].Receipt != nil || receipts[0].Key != l.keys[i] || !l.isMatch(i, &receipts[0]) {
			continue
		}
		if l.results[i] = (locatedReceipt{&receipts[0], file.name}); !isDense {
			l.results[i].Receipt = new(receipts[0].cloneStrings())
		}
	}
	return keys, nil
}
