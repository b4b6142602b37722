package receipt

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
)

// minCopiedReceiptCount is the size from which a segment's receipt file is copied into the delivery record at once,
// which takes two more requests. Smaller files are merged when the job ends. See journal/delivery-record.md.
const minCopiedReceiptCount = 2048

// formatCopyName names the copy of a receipt file after its content, because a later task may replace that file.
func formatCopyName(jobID, fileName string, fileChecksum []byte) string {
	return fmt.Sprintf("%s-%x", formatCopyPrefix(jobID, fileName), fileChecksum)
}

func formatCopyPrefix(jobID, fileName string) string {
	return path.Join(formatDeliveryDirectory(jobID), segmentCopyDirectory, path.Base(fileName))
}

// writeRecordFile writes content, which encodes file.receipts, and their checksum list.
func writeRecordFile(
	ctx context.Context, destination store.Metadata, jobID string, file fileContent, content []byte,
) error {
	var writes errgroup.Group
	writes.Go(func() error { return writeContent(ctx, destination, file.name, content) })
	writes.Go(func() error {
		return writeContent(ctx, destination, file.name+checksumListSuffix, formatChecksumList(file.receipts, jobID))
	})
	return writes.Wait()
}

// WriteDelivery completes the record of delivery.JobID from that job's runs, and sets the FileCount and Digest of
// delivery. The writers of the job's receipts must be revoked.
func (t *Table) WriteDelivery(ctx context.Context, delivery *Delivery) error {
	jobID := delivery.JobID
	writer := recordWriter{table: t.selectJob(jobID), jobID: jobID, checksums: map[string][]byte{}}
	if err := writer.writeFiles(ctx); err != nil {
		return fmt.Errorf("write the delivery record of job %s: %w", jobID, err)
	}
	var checksums []byte
	for _, name := range slices.Sorted(maps.Keys(writer.checksums)) {
		checksums = append(checksums, writer.checksums[name]...)
	}
	delivery.FormatVersion = documentVersion
	delivery.FileCount = len(writer.checksums)
	delivery.Digest = computeRecordDigest(checksums)
	if delivery.IsUnfinished {
		if err := writeDocument(ctx, t.destination.WriteMetadata, unfinishedDirectory+"/"+jobID, delivery); err != nil {
			return err
		}
	}
	return writeDocument(ctx, t.destination.WriteMetadata, formatDeliveryName(jobID), delivery)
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

// A recordWriter makes the files of a delivery record hold the job's newest receipt of each key exactly once.
type recordWriter struct {
	// table holds the runs of the job.
	table *Table
	jobID string
	// storedNames lists, in order, the files that the record had at the start.
	storedNames []string
	// checksums holds the receipt files of the complete record, by name.
	checksums map[string][]byte
}

// A recordFile is a receipt file of a delivery record.
type recordFile struct {
	name     string
	checksum []byte
	// originalName is set if the file is a copy.
	originalName string
}

func (w *recordWriter) writeFiles(ctx context.Context) (err error) {
	if w.storedNames, err = collectNames(ctx, w.table.destination, w.jobID, func(name string) bool {
		return deliveryFilePattern.MatchString(strings.TrimSuffix(name, checksumListSuffix))
	}); err != nil {
		return err
	}
	lastPass := selectLastPass(w.table.runs)
	isCopied, err := w.adoptCopies(ctx, lastPass)
	if err != nil {
		return err
	}
	// Within one pass, no other run has a key of a copied file. That file then supersedes nothing, and is not decoded.
	for i := 0; len(lastPass) == len(w.table.runs) && i < len(lastPass); i++ {
		lastPass[i].files = slices.DeleteFunc(slices.Clone(lastPass[i].files), func(file *tableFile) bool {
			return isCopied[file.name]
		})
	}
	w.table.runs = slices.DeleteFunc(w.table.runs, func(r run) bool { return len(r.files) == 0 })
	if err := w.writeMergedFiles(ctx, isCopied); err != nil {
		return err
	}
	return w.deleteObsoleteFiles(ctx)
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

// adoptCopies adds the stored copies of the files of runs to the record, and returns the names of those files.
func (w *recordWriter) adoptCopies(ctx context.Context, runs []run) (map[string]bool, error) {
	var files []*tableFile
	for _, run := range runs {
		files = append(files, run.files...)
	}
	isCopied := map[string]bool{}
	copies := pipeline.Map(pipeline.StreamSlice(files), checkConcurrency, w.findCopy)
	return isCopied, copies(ctx, func(file *recordFile) error {
		if file != nil {
			isCopied[file.originalName] = true
			w.checksums[file.name] = file.checksum
		}
		return nil
	})
}

// findCopy returns nil unless the record has the current content of original, and its checksum list.
func (w *recordWriter) findCopy(ctx context.Context, original *tableFile) (*recordFile, error) {
	prefix := formatCopyPrefix(w.jobID, original.name)
	index, _ := slices.BinarySearch(w.storedNames, prefix)
	if index == len(w.storedNames) || !strings.HasPrefix(w.storedNames[index], prefix) {
		return nil, nil
	}
	fileChecksum, err := readChecksum(ctx, w.table.destination, original.name)
	if errors.Is(err, ErrLost) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	name := formatCopyName(w.jobID, original.name, fileChecksum)
	for _, required := range []string{name, name + checksumListSuffix} {
		if _, isStored := slices.BinarySearch(w.storedNames, required); !isStored {
			return nil, nil
		}
	}
	return &recordFile{name, fileChecksum, original.name}, nil
}

// writeMergedFiles writes the newest receipts, except those of the files in isCopied.
func (w *recordWriter) writeMergedFiles(ctx context.Context, isCopied map[string]bool) error {
	receipts := func(ctx context.Context, emit func(locatedReceipt) error) error {
		return w.table.mergeRange(store.KeyRange{}, checkConcurrency)(ctx, func(r locatedReceipt) error {
			isAbsent := r.State == StateForgotten || r.State == StateConsumed
			if isCopied[r.fileName] || isAbsent && r.JobID != w.jobID {
				return nil
			}
			return emit(r)
		})
	}
	files := groupIntoFiles(receipts, formatDeliveryDirectory(w.jobID))
	writeFile := func(ctx context.Context, file fileContent) (recordFile, error) {
		content := Encode(file.receipts)
		err := writeRecordFile(ctx, w.table.destination, w.jobID, file, content)
		return recordFile{name: file.name, checksum: slices.Clone(recordfile.GetChecksum(content))}, err
	}
	written := pipeline.Map(files, deliveryWriteConcurrency, writeFile)
	return written(ctx, func(file recordFile) error {
		w.checksums[file.name] = file.checksum
		return nil
	})
}

// deleteObsoleteFiles deletes what repeated tasks and earlier passes have left in the record.
func (w *recordWriter) deleteObsoleteFiles(ctx context.Context) error {
	obsolete := slices.DeleteFunc(w.storedNames, func(name string) bool {
		return w.checksums[strings.TrimSuffix(name, checksumListSuffix)] != nil
	})
	return pipeline.RunEach(ctx, pipeline.StreamSlice(obsolete), checkConcurrency, w.table.destination.DeleteMetadata)
}
