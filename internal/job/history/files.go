package history

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// maxFileTextBytes leaves room for the other fields in the body of a record file.
	maxFileTextBytes = 8 << 20
	// requestConcurrency bounds the requests of one search or export.
	requestConcurrency = 64
)

// WriteEntries durably adds entries, whose keys do not descend, to the record. It returns the names of the new files.
func WriteEntries(ctx context.Context, work store.Metadata, job *Job, writeTime time.Time, entries []Entry,
) (names []string, _ error) {
	return EncodeFiles(job, writeTime, entries).WriteFiles(ctx, work)
}

// EncodedFiles holds new files of the record, which share no memory with their entries.
type EncodedFiles struct {
	names    []string
	contents [][]byte
}

// EncodeFiles is the first half of WriteEntries.
func EncodeFiles(job *Job, writeTime time.Time, entries []Entry) (files EncodedFiles) {
	for len(entries) > 0 {
		count := 0
		for size := 0; count < min(len(entries), recordfile.MaxRecords) && size < maxFileTextBytes; count++ {
			size += entries[count].countTextBytes()
		}
		f := &file{job: job, time: writeTime, entries: entries[:count]}
		files.names, files.contents = append(files.names, f.generateName()), append(files.contents, f.encode())
		entries = entries[count:]
	}
	return files
}

// WriteFiles is the second half of WriteEntries.
func (f EncodedFiles) WriteFiles(ctx context.Context, work store.Metadata) (names []string, _ error) {
	for index, name := range f.names {
		if err := work.WriteMetadata(ctx, name, f.contents[index]); err != nil {
			return nil, fmt.Errorf("write the sender's record to the work store: %w", err)
		}
	}
	return f.names, nil
}

// A storedFile is a file of one work store.
type storedFile struct {
	*fileName
	work store.Metadata
}

func compareLowerBounds(a, b storedFile) int { return strings.Compare(a.lowerBound, b.lowerBound) }

// listFiles returns the files below directories that isSelected accepts. Calls of isSelected may be concurrent.
func listFiles(ctx context.Context, work store.Metadata, directories []string, isSelected func(*fileName) bool,
) ([]storedFile, error) {
	files := make([][]storedFile, len(directories))
	err := pipeline.VisitIndexes(ctx, len(directories), requestConcurrency, func(ctx context.Context, i int) error {
		for name, err := range work.ListMetadata(ctx, directories[i]) {
			if err != nil {
				return fmt.Errorf("list the sender's record: %w", err)
			}
			if parsed := parseName(name); parsed != nil && isSelected(parsed) {
				files[i] = append(files[i], storedFile{parsed, work})
			}
		}
		return nil
	})
	return slices.Concat(files...), err
}

// readFile returns store.ErrNotFound for an intent whose task has ended since the listing.
func (s storedFile) readFile(ctx context.Context) (*file, error) {
	content, err := s.work.ReadMetadata(ctx, s.name)
	var decoded *file
	if err == nil {
		decoded, err = decodeFile(content)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s/%s in the work store: %w", store.MetadataDirectory, s.name, err)
	}
	return decoded, nil
}

// HasFiles reports whether work has a record.
func HasFiles(ctx context.Context, work store.Metadata) (bool, error) {
	for _, err := range work.ListMetadata(ctx, Directory) {
		return err == nil, err
	}
	return false, ctx.Err()
}

// Export adds the record of work to that of target, and returns the number of its files. It may be repeated.
func Export(ctx context.Context, work, target store.Metadata) (fileCount int, _ error) {
	copyFile := func(ctx context.Context, name string) (struct{}, error) {
		content, err := work.ReadMetadata(ctx, name)
		if err == nil {
			err = target.WriteMetadata(ctx, name, content)
		}
		if err != nil {
			err = fmt.Errorf("export %s/%s: %w", store.MetadataDirectory, name, err)
		}
		return struct{}{}, err
	}
	names := pipeline.StreamIterator(work.ListMetadata(ctx, Directory))
	err := pipeline.Map(names, requestConcurrency, copyFile)(ctx, func(struct{}) error {
		fileCount++
		return nil
	})
	return fileCount, err
}
