package receipt

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	receiptDirectory = "receipts"
	checkConcurrency = 64
)

// ErrLost means that receipt files are missing or corrupt. Another pass rebuilds them.
var ErrLost = errors.New("receipts are missing or corrupt")

// FileID identifies the receipt file of one segment.
type FileID struct {
	JobID        string
	Pass         *wire.Pass
	SegmentIndex uint64
	Run          RunSuffix
}

// RunSuffix distinguishes the runs of one pass, whose keys interleave. That of ordinary segments is empty.
type RunSuffix string

// A withdrawn sentinel's run sorts before the run that publishes it again, and that before the runs of NewSiblingRun.
const (
	// RunRetired holds the receipts whose State a pass has changed.
	RunRetired RunSuffix = ".retired"
	// RunReused holds the receipts of the segments of reused objects.
	RunReused    RunSuffix = ".reused"
	runWithdrawn RunSuffix = ".hold"
	runSentinels RunSuffix = ".last"
	runSiblings  RunSuffix = ".withheld"
)

// FormatSentinelRun returns the run of the sentinels with depth directories above them, or of their withdrawals.
func FormatSentinelRun(depth int, isWithdrawal bool) RunSuffix {
	if isWithdrawal {
		return runWithdrawn + RunSuffix(strconv.Itoa(depth))
	}
	return runSentinels + RunSuffix(strconv.Itoa(depth))
}

// formatRunDirectory names a run so that byte order is age order. A pass writes generation 0.
func formatRunDirectory(startUnixNanos int64, generation int, label string) string {
	return fmt.Sprintf("%s/%019d-%06d-%s", receiptDirectory, startUnixNanos, generation, label)
}

func formatPassDirectory(jobID string, pass *wire.Pass) string {
	return formatRunDirectory(pass.GetStartUnixNanos(), 0, fmt.Sprintf("%s.%d", jobID, pass.GetNumber()))
}

func formatFileName(runDirectory string, index uint64) string {
	return runDirectory + "/" + recordfile.FormatIndex(index)
}

func (id FileID) formatName() string {
	return formatFileName(formatPassDirectory(id.JobID, id.Pass)+string(id.Run), id.SegmentIndex)
}

// ReadFile returns the receipts of one segment, or ErrLost.
func ReadFile(ctx context.Context, destination store.Metadata, id FileID) ([]Receipt, error) {
	return readFile(ctx, destination, id.formatName(), Decode)
}

// WriteFile durably stores the receipts of one segment, and replaces the file of an earlier task.
// It also adds those of a large ordinary segment to the delivery record. It sorts receipts in place.
func WriteFile(ctx context.Context, destination store.Metadata, id FileID, receipts []Receipt) error {
	if len(receipts) > recordfile.MaxRecords {
		return fmt.Errorf("segment %d has %d receipts, expected at most %d",
			id.SegmentIndex, len(receipts), recordfile.MaxRecords)
	}
	slices.SortFunc(receipts, compareKeys)
	previousKey := ""
	for i := range receipts {
		if receipts[i].Key == previousKey {
			return fmt.Errorf("segment %d has a receipt with the empty or repeated key %q", id.SegmentIndex, previousKey)
		}
		previousKey = receipts[i].Key
	}
	return WriteEncodedFile(ctx, destination, id, receipts, Encode(receipts))
}

// WriteEncodedFile is WriteFile for receipts that Decode has returned for content.
func WriteEncodedFile(ctx context.Context, destination store.Metadata, id FileID, receipts []Receipt, content []byte,
) error {
	name := id.formatName()
	if id.Run != "" || len(receipts) < minCopiedReceiptCount {
		return writeContent(ctx, destination, name, content)
	}
	copied := fileContent{formatCopyName(id.JobID, name, recordfile.GetChecksum(content)), receipts}
	var writes errgroup.Group
	writes.Go(func() error { return writeContent(ctx, destination, name, content) })
	writes.Go(func() error { return writeRecordFile(ctx, destination, id.JobID, copied, content) })
	return writes.Wait()
}

func writeReceipts(ctx context.Context, destination store.Metadata, name string, receipts []Receipt) error {
	return writeContent(ctx, destination, name, Encode(receipts))
}

func writeContent(ctx context.Context, destination store.Metadata, name string, content []byte) error {
	if err := destination.WriteMetadata(ctx, name, content); err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	return nil
}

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

// isOfPass reports whether r holds deliveries of the pass.
func (p PassTotals) isOfPass(r *run) bool {
	return !r.isRetirement() && strings.HasPrefix(r.directory+".", formatPassDirectory(p.JobID, p.Pass)+".")
}

