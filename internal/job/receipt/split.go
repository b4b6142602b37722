package receipt

import (
	"context"
	"slices"
	"sort"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
)

// For each piece, SplitRange reads samplesPerPiece files, and takes pointsPerPiece keys from them.
const (
	samplesPerPiece = 2
	pointsPerPiece  = 16
)

// selectRange returns a table of only the files that may have a key in keys.
func (t *Table) selectRange(ctx context.Context, keys store.KeyRange) (*Table, error) {
	runs := slices.DeleteFunc(slices.Clone(t.runs), func(r run) bool {
		return r.keys.isKnown() && (r.keys.Last <= keys.StartAfter || keys.EndsBefore(r.keys.First))
	})
	err := pipeline.VisitIndexes(ctx, len(runs), checkConcurrency, func(ctx context.Context, i int) (err error) {
		runs[i].files, err = t.selectFiles(ctx, &runs[i], keys)
		return err
	})
	if err != nil {
		return nil, err
	}
	runs = slices.DeleteFunc(runs, func(r run) bool { return len(r.files) == 0 })
	return t.replaceRuns(runs), nil
}

// selectFiles searches all files of r for both bounds, so that each search repeats the first probes of the earlier ones.
func (t *Table) selectFiles(ctx context.Context, r *run, keys store.KeyRange) (files []*tableFile, err error) {
	files = r.files
	if keys.StartAfter > r.keys.First {
		if files, err = t.skipFiles(ctx, r.files, keys.StartAfter); err != nil {
			return nil, err
		}
	}
	if keys.LastKey == "" || r.keys.isKnown() && r.keys.Last <= keys.LastKey {
		return files, nil
	}
	later, err := t.skipFiles(ctx, r.files, keys.LastKey)
	return files[:max(len(files)-max(len(later)-1, 0), 0)], err
}

// getWeight returns the work of stored in a scan, as a number of keys.
func (t *Table) getWeight(stored *Receipt) int64 {
	if stored.State.IsTombstone() {
		return 1
	}
	return 1 + int64(t.keysPerByte*float64(stored.Size))
}

func (t *Table) sumWeights(receipts []Receipt) (total int64) {
	for i := range receipts {
		total += t.getWeight(&receipts[i])
	}
	return total
}

// selectReceipts returns those of a file's receipts that are in keys.
func selectReceipts(receipts []Receipt, keys store.KeyRange) []Receipt {
	receipts = skipReceipts(receipts, keys.StartAfter+"\x00")
	return receipts[:sort.Search(len(receipts), func(i int) bool { return keys.EndsBefore(receipts[i].Key) })]
}

// SplitRange implements scan.Space from a sample of the receipt files. It counts superseded receipts too.
func (t *Table) SplitRange(ctx context.Context, keys store.KeyRange, count int) ([]scan.Piece, error) {
	selected, err := t.selectRange(ctx, keys)
	if err != nil {
		return nil, err
	}
	type sample struct {
		file *tableFile
		// fileCount is the number of files that it stands for.
		fileCount float64
	}
	var samples []sample
	totalCount := countFiles(selected.runs)
	for _, r := range selected.runs {
		sampleCount := min(len(r.files), (samplesPerPiece*count*len(r.files)+totalCount-1)/totalCount)
		for i := range sampleCount {
			file := r.files[(2*i+1)*len(r.files)/(2*sampleCount)]
			samples = append(samples, sample{file, float64(len(r.files)) / float64(sampleCount)})
		}
	}
	readPoints := func(ctx context.Context, s sample) (points []scan.Point, _ error) {
		receipts, err := t.loadFile(ctx, s.file)
		receipts = selectReceipts(receipts, keys)
		minWeight := t.sumWeights(receipts) / int64(1+pointsPerPiece*count/len(samples))
		var weight int64
		for i := range receipts {
			if weight += t.getWeight(&receipts[i]); weight >= minWeight || i == len(receipts)-1 {
				points = append(points, scan.Point{Key: strings.Clone(receipts[i].Key), Weight: s.fileCount * float64(weight)})
				weight = 0
			}
		}
		return points, err
	}
	var points []scan.Point
	err = pipeline.Map(pipeline.StreamSlice(samples), lookupConcurrency, readPoints)(ctx, func(added []scan.Point) error {
		points = append(points, added...)
		return nil
	})
	slices.SortFunc(points, func(a, b scan.Point) int { return strings.Compare(a.Key, b.Key) })
	return scan.SplitAtPoints(keys, points, count), err
}

// FindLimit implements scan.Space. No run has much more than keyCount receipts up to the result.
func (t *Table) FindLimit(ctx context.Context, keys store.KeyRange, keyCount int64) (string, error) {
	selected, err := t.selectRange(ctx, keys)
	if err != nil {
		return "", err
	}
	limits := make([]string, len(selected.runs))
	err = pipeline.VisitIndexes(ctx, len(limits), lookupConcurrency, func(ctx context.Context, i int) (err error) {
		limits[i], err = t.findRunLimit(ctx, selected.runs[i].files, keys, keyCount)
		return err
	})
	for _, limit := range limits {
		if keys.Contains(limit) {
			keys.LastKey = limit
		}
	}
	return keys.LastKey, err
}

// findRunLimit returns "" if files have about keyCount receipts in keys, or fewer.
func (t *Table) findRunLimit(ctx context.Context, files []*tableFile, keys store.KeyRange, keyCount int64,
) (string, error) {
	if t.keysPerByte == 0 && int64(len(files))*recordfile.MaxRecords <= keyCount {
		return "", nil
	}
	// The first file may have only keys before the range.
	var receipts []Receipt
	fileWeight := int64(1)
	for ; len(files) > 0 && len(receipts) == 0; files = files[1:] {
		loaded, err := t.loadFile(ctx, files[0])
		if err != nil {
			return "", err
		}
		receipts, fileWeight = selectReceipts(loaded, keys), max(fileWeight, t.sumWeights(loaded))
	}
	var weight int64
	for i := range receipts {
		if weight += t.getWeight(&receipts[i]); weight >= keyCount && (i+1 < len(receipts) || len(files) > 0) {
			return strings.Clone(receipts[i].Key), nil
		}
	}
	if fileCount := max(int(keyCount/fileWeight), 1); fileCount < len(files) {
		return t.findLastKey(ctx, files[:fileCount])
	}
	return "", nil
}
