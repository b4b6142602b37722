package receipt

// The index lets a job leave unread the runs and the retired keys that do not concern it. It is only a cache.
// See journal/receipt-history.md.

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	indexDirectory = "index"
	indexName      = indexDirectory + "/ranges"
	// A table with at most maxUnindexedFileCount files has no index, which would save no round trip.
	maxUnindexedFileCount = 16
	// maxIndexedRunCount runs and maxRetiredRangeCount ranges fit in a record file at any key length.
	maxIndexedRunCount   = 1500
	maxRetiredRangeCount = 400
)

// indexFormat is specified in internal/job/README.md.
var indexFormat = recordfile.Format{Magic: "HCRI", Version: 1}

// indexedRun identifies a run of which no file has been added or lost since it was indexed.
type indexedRun struct {
	directory string
	fileCount int
}

type tableIndex struct {
	keysByRun map[indexedRun]KeyRange
	retired   []retiredRange
}

func encodeIndex(runs []run, retired []retiredRange) []byte {
	runs = slices.DeleteFunc(slices.Clone(runs), func(r run) bool { return !r.keys.isKnown() })
	runs = runs[:min(len(runs), maxIndexedRunCount)]
	retired = retired[:min(len(retired), maxRetiredRangeCount)]
	writer := recordfile.NewWriter(0)
	for _, r := range runs {
		writer.WriteText(r.directory)
		writer.WriteUint(uint64(len(r.files)))
		writer.WriteText(r.keys.First)
		writer.WriteText(r.keys.Last)
	}
	writer.WriteUint(uint64(len(retired)))
	for _, r := range retired {
		writer.WriteText(r.First)
		writer.WriteText(r.Last)
		var hasCopies uint64
		if r.hasCopies {
			hasCopies = 1
		}
		writer.WriteUint(hasCopies)
	}
	return indexFormat.Encode(writer, len(runs))
}

func decodeIndex(content []byte) (tableIndex, error) {
	reader, runCount, err := indexFormat.Decode(content)
	if err != nil {
		return tableIndex{}, err
	}
	index := tableIndex{keysByRun: map[indexedRun]KeyRange{}}
	for range runCount {
		id := indexedRun{reader.ReadText(), int(reader.ReadUint(math.MaxInt32))}
		index.keysByRun[id] = KeyRange{reader.ReadText(), reader.ReadText()}
	}
	for range reader.ReadUint(maxRetiredRangeCount) {
		keys := KeyRange{reader.ReadText(), reader.ReadText()}
		index.retired = append(index.retired, retiredRange{keys, reader.ReadUint(1) == 1})
	}
	if err := reader.Finish(); err != nil {
		return tableIndex{}, err
	}
	return index, nil
}

func (t *Table) needsIndex() bool { return countFiles(t.runs) > maxUnindexedFileCount }

// loadIndex sets the key range of each run, and the retired ranges. It reads two files of each run that the stored
// index lacks.
func (t *Table) loadIndex(ctx context.Context) error {
	if !t.needsIndex() {
		return nil
	}
	index, err := readFile(ctx, t.destination, indexName, decodeIndex)
	if err != nil && !errors.Is(err, ErrLost) && !errors.Is(err, recordfile.ErrVersion) {
		return err
	}
	var added []*run
	for i := range t.runs {
		r := &t.runs[i]
		r.keys, r.isIndexed = index.keysByRun[indexedRun{r.directory, len(r.files)}]
		if !r.isIndexed {
			added = append(added, r)
		}
	}
	err = pipeline.VisitIndexes(ctx, len(added), checkConcurrency, func(ctx context.Context, i int) error {
		return t.readKeyRange(ctx, added[i])
	})
	t.retired = retiredKeys{table: t}
	for _, r := range index.retired {
		if len(t.runs)-len(added) == len(index.keysByRun) {
			t.retired.ranges = append(t.retired.ranges, r)
		} else { // A lost file may have superseded a delivery.
			t.retired.candidates = append(t.retired.candidates, r.KeyRange)
		}
	}
	for i := 0; i < len(added) && err == nil; i++ {
		err = t.retired.addRun(ctx, added[i])
	}
	return err
}

// readKeyRange leaves the range of r unknown if its first or last file has no receipt.
func (t *Table) readKeyRange(ctx context.Context, r *run) error {
	ends := slices.Compact([]*tableFile{r.files[0], r.files[len(r.files)-1]})
	receipts := make([][]Receipt, len(ends))
	err := pipeline.VisitIndexes(ctx, len(ends), len(ends), func(ctx context.Context, i int) (err error) {
		receipts[i], err = t.loadFile(ctx, ends[i])
		return err
	})
	if last := receipts[len(ends)-1]; len(receipts[0]) > 0 && len(last) > 0 {
		r.keys = KeyRange{strings.Clone(receipts[0][0].Key), strings.Clone(last[len(last)-1].Key)}
	}
	return err
}

// WriteIndex stores the index of a table from OpenTable. No job may be adding to its runs.
func (t *Table) WriteIndex(ctx context.Context) error {
	if !t.needsIndex() {
		return nil
	}
	return writeContent(ctx, t.destination, indexName, encodeIndex(t.runs, t.retired.ranges))
}

// deleteIndex makes the next job read all receipts, and compare all keys.
func deleteIndex(ctx context.Context, destination store.Metadata) error {
	return destination.DeleteMetadata(ctx, indexName)
}