// checkFile returns the receipt count of an intact file of r, or ErrLost.
func (p PassTotals) checkFile(ctx context.Context, destination store.Metadata, r *run, name string) (int, error) {
	if p.RequireObject == nil || !p.isOfPass(r) {
		return readFile(ctx, destination, name, fileFormat.Check)
	}
	receipts, err := readFile(ctx, destination, name, Decode)
	receiptCount := len(receipts)
	if receiptCount == 0 {
		return 0, err
	}
	// A program that takes the files away may leave the directories.
	index := slices.IndexFunc(receipts, func(r Receipt) bool { return r.Kind != store.KindDirectory })
	return receiptCount, p.RequireObject(ctx, strings.Clone(receipts[max(index, 0)].Key))
}

// RejectForeignRuns returns ErrLost if another job than jobID has written a run whose name follows startAfter.
func (t *Table) RejectForeignRuns(jobID, startAfter string) error {
	for _, r := range t.runs {
		if name := r.files[0].name; r.parseJobID() != jobID && name > startAfter {
			return fmt.Errorf("%w: %s may have been written after the comparison", ErrLost, name)
		}
	}
	return nil
}

// CheckPass returns ErrLost unless the pass has FileCount intact files, and all runs together have at least
// ObjectCount receipts, since unchanged objects rely on earlier runs. It decodes only the files of the pass.
// It deletes corrupt files: comparison treats them as absent, so a pass replaces their receipts.
// Beyond what that count needs, it reads only the runs whose receipts the job may have replaced.
func CheckPass(ctx context.Context, destination store.Metadata, expected PassTotals) error {
	table, err := OpenTable(ctx, destination)
	if err != nil {
		return err
	}
	startAfter := formatPassDirectory(expected.JobID, expected.Pass)
	if expected.WasUnowned {
		startAfter = ""
	}
	if err := table.RejectForeignRuns(expected.JobID, startAfter); err != nil {
		return err
	}
	var intactCount, receiptCount int64
	countFile := func(r *run, count int) {
		if r.isRetirement() {
			return
		}
		receiptCount += int64(count)
		if expected.isOfPass(r) {
			intactCount++
		}
	}
	affected, others := table.splitAffectedRuns(expected.JobID)
	err = expected.checkRuns(ctx, destination, affected, countFile)
	for ; err == nil && receiptCount < expected.ObjectCount && len(others) > 0; others = others[:len(others)-1] {
		err = expected.checkRuns(ctx, destination, others[len(others)-1:], countFile)
	}
	switch {
	case err != nil:
		return err
	case intactCount < expected.FileCount:
		return fmt.Errorf("%w: pass %d has %d intact files, expected %d",
			ErrLost, expected.Pass.GetNumber(), intactCount, expected.FileCount)
	case receiptCount < expected.ObjectCount:
		return fmt.Errorf("%w: found %d receipts, expected at least %d", ErrLost, receiptCount, expected.ObjectCount)
	}
	return nil
}

// splitAffectedRuns separates the runs that may overlap the deliveries of jobID, or are not indexed, from the others.
func (t *Table) splitAffectedRuns(jobID string) (affected, others []run) {
	own := slices.DeleteFunc(t.selectJob(jobID).runs, run.isRetirement)
	for _, r := range t.runs {
		if !r.isIndexed || slices.ContainsFunc(own, func(delivered run) bool { return delivered.keys.mayOverlap(r.keys) }) {
			affected = append(affected, r)
		} else {
			others = append(others, r)
		}
	}
	return affected, others
}

// checkRuns calls countFile, in order, with the receipt count of each intact file of runs. It deletes the others.
func (p PassTotals) checkRuns(
	ctx context.Context, destination store.Metadata, runs []run, countFile func(*run, int),
) error {
	type checkedFile struct {
		run          *run
		name         string
		receiptCount int
	}
	files := func(_ context.Context, emit func(checkedFile) error) error {
		for i := range runs {
			for _, file := range runs[i].files {
				if err := emit(checkedFile{run: &runs[i], name: file.name}); err != nil {
					return err
				}
			}
		}
		return nil
	}
	check := func(ctx context.Context, file checkedFile) (_ *checkedFile, err error) {
		file.receiptCount, err = p.checkFile(ctx, destination, file.run, file.name)
		if errors.Is(err, ErrLost) {
			return nil, destination.DeleteMetadata(ctx, file.name)
		}
		return &file, err
	}
	return pipeline.Map(files, checkConcurrency, check)(ctx, func(file *checkedFile) error {
		if file != nil {
			countFile(file.run, file.receiptCount)
		}
		return nil
	})
}
