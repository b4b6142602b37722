package receipt

import (
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
)

// fileNamePattern captures the start time, generation and job ID of a file's run.
// It rejects a start time that would overflow, so such a run counts as lost.
var fileNamePattern = regexp.MustCompile(
	`^` + receiptDirectory + `/([0-8]\d{18})-(\d{6})-([^/.]+)[^/]*/` + recordfile.IndexPattern + `$`)

// Table is a snapshot of the names of a destination's receipt files. It is safe for concurrent use.
type Table struct {
	destination store.Metadata
	// runs are ordered from oldest to newest.
	runs []run
	// handleLoss decides whether a missing or corrupt file ends a read. If it returns nil, the file counts as empty.
	handleLoss func(name string, cause error) error
	retired    retiredKeys
	// keysPerByte is what each byte of an object adds to the work of its key in a scan.
	keysPerByte float64
	// directories is the range to which SelectDirectories has restricted iterations.
	directories selection.Directories
}

// run is a sequence of files with ascending keys.
type run struct {
	directory string
	files     []*tableFile
	keys      KeyRange
	// isIndexed means that the stored index describes the run.
	isIndexed bool
}

func countFiles(runs []run) (count int) {
	for _, r := range runs {
		count += len(r.files)
	}
	return count
}

// isRetirement reports whether the run holds only changes of state.
func (r run) isRetirement() bool {
	suffix := path.Ext(r.directory)
	return suffix == string(RunRetired) || strings.HasPrefix(suffix, string(runWithdrawn)) ||
		strings.HasPrefix(suffix, string(runSiblings))
}

type tableFile struct {
	name string
	// lastKey is nil until the file has been read, and empty if it has no receipts.
	lastKey atomic.Pointer[string]
}

// OpenTable lists the receipt files of a destination. The table treats a missing or corrupt file as empty.
func OpenTable(ctx context.Context, destination store.Metadata) (*Table, error) {
	table, err := OpenFileList(ctx, destination)
	if err == nil {
		err = table.loadIndex(ctx)
	}
	if err != nil {
		return nil, err
	}
	return table, nil
}

// OpenFileList is OpenTable that reads no file, for a caller that needs only their names.
func OpenFileList(ctx context.Context, destination store.Metadata) (*Table, error) {
	return openFiles(ctx, destination, ListFiles(destination))
}

// openFiles returns a table with one run for each directory of the listings, of which the last is the newest.
func openFiles(ctx context.Context, destination store.Metadata, listings ...pipeline.Stream[string]) (*Table, error) {
	table := &Table{destination: destination, handleLoss: func(string, error) error { return nil }}
	for _, names := range listings {
		if err := names(ctx, table.addFile); err != nil {
			return nil, err
		}
	}
	return table, nil
}

func (t *Table) addFile(name string) error {
	if directory := path.Dir(name); len(t.runs) == 0 || t.runs[len(t.runs)-1].directory != directory {
		t.runs = append(t.runs, run{directory: directory})
	}
	newest := &t.runs[len(t.runs)-1]
	newest.files = append(newest.files, &tableFile{name: name})
	return nil
}

// BindStore returns a copy of the table that accesses its files through destination.
func (t *Table) BindStore(destination store.Metadata) *Table {
	bound := *t
	bound.destination = destination
	bound.retired = retiredKeys{&bound, slices.Clone(t.retired.ranges), t.retired.candidates}
	return &bound
}

// replaceRuns returns a table of runs in the store of t.
func (t *Table) replaceRuns(runs []run) *Table {
	return &Table{destination: t.destination, handleLoss: t.handleLoss, runs: runs}
}

// selectJob returns a table of the runs that jobID wrote, as far as they are not merged.
func (t *Table) selectJob(jobID string) *Table {
	selected := *t
	selected.runs = slices.DeleteFunc(slices.Clone(t.runs), func(r run) bool { return r.parseJobID() != jobID })
	return &selected
}

// HasDeliveries reports whether destination has a run of jobID with other receipts than changes of state.
func HasDeliveries(ctx context.Context, destination store.Metadata, jobID string) (bool, error) {
	table, err := OpenFileList(ctx, destination)
	return err == nil &&
		slices.ContainsFunc(table.selectJob(jobID).runs, func(r run) bool { return !r.isRetirement() }), err
}

// CountFiles returns the number of files in each run, by directory.
func (t *Table) CountFiles() map[string]int {
	counts := map[string]int{}
	for _, run := range t.runs {
		counts[run.directory] = len(run.files)
	}
	return counts
}

// parseJobID returns the job that wrote the run, or mergedLabel.
func (r run) parseJobID() string { return fileNamePattern.FindStringSubmatch(r.files[0].name)[3] }

// parseStart returns the run's start time as digits of a fixed length.
func (r run) parseStart() string { return fileNamePattern.FindStringSubmatch(r.files[0].name)[1] }

// GetNewestStart returns the start time of the newest run in Unix nanoseconds, or zero if there is none.
func (t *Table) GetNewestStart() (int64, error) {
	if len(t.runs) == 0 {
		return 0, nil
	}
	startUnixNanos, _, err := t.runs[len(t.runs)-1].parseName()
	return startUnixNanos, err
}

