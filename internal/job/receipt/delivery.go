package receipt

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/scan"
	"github.com/hopcopy/hopcopy/internal/job/selection"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	deliveryDirectory        = "deliveries"
	unfinishedDirectory      = "unfinished"
	segmentCopyDirectory     = "segments"
	summaryFileName          = "delivery.json"
	checksumListSuffix       = ".b3"
	deliveryWriteConcurrency = 16
)

// deliveryFilePattern captures the job ID of a receipt file in a delivery record.
var deliveryFilePattern = regexp.MustCompile(
	`^` + deliveryDirectory + `/([^/]+)/(?:` + segmentCopyDirectory + `/)?` + recordfile.IndexPattern + `(?:-[0-9a-f]{32})?$`,
)

// Origin describes a job in the documents of a destination. Only JobID is known for a job of release c4617ce.
type Origin struct {
	JobID string `json:"job_id"`
	// Source has the form REGION=URL.
	Source   string   `json:"source,omitempty"`
	SourceID SourceID `json:"source_id,omitempty"`
	// SelectionID is a hash of the rules and the file list that apply to the destination, or empty if there are none.
	SelectionID string `json:"selection_id,omitempty"`
	// Directories is the job's range, without the directories that the destination's filter excludes.
	Directories selection.Directories `json:"directories,omitzero"`
	// Filters is nil in the documents of release b480bf6a and earlier ones.
	Filters *selection.Filters `json:"filters,omitempty"`
}

// Delivery is the summary of a delivery record: a copy of the receipts that one job wrote, which no later job changes.
type Delivery struct {
	FormatVersion int `json:"format_version"`
	Origin
	IsUnfinished bool      `json:"unfinished"`
	StartTime    time.Time `json:"start_time,omitzero"`
	EndTime      time.Time `json:"end_time,omitzero"`
	// FileCount and Digest identify the record's receipt files. Digest hashes their checksums in order.
	FileCount int    `json:"files"`
	Digest    string `json:"digest"`
}

func formatDeliveryDirectory(jobID string) string { return deliveryDirectory + "/" + jobID }

func formatDeliveryName(jobID string) string {
	return formatDeliveryDirectory(jobID) + "/" + summaryFileName
}

// ReadDelivery returns the summary of a job's delivery record, or nil if there is none.
func ReadDelivery(ctx context.Context, destination store.Metadata, jobID string) (*Delivery, error) {
	return readDocument[Delivery](ctx, destination, formatDeliveryName(jobID))
}

// computeRecordDigest returns the Digest of a record from the concatenated checksums of its receipt files.
func computeRecordDigest(checksums []byte) string {
	digest := checksum.HashObject(checksums)
	return hex.EncodeToString(digest[:])
}

// collectNames returns, in order, the names in the delivery record of jobID that isSelected accepts.
func collectNames(
	ctx context.Context, destination store.Metadata, jobID string, isSelected func(name string) bool,
) (names []string, err error) {
	err = listNames(destination, formatDeliveryDirectory(jobID), isSelected)(ctx, func(name string) error {
		names = append(names, name)
		return nil
	})
	return names, err
}

// listFiles returns the names of the record's receipt files, or ErrLost unless there are FileCount of them.
func (d *Delivery) listFiles(ctx context.Context, destination store.Metadata) (scan.Names, error) {
	names, err := collectNames(ctx, destination, d.JobID, deliveryFilePattern.MatchString)
	if err == nil && len(names) != d.FileCount {
		err = fmt.Errorf("%w: %s has %d receipt files, expected %d",
			ErrLost, formatDeliveryDirectory(d.JobID), len(names), d.FileCount)
	}
	return names, err
}

// listRecordFiles streams the receipt files of the delivery records below directory. It omits the copied files of a
// record without a summary, which may be obsolete.
func listRecordFiles(destination store.Metadata, directory string) pipeline.Stream[string] {
	lastSummaryName := ""
	return listNames(destination, directory, func(name string) bool {
		if path.Base(name) == summaryFileName {
			lastSummaryName = name
		}
		// The merged files precede the summary in the listing, and the copies follow it.
		fields := deliveryFilePattern.FindStringSubmatch(name)
		return fields != nil && (name < formatDeliveryName(fields[1]) || lastSummaryName == formatDeliveryName(fields[1]))
	})
}

