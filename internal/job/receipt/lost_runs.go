package receipt

// A job for some directories cannot replace the lost receipts of other keys. So its marker keeps the evidence of the loss
// that the previous marker had, until a job for the whole root has compared all keys.

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/store"
)

const savedCountsName = "receipt-files.json"

// savedFileCounts holds those fields of the last Marker while the root has none.
type savedFileCounts struct {
	FormatVersion     int            `json:"format_version"`
	ReceiptFileCounts map[string]int `json:"receipt_files"`
	LostRuns          []string       `json:"lost_runs,omitempty"`
}

// findLostRuns returns the expected file count of each run that has lost a file. A run that a newer merge may have
// replaced does not count, unless its loss was known.
func (s *savedFileCounts) findLostRuns(table *Table) map[string]int {
	lastNewMerge := ""
	for _, r := range table.runs {
		if _, isCounted := s.ReceiptFileCounts[r.directory]; !isCounted && r.parseJobID() == mergedLabel {
			lastNewMerge = r.directory
		}
	}
	fileCounts, lost := table.CountFiles(), map[string]int{}
	for directory, expected := range s.ReceiptFileCounts {
		if fileCounts[directory] < expected && (directory > lastNewMerge || slices.Contains(s.LostRuns, directory)) {
			lost[directory] = expected
		}
	}
	return lost
}

// RetireMarker deletes the marker of the job's own root, also a suspended one, after it has saved the file counts.
func RetireMarker(ctx context.Context, destination store.Metadata, writer store.MetadataWriter) error {
	var marker, suspended *Marker
	var deleteMarker store.PreparedChange
	readInto := func(result **Marker, name string) func() error {
		return func() (err error) {
			if *result, err = readValidMarker(ctx, destination, name); store.IsObjectError(err) {
				return nil
			}
			return err
		}
	}
	err := pipeline.RunTogether(readInto(&marker, markerName), readInto(&suspended, suspendedMarkerName),
		func() (err error) {
			deleteMarker, err = store.GetPreparer(writer).PrepareFileDeletion(ctx, markerName)
			return err
		})
	if last := cmp.Or(marker, suspended); last != nil && err == nil {
		err = saveFileCounts(ctx, destination, writer, last)
	}
	if suspended != nil && err == nil {
		err = writer.DeleteMetadata(ctx, SuspensionDirectory)
	}
	if err != nil {
		return err
	}
	return deleteMarker(ctx)
}

func saveFileCounts(
	ctx context.Context, destination store.Metadata, writer store.MetadataWriter, marker *Marker,
) error {
	table, err := OpenFileList(ctx, destination)
	if err != nil {
		return err
	}
	saved := savedFileCounts{documentVersion, marker.ReceiptFileCounts, marker.LostRuns}
	saved.LostRuns = slices.Sorted(maps.Keys(saved.findLostRuns(table)))
	return writeDocument(ctx, writer.WriteMetadata, savedCountsName, saved)
}

// WriteSharedMarker is WriteMarker for the last writer of a shared root, whose runs table has. It sets the file counts.
func WriteSharedMarker(ctx context.Context, writer store.MetadataWriter, marker Marker, table *Table) error {
	saved, err := readDocument[savedFileCounts](ctx, table.destination, savedCountsName)
	if err != nil && !isUndecodable(err) {
		return err
	}
	marker.ReceiptFileCounts = table.CountStableFiles()
	if saved == nil {
		return WriteMarker(ctx, writer, marker)
	}
	lost := saved.findLostRuns(table)
	maps.Copy(marker.ReceiptFileCounts, lost)
	marker.LostRuns = slices.Sorted(maps.Keys(lost))
	if err := WriteMarker(ctx, writer, marker); err != nil {
		return err
	}
	return DeleteSavedCounts(ctx, writer)
}

// DeleteSavedCounts requires that a marker has the counts, or that a job for the whole root has compared all keys.
func DeleteSavedCounts(ctx context.Context, writer store.MetadataWriter) error {
	return store.DeleteMetadataFile(ctx, writer, savedCountsName)
}
