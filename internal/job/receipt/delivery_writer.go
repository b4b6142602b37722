package receipt

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"slices"
	"sort"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// minCopiedReceiptCount is the size from which a segment's receipt file is copied into the delivery record at once,
// which takes two more requests. Smaller files are merged when the job ends. See journal/delivery-record.md.
const minCopiedReceiptCount = 2048

// appendChecksum names a file of a record after its content. A later task may replace the original of a copy, and the
// record's digest follows from a listing.
func appendChecksum(name string, fileChecksum []byte) string {
	return fmt.Sprintf("%s-%x", name, fileChecksum)
}

// parseChecksum returns nothing for a merged file of release b480bf6a or an earlier one.
func parseChecksum(name string) []byte {
	_, text, _ := strings.Cut(path.Base(name), "-")
	fileChecksum, _ := hex.DecodeString(text) // deliveryFilePattern admits hexadecimal digits only.
	return fileChecksum
}

func formatCopyPrefix(jobID, fileName string) string {
	return path.Join(formatDeliveryDirectory(jobID), segmentCopyDirectory, path.Base(fileName))
}

// formatListName returns the checksum list of a receipt file. That of a merged file has a name that a recipient can predict.
func formatListName(fileName string) string {
	if directory, name := path.Split(fileName); path.Base(directory) != segmentCopyDirectory {
		index, _, _ := strings.Cut(name, "-")
		fileName = directory + index
	}
	return fileName + checksumListSuffix
}

// writeRecordFile writes content, which encodes file.receipts, and their checksum list.
func writeRecordFile(
	ctx context.Context, destination store.Metadata, jobID string, file fileContent, content []byte,
) error {
	var writes errgroup.Group
	writes.Go(func() error { return writeContent(ctx, destination, file.name, content) })
	writes.Go(func() error {
		return writeContent(ctx, destination, formatListName(file.name), formatChecksumList(file.receipts, jobID))
	})
	return writes.Wait()
}

// WriteDelivery writes the whole record of delivery.JobID, as a RecordWriter does.
func (t *Table) WriteDelivery(ctx context.Context, delivery *Delivery) error {
	storedNames, err := ListRecord(ctx, t.destination, delivery.JobID)
	if err != nil {
		return err
	}
	writer := t.NewRecordWriter(delivery.JobID).AddEarlierRecord(storedNames)
	plan := writer.PlanBlocks(0, recordfile.MaxRecords)
	if plan.OutputFileCount, err = writer.WriteSlice(ctx, plan, storedNames, scan.NewWholeSlice()); err != nil {
		return err
	}
	return writer.WriteSummary(ctx, plan, delivery)
}

// ensureDelivery writes the record that a job of release c4617ce lacks. It precedes the compaction of that job's runs.
func (t *Table) ensureDelivery(ctx context.Context, jobID string) error {
	if jobID == mergedLabel {
		return nil
	}
	if _, err := t.destination.ReadMetadata(ctx, formatDeliveryName(jobID)); !errors.Is(err, store.ErrNotFound) {
		return err
	}
	return t.WriteDelivery(ctx, &Delivery{Origin: Origin{JobID: jobID}})
}

// A RecordWriter makes the files of a delivery record hold the job's newest receipt of each key exactly once.
// The writers of the job's receipts must be revoked.
type RecordWriter struct {
	// Table holds the runs of the job, and those of AddEarlierRecord.
	Table *Table
	// ownRuns is the part of Table that is in the receipt directory.
	ownRuns []run
	jobID   string
}

// NewRecordWriter returns the writer of the record of jobID.
func (t *Table) NewRecordWriter(jobID string) RecordWriter {
	own := t.selectJob(jobID)
	return RecordWriter{own, own.runs, jobID}
}

// PlanBlocks returns the plan for all slices of the record. receiptsPerFile is an estimate for the job's files.
func (w RecordWriter) PlanBlocks(sliceKeyCount, receiptsPerFile int64) *wire.BlockPlan {
	return w.Table.planBlocks(sliceKeyCount, receiptsPerFile)
}

// RecordNames holds, in order, the receipt files and checksum lists of a delivery record, and the files of
// PreserveRecord.
type RecordNames []string

// ListRecord returns the present files of the record of jobID.
func ListRecord(ctx context.Context, destination store.Metadata, jobID string) (RecordNames, error) {
	return collectNames(ctx, destination, jobID, func(name string) bool {
		return deliveryFilePattern.MatchString(strings.TrimSuffix(name, checksumListSuffix)) ||
			earlierFilePattern.MatchString(name)
	})
}