func (r run) parseName() (startUnixNanos int64, generation int, err error) {
	fields := fileNamePattern.FindStringSubmatch(r.files[0].name)
	if startUnixNanos, err = strconv.ParseInt(fields[1], 10, 64); err != nil {
		return 0, 0, fmt.Errorf("parse the start time of run %s: %w", r.directory, err)
	}
	generation, _ = strconv.Atoi(fields[2]) // The pattern admits six digits only.
	return startUnixNanos, generation, nil
}

// LookupKeys returns the newest receipt of each of keys, which ascend, or a zero Receipt if there is none.
func (t *Table) LookupKeys(ctx context.Context, keys []string) ([]Receipt, error) {
	return t.LookupMatches(ctx, keys, matchAny)
}

func matchAny(int, *Receipt) bool { return true }

// MatchFunc reports whether a lookup accepts a receipt of the key at keyIndex. Calls may be concurrent.
type MatchFunc func(keyIndex int, receipt *Receipt) bool

// LookupMatches is LookupKeys restricted to the receipts that isMatch accepts, including superseded ones.
func (t *Table) LookupMatches(ctx context.Context, keys []string, isMatch MatchFunc) ([]Receipt, error) {
	located, err := t.locateMatches(ctx, keys, isMatch)
	if err != nil {
		return nil, err
	}
	receipts := make([]Receipt, len(keys))
	for i := range located {
		if located[i].Receipt != nil {
			receipts[i] = *located[i].Receipt
		}
	}
	return receipts, nil
}

// locateMatches is LookupMatches with file names. The element of a key without a match has a nil Receipt.
func (t *Table) locateMatches(ctx context.Context, keys []string, isMatch MatchFunc) ([]locatedReceipt, error) {
	results := make([]locatedReceipt, len(keys))
	lookup := keyLookup{t, keys, isMatch, results, make(chan struct{}, lookupConcurrency)}
	for _, run := range slices.Backward(t.runs) {
		if run.keys.isKnown() && !run.keys.containsAny(keys) {
			continue
		}
		if err := lookup.searchFiles(ctx, run.files, 0, len(keys)); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// skipReceipts drops the receipts whose keys precede key.
func skipReceipts(receipts []Receipt, key string) []Receipt {
	return receipts[sort.Search(len(receipts), func(i int) bool { return receipts[i].Key >= key }):]
}

// skipFiles drops, by binary search, the leading files whose keys all precede key.
func (t *Table) skipFiles(ctx context.Context, files []*tableFile, key string) ([]*tableFile, error) {
	var err error
	index := sort.Search(len(files), func(i int) bool {
		var lastKey string
		if err == nil {
			lastKey, err = t.findLastKey(ctx, files[:i+1])
		}
		return lastKey >= key
	})
	return files[index:], err
}

// findLastKey returns the highest key in files, or "" if none of them has a receipt.
func (t *Table) findLastKey(ctx context.Context, files []*tableFile) (string, error) {
	for _, file := range slices.Backward(files) {
		if file.lastKey.Load() == nil {
			if _, err := t.loadFile(ctx, file); err != nil {
				return "", err
			}
		}
		if lastKey := *file.lastKey.Load(); lastKey != "" {
			return lastKey, nil
		}
	}
	return "", nil
}

func (t *Table) loadFile(ctx context.Context, file *tableFile) ([]Receipt, error) {
	receipts, err := readFile(ctx, t.destination, file.name, Decode)
	if errors.Is(err, ErrLost) {
		err = t.handleLoss(file.name, err)
	}
	if err != nil {
		return nil, err
	}
	lastKey := ""
	if len(receipts) > 0 {
		lastKey = strings.Clone(receipts[len(receipts)-1].Key)
	}
	file.lastKey.Store(&lastKey)
	return receipts, nil
}

// ListFiles streams the names of the receipt files, oldest run first. It ignores files of other programs.
func ListFiles(destination store.Metadata) pipeline.Stream[string] {
	return listNames(destination, receiptDirectory, fileNamePattern.MatchString)
}

// listNames streams the names below directory that isSelected accepts.
func listNames(
	destination store.Metadata, directory string, isSelected func(name string) bool,
) pipeline.Stream[string] {
	return func(ctx context.Context, emit func(string) error) error {
		for name, err := range destination.ListMetadata(ctx, directory) {
			if err != nil {
				return fmt.Errorf("list %s: %w", directory, err)
			}
			if !isSelected(name) {
				continue
			}
			if err := emit(name); err != nil {
				return err
			}
		}
		return nil
	}
}

// readFile reads and parses a receipt file. A missing or corrupt file is ErrLost.
func readFile[T any](ctx context.Context, destination store.Metadata, name string,
	parse func([]byte) (T, error),
) (parsed T, err error) {
	content, err := destination.ReadMetadata(ctx, name)
	if err == nil {
		parsed, err = parse(content)
	}
	if errors.Is(err, store.ErrNotFound) || errors.Is(err, recordfile.ErrCorrupt) {
		return parsed, fmt.Errorf("%w: %s: %w", ErrLost, name, err)
	}
	if err != nil {
		return parsed, fmt.Errorf("read %s: %w", name, err)
	}
	return parsed, nil
}