// readChecksum returns the checksum of a receipt file, or ErrLost.
func readChecksum(ctx context.Context, destination store.Metadata, name string) ([]byte, error) {
	return readFile(ctx, destination, name, func(content []byte) ([]byte, error) {
		if _, err := fileFormat.Check(content); err != nil {
			return nil, err
		}
		return slices.Clone(recordfile.GetChecksum(content)), nil
	})
}

// listRecordedFiles returns the receipt files of the record of jobID, or ErrLost unless they agree with its summary.
func listRecordedFiles(ctx context.Context, destination store.Metadata, jobID string) (scan.Names, error) {
	delivery, err := ReadDelivery(ctx, destination, jobID)
	if delivery == nil && (err == nil || isUndecodable(err)) {
		err = fmt.Errorf("%w: the delivery record has no valid summary", ErrLost)
	}
	if err != nil {
		return nil, err
	}
	return delivery.listFiles(ctx, destination)
}

// checkRecordFiles returns ErrLost unless each of names in slice is intact, and has the checksum in its name.
func checkRecordFiles(ctx context.Context, destination store.Metadata, names scan.Names, slice *scan.Slice) error {
	check := func(ctx context.Context, name string) (string, error) {
		expected := parseChecksum(name)
		if len(expected) == 0 {
			return name, nil // checkRecordDigest reads it.
		}
		actual, err := readChecksum(ctx, destination, name)
		if err == nil && !bytes.Equal(actual, expected) {
			err = fmt.Errorf("%w: %s has the checksum %x", ErrLost, name, actual)
		}
		return name, err
	}
	checked := pipeline.Map(pipeline.StreamSlice(names.SelectRange(slice.Keys)), checkConcurrency, check)
	for name, err := range checked.Iterate(ctx) {
		if err != nil || slice.EndsAfter(name, scan.KeysPerName) {
			return err
		}
	}
	return nil
}

// checkRecordDigest returns ErrLost unless names, which have passed checkRecordFiles, have expectedDigest.
func checkRecordDigest(ctx context.Context, destination store.Metadata, names scan.Names, expectedDigest string) error {
	checksums := make([][]byte, len(names))
	err := pipeline.VisitIndexes(ctx, len(names), checkConcurrency, func(ctx context.Context, i int) (err error) {
		if checksums[i] = parseChecksum(names[i]); len(checksums[i]) == 0 {
			checksums[i], err = readChecksum(ctx, destination, names[i])
		}
		return err
	})
	if digest := computeRecordDigest(slices.Concat(checksums...)); err == nil && digest != expectedDigest {
		return fmt.Errorf("%w: the delivery record has digest %s, expected %s", ErrLost, digest, expectedDigest)
	}
	return err
}

// OpenDelivery returns the receipts of a delivery record. A missing or corrupt file ends a read with ErrLost.
func OpenDelivery(ctx context.Context, destination store.Metadata, delivery *Delivery) (*Table, error) {
	names, err := delivery.listFiles(ctx, destination)
	if err != nil {
		return nil, err
	}
	table, err := openFiles(ctx, destination, pipeline.StreamSlice(names))
	if err == nil {
		table.handleLoss = func(_ string, cause error) error { return cause }
	}
	return table, err
}

// OpenJobReceipts returns the receipts that jobID wrote: its delivery record, or its runs if it has none yet.
func OpenJobReceipts(ctx context.Context, destination store.Metadata, jobID string) (*Table, error) {
	record := listRecordFiles(destination, formatDeliveryDirectory(jobID))
	return openFiles(ctx, destination, listNames(destination, receiptDirectory, func(name string) bool {
		fields := fileNamePattern.FindStringSubmatch(name)
		return fields != nil && fields[3] == jobID
	}), record)
}

// OpenHistory is OpenTable with the delivery records of all jobs as its oldest runs, for use with LookupMatches.
func OpenHistory(ctx context.Context, destination store.Metadata) (*Table, error) {
	records := listRecordFiles(destination, deliveryDirectory)
	return openFiles(ctx, destination, records, ListFiles(destination))
}

// ListUnfinished returns the deliveries that ended unfinished, and that no later job has completed.
func ListUnfinished(ctx context.Context, destination store.Metadata) (unfinished []Delivery, _ error) {
	writers, err := listWriters(ctx, destination)
	for _, writer := range writers {
		if writer.IsUnfinished {
			unfinished = append(unfinished, writer)
		}
	}
	return unfinished, err
}