// selectRange returns the names in [first, end).
func (n RecordNames) selectRange(first, end string) RecordNames {
	return n[sort.SearchStrings(n, first):sort.SearchStrings(n, end)]
}

// WriteSlice returns the number of receipt files that the record has for slice. storedNames is a result of ListRecord
// from after the revocation.
func (w RecordWriter) WriteSlice(ctx context.Context, plan *wire.BlockPlan, storedNames RecordNames, slice *scan.Slice,
) (fileCount int64, err error) {
	err = w.Table.visitBlocks(ctx, plan, slice, func(ctx context.Context, b *block) (int64, error) {
		writer := blockWriter{RecordWriter: w, block: b, storedNames: storedNames, isCurrent: map[string]bool{}}
		err := writer.writeFiles(ctx)
		fileCount += writer.fileCount
		return writer.receiptCount, err
	})
	if err != nil {
		return 0, fmt.Errorf("write the delivery record of job %s: %w", w.jobID, err)
	}
	return fileCount, nil
}

// WriteSummary completes a record whose slices have all ended, and sets the FileCount and Digest of delivery.
func (w RecordWriter) WriteSummary(ctx context.Context, plan *wire.BlockPlan, delivery *Delivery) error {
	if err := w.SummarizeFiles(ctx, plan, delivery); err != nil {
		return err
	}
	return delivery.WriteSummary(ctx, w.Table.destination)
}

// SummarizeFiles is the part of WriteSummary that precedes Delivery.WriteSummary.
func (w RecordWriter) SummarizeFiles(ctx context.Context, plan *wire.BlockPlan, delivery *Delivery) error {
	destination := w.Table.destination
	names, err := ListRecord(ctx, destination, w.jobID)
	if err != nil {
		return err
	}
	originals := w.AddEarlierRecord(names).findOriginals()
	var checksums []byte
	var obsoleteNames []string
	delivery.FileCount = 0
	for _, name := range slices.DeleteFunc(names, earlierFilePattern.MatchString) {
		// No block has seen a copy whose segment the last pass lacks.
		index, _, _ := strings.Cut(path.Base(name), "-")
		_, hasOriginal := slices.BinarySearchFunc(originals.files, index,
			func(file *tableFile, index string) int { return strings.Compare(path.Base(file.name), index) })
		if path.Base(path.Dir(name)) == segmentCopyDirectory && !hasOriginal {
			obsoleteNames = append(obsoleteNames, name)
		} else if !strings.HasSuffix(name, checksumListSuffix) {
			checksums = append(checksums, parseChecksum(name)...)
			delivery.FileCount++
		}
	}
	if err := deleteFiles(ctx, destination, obsoleteNames); err != nil {
		return err
	}
	if int64(delivery.FileCount) != plan.GetOutputFileCount() {
		return fmt.Errorf("%w: the delivery record of job %s has %d receipt files, expected %d",
			ErrLost, w.jobID, delivery.FileCount, plan.GetOutputFileCount())
	}
	delivery.FormatVersion = documentVersion
	delivery.Digest = computeRecordDigest(checksums)
	return nil
}

// WriteSummary stores d, which RecordWriter.SummarizeFiles has completed.
func (d *Delivery) WriteSummary(ctx context.Context, destination store.Metadata) error {
	if d.IsUnfinished {
		if err := writeDocument(ctx, destination.WriteMetadata, unfinishedDirectory+"/"+d.JobID, d); err != nil {
			return err
		}
	}
	return writeDocument(ctx, destination.WriteMetadata, formatDeliveryName(d.JobID), d)
}

// findOriginals returns the only run whose files the record may have copies of, or a zero run.
func (w RecordWriter) findOriginals() run {
	for _, r := range selectLastPass(w.Table.runs) {
		if strings.Count(path.Base(r.directory), ".") == 1 { // It has no RunSuffix.
			return r
		}
	}
	return run{}
}

// A blockWriter writes one block of a delivery record.
type blockWriter struct {
	RecordWriter
	*block
	storedNames RecordNames
	// isCurrent holds the files that the record has for the block.
	isCurrent               map[string]bool
	fileCount, receiptCount int64
}

func (w *blockWriter) addFile(name string, receiptCount int) {
	w.isCurrent[name], w.isCurrent[formatListName(name)] = true, true
	w.fileCount++
	w.receiptCount += int64(receiptCount)
}

