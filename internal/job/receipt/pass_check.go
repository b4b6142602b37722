package receipt

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// PassTotals is what a pass expects of a destination's receipts.
type PassTotals struct {
	JobID                  string
	Pass                   *wire.Pass
	FileCount, ObjectCount int64
	// WasUnowned means that the pass compared the destination before the job owned it.
	// Any run of another job may then be newer than the comparison.
	WasUnowned bool
	// RequireObject, if set, is called concurrently with one key of each file that the pass has written.
	// Its error ends the check.
	RequireObject func(ctx context.Context, key string) error
}

// FileCounts totals the intact files that CheckFiles has read, apart from those that hold only changes of state.
type FileCounts struct{ PassFileCount, ReceiptCount int64 }

// RejectForeignRuns returns ErrLost if another job than jobID has written a run whose name follows startAfter.
func (t *Table) RejectForeignRuns(jobID, startAfter string) error {
	for _, r := range t.runs {
		if name := r.files[0].name; r.parseJobID() != jobID && name > startAfter {
			return fmt.Errorf("%w: %s may have been written after the comparison", ErrLost, name)
		}
	}
	return nil
}

// CheckRuns returns ErrLost if another job may have written to table after the comparison of the pass.
func (p PassTotals) CheckRuns(table *Table) error {
	if p.WasUnowned {
		return table.RejectForeignRuns(p.JobID, "")
	}
	return table.RejectForeignRuns(p.JobID, formatPassDirectory(p.JobID, p.Pass))
}

// CheckFileCount returns ErrLost if the pass has fewer than FileCount intact files.
func (p PassTotals) CheckFileCount(count int64) error {
	if count < p.FileCount {
		return fmt.Errorf("%w: pass %d has %d intact files, expected %d", ErrLost, p.Pass.GetNumber(), count, p.FileCount)
	}
	return nil
}

// CheckReceiptCount returns ErrLost if all runs together have fewer than ObjectCount receipts. Unchanged objects rely on
// earlier runs.
func (p PassTotals) CheckReceiptCount(count int64) error {
	if count < p.ObjectCount {
		return fmt.Errorf("%w: found %d receipts, expected at least %d", ErrLost, count, p.ObjectCount)
	}
	return nil
}

// ListAffectedFiles separates the files of the runs that may overlap the deliveries of jobID, or are not indexed, from
// the others. A check reads those only for as long as its count of receipts is too low.
func (t *Table) ListAffectedFiles(jobID string) (affected, others scan.Names) {
	own := slices.DeleteFunc(t.selectJob(jobID).runs, run.isRetirement)
	for _, r := range t.runs {
		names := &others
		if !r.isIndexed || slices.ContainsFunc(own, func(delivered run) bool { return delivered.keys.mayOverlap(r.keys) }) {
			names = &affected
		}
		for _, file := range r.files {
			*names = append(*names, file.name)
		}
	}
	return affected, others
}

// smallFileConcurrency reads of small files take half the memory of checkConcurrency reads of full ones.
const smallFileConcurrency = checkConcurrency * smallFileFactor / 2

// hasSmallFiles reports whether names are only the pass's files, with few receipts on average, as those of large objects.
func (p PassTotals) hasSmallFiles(names scan.Names) bool {
	return int64(len(names)) <= p.FileCount && p.ObjectCount <= p.FileCount*recordfile.MaxRecords/smallFileFactor
}

// BuildFileSpace returns the Space of the step that calls CheckFiles with names.
func (p PassTotals) BuildFileSpace(names scan.Names) scan.Space {
	if p.hasSmallFiles(names) {
		return smallFileNames{names}
	}
	return names
}

// smallFileNames keeps a few thousand files in one task, which reads them sooner than other tasks could start.
type smallFileNames struct{ scan.Names }

func (n smallFileNames) FindLimit(ctx context.Context, keys store.KeyRange, keyCount int64) (string, error) {
	return n.Names.FindLimit(ctx, keys, smallFileFactor*keyCount)
}

// CheckFiles reads the files of names in slice, until it has counted maxReceiptCount receipts. It decodes only the files
// of the pass. It deletes corrupt files: comparison treats them as absent, so a pass replaces their receipts.
func (p PassTotals) CheckFiles(
	ctx context.Context, destination store.Metadata, names scan.Names, slice *scan.Slice, maxReceiptCount int64,
) (total FileCounts, _ error) {
	type checkedFile struct {
		name string
		FileCounts
	}
	check := func(ctx context.Context, name string) (checkedFile, error) {
		counts, err := p.checkFile(ctx, destination, name)
		if errors.Is(err, ErrLost) {
			return checkedFile{name: name}, destination.DeleteMetadata(ctx, name)
		}
		return checkedFile{name, counts}, err
	}
	concurrency := checkConcurrency
	if p.hasSmallFiles(names) {
		concurrency = smallFileConcurrency
	}
	files := pipeline.Map(pipeline.StreamSlice(names.SelectRange(slice.Keys)), concurrency, check)
	for file, err := range files.Iterate(ctx) {
		if err != nil {
			return total, err
		}
		total.PassFileCount += file.PassFileCount
		total.ReceiptCount += file.ReceiptCount
		if slice.EndsAfter(file.name, scan.KeysPerName) || total.ReceiptCount >= maxReceiptCount {
			break
		}
	}
	return total, nil
}

// checkFile returns ErrLost unless the file is intact.
func (p PassTotals) checkFile(
	ctx context.Context,
	destination store.Metadata,
	name string,
) (counts FileCounts, _ error) {
	r := run{directory: path.Dir(name)}
	if r.isRetirement() {
		_, err := readFile(ctx, destination, name, fileFormat.Check)
		return counts, err
	}
	if strings.HasPrefix(r.directory+".", formatPassDirectory(p.JobID, p.Pass)+".") {
		counts.PassFileCount = 1
	}
	if p.RequireObject == nil || counts.PassFileCount == 0 {
		receiptCount, err := readFile(ctx, destination, name, fileFormat.Check)
		counts.ReceiptCount = int64(receiptCount)
		return counts, err
	}
	receipts, err := readFile(ctx, destination, name, Decode)
	if counts.ReceiptCount = int64(len(receipts)); len(receipts) == 0 {
		return counts, err
	}
	// A program that takes the files away may leave the directories.
	index := slices.IndexFunc(receipts, func(r Receipt) bool { return r.Kind != store.KindDirectory })
	return counts, p.RequireObject(ctx, strings.Clone(receipts[max(index, 0)].Key))
}