// KeepAsWriter records that delivery, although complete, may have written a key that has no receipt.
func KeepAsWriter(ctx context.Context, destination store.Metadata, delivery *Delivery) error {
	return writeDocument(ctx, destination.WriteMetadata, unfinishedDirectory+"/"+delivery.JobID, delivery)
}

// listWriters is ListUnfinished with the deliveries of KeepAsWriter.
func listWriters(ctx context.Context, destination store.Metadata) (deliveries []Delivery, err error) {
	names := listNames(destination, unfinishedDirectory, func(string) bool { return true })
	err = pipeline.Map(names, checkConcurrency, func(ctx context.Context, name string) (*Delivery, error) {
		delivery, err := readDocument[Delivery](ctx, destination, name)
		if isUndecodable(err) {
			return nil, nil
		}
		return delivery, err
	})(ctx, func(delivery *Delivery) error {
		if delivery != nil {
			deliveries = append(deliveries, *delivery)
		}
		return nil
	})
	return deliveries, err
}

// DeleteUnusedClaims deletes the claims of --deliver-once, unless an ended job may have published a key that has no
// receipt. The caller's own publications must have receipts.
func DeleteUnusedClaims(ctx context.Context, destination store.Metadata, writer store.MetadataWriter) error {
	for _, err := range destination.ListMetadata(ctx, unfinishedDirectory) {
		return err
	}
	return writer.DeleteMetadata(ctx, store.PublicationDirectory)
}

// Coverage states which selected keys a completed job may have left without a receipt.
type Coverage uint8

const (
	// CoversAllKeys means none.
	CoversAllKeys Coverage = iota
	// OmitsIncompleteKeys means the keys without a sentinel, which no count shows unless they have an object or a receipt.
	OmitsIncompleteKeys
	// DefersKeys means that the job has deferred at least one key.
	DefersKeys
)

// ResolveUnfinished clears the unfinished deliveries that the completed job covers, and returns the others. A key outside
// coverage may hold a write of theirs that has no receipt. So with DefersKeys the job covers none, and with
// OmitsIncompleteKeys they stay as the writers of KeepAsWriter. It removes the job's directories from those that it
// covers in part.
func ResolveUnfinished(
	ctx context.Context, destination store.Metadata, completed Origin, coverage Coverage,
) (remaining []Origin, err error) {
	deliveries, err := listWriters(ctx, destination)
	for i := 0; i < len(deliveries) && err == nil; i++ {
		delivery, name := &deliveries[i], unfinishedDirectory+"/"+deliveries[i].JobID
		coversSelection := completed.SelectionID == "" || completed.SelectionID == delivery.SelectionID
		coversKeys := delivery.SourceID == completed.SourceID && coversSelection && coverage != DefersKeys
		uncovered := slices.DeleteFunc(slices.Clone(delivery.Directories), completed.Directories.ContainsKey)
		if coversKeys && (completed.Directories.IsWholeRoot() || !uncovered.IsWholeRoot() && len(uncovered) == 0) {
			if coverage == CoversAllKeys {
				err = destination.DeleteMetadata(ctx, name)
			} else if delivery.IsUnfinished {
				delivery.IsUnfinished = false
				err = KeepAsWriter(ctx, destination, delivery)
			}
			continue
		}
		if coversKeys && coverage == CoversAllKeys && len(uncovered) < len(delivery.Directories) {
			delivery.Directories = uncovered
			err = writeDocument(ctx, destination.WriteMetadata, name, delivery)
		}
		if delivery.IsUnfinished {
			remaining = append(remaining, delivery.Origin)
		}
	}
	return remaining, err
}

// ListUnfinishedWriters returns the jobs that have ended unfinished, and those that own the destination, whose EndTime
// is zero. They may have written objects without receipts.
func ListUnfinishedWriters(ctx context.Context, destination store.Metadata) ([]Delivery, error) {
	writers, err := listWriters(ctx, destination)
	owner, ownerErr := readDocument[Owner](ctx, destination, ownerName)
	claims := []RangeClaim{{Owner: owner}}
	if owner.IsShared() {
		claims, ownerErr = ListRangeClaims(ctx, destination)
	}
	if errors.Is(ownerErr, store.ErrOutage) {
		return nil, ownerErr
	}
	for _, claim := range claims {
		if claim.Owner != nil {
			writers = append(writers, Delivery{Origin: claim.Owner.Origin, StartTime: claim.Owner.ClaimTime})
		}
	}
	return writers, cmp.Or(err, ctx.Err())
}