func (w *blockWriter) writeFiles(ctx context.Context) error {
	directory := formatDeliveryDirectory(w.jobID)
	// These are what earlier passes and tasks may have left.
	candidates := slices.DeleteFunc(
		slices.Clone(
			w.storedNames.selectRange(formatFileName(directory, w.firstIndex), formatFileName(directory, w.endIndex)),
		),
		func(name string) bool { return path.Dir(name) != directory },
	)
	isCopied := map[string]bool{}
	originalDirectory := w.findOriginals().directory
	if i := slices.IndexFunc(w.table.runs, func(r run) bool { return r.directory == originalDirectory }); i >= 0 {
		originals := &w.table.runs[i]
		copyNames, err := w.findCopies(ctx, originals.files)
		if err != nil {
			return err
		}
		for index, file := range originals.files {
			isCopied[file.name] = copyNames[index] != ""
			if index >= len(w.ownedFiles[i]) {
				continue
			}
			candidates = append(candidates, w.listStoredCopies(file)...)
			if isCopied[file.name] {
				w.addFile(copyNames[index], minCopiedReceiptCount)
			}
		}
		// Within one pass, no other run has a key of a copied file. That file then supersedes nothing, and is not decoded.
		if len(selectLastPass(w.Table.runs)) == len(w.Table.runs) {
			originals.files = slices.DeleteFunc(originals.files, func(file *tableFile) bool { return isCopied[file.name] })
			w.table.runs = slices.DeleteFunc(w.table.runs, func(r run) bool { return len(r.files) == 0 })
		}
	}
	if err := w.writeMergedFiles(ctx, isCopied); err != nil {
		return err
	}
	return deleteFiles(
		ctx,
		w.table.destination,
		slices.DeleteFunc(candidates, func(name string) bool { return w.isCurrent[name] }),
	)
}

// selectLastPass returns the suffix of runs that one pass wrote.
func selectLastPass(runs []run) []run {
	for i := range runs {
		if start, _, _ := strings.Cut(runs[i].directory, "-"); strings.HasPrefix(runs[len(runs)-1].directory, start) {
			return runs[i:]
		}
	}
	return nil
}

func (w *blockWriter) listStoredCopies(original *tableFile) RecordNames {
	prefix := formatCopyPrefix(w.jobID, original.name)
	return w.storedNames.selectRange(prefix+"-", prefix+".")
}

// findCopies returns, for each of originals, the file of the record that has its current content and a checksum list,
// or "".
func (w *blockWriter) findCopies(ctx context.Context, originals []*tableFile) ([]string, error) {
	names := make([]string, len(originals))
	return names, pipeline.VisitIndexes(ctx, len(originals), checkConcurrency, func(ctx context.Context, i int) error {
		stored := w.listStoredCopies(originals[i])
		if len(stored) == 0 {
			return nil
		}
		fileChecksum, err := readChecksum(ctx, w.table.destination, originals[i].name)
		if errors.Is(err, ErrLost) {
			return nil
		}
		name := appendChecksum(formatCopyPrefix(w.jobID, originals[i].name), fileChecksum)
		if slices.Contains(stored, name) && slices.Contains(stored, formatListName(name)) {
			names[i] = name
		}
		return err
	})
}

// writeMergedFiles writes the newest receipts, except those of the files in isCopied.
func (w *blockWriter) writeMergedFiles(ctx context.Context, isCopied map[string]bool) error {
	receipts := func(ctx context.Context, emit func(locatedReceipt) error) error {
		return w.table.mergeFiles(w.keys, checkConcurrency)(ctx, func(r locatedReceipt) error {
			isAbsent := r.State == StateAbsent || r.State == StateConsumed
			if isCopied[r.fileName] || isAbsent && r.JobID != w.jobID {
				return nil
			}
			return emit(r)
		})
	}
	writeFile := func(ctx context.Context, file fileContent) (fileContent, error) {
		content := Encode(file.receipts)
		file.name = appendChecksum(file.name, recordfile.GetChecksum(content))
		return file, writeRecordFile(ctx, w.table.destination, w.jobID, file, content)
	}
	files := w.groupIntoFiles(receipts, formatDeliveryDirectory(w.jobID))
	return pipeline.Map(files, deliveryWriteConcurrency, writeFile)(ctx, func(file fileContent) error {
		w.addFile(file.name, len(file.receipts))
		return nil
	})
}

func deleteFiles(ctx context.Context, destination store.Metadata, names []string) error {
	return pipeline.RunEach(ctx, pipeline.StreamSlice(names), checkConcurrency, destination.DeleteMetadata)
}
