package receipt

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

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
	// runSiblingIntents extends runSiblings by a character that precedes those of rand.Text.
	runSiblingIntents = runSiblings + "-"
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
	if id.Run != "" {
		return writeContent(ctx, destination, name, content)
	}
	// A job's writer replaces only the version that it has seen, and a reader ignores a file of a compacted run.
	repeatableCtx := store.WithRepeatableWrites(ctx)
	if len(receipts) < minCopiedReceiptCount {
		return writeContent(repeatableCtx, destination, name, content)
	}
	copied := fileContent{appendChecksum(formatCopyPrefix(id.JobID, name), recordfile.GetChecksum(content)), receipts}
	var writes errgroup.Group
	writes.Go(func() error { return writeContent(repeatableCtx, destination, name, content) })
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
