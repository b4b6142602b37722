package destination

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A call may run again at another gateway while its first attempt is stalled, and the job may then publish the names
// that the call deletes. All attempts of one segment therefore share a store writer, which the first to finish fences.
// The listing of a later pass fences the writers of the segments that no attempt has finished. It finds them by
// empty files below deletionsDirectory:
//
//	JOB/PASS-START-SEGMENT   the writer of that segment may be open
//	JOB/PASS-listing         the pass has started to list, so no earlier pass may open a writer
//
// Both sides write their file before they list the directory, so at least one sees the other.
const (
	deletionsDirectory = "deletions"
	deletionPassFormat = "%010d-"
	listingRecordName  = "listing"
)

// A deletionFence orders the deletions of one pass with the job's later publications.
type deletionFence struct {
	target store.Store
	// writer is the gateway's own. It writes the files.
	writer *scopedWriter
	jobID  string
	pass   uint32
}

// useDeletionWriter calls write, which is idempotent, with the writer of a segment that may delete objects.
// It succeeds without a call if another attempt has finished the segment.
func (d *Destination) useDeletionWriter(ctx context.Context, target store.Store, pass *wire.Pass, segmentIndex uint64,
	isWithdrawal bool, write func(store.Writer) error,
) error {
	if !d.deletesObjects() {
		if !isWithdrawal {
			return d.writers.useWriter(ctx, write)
		}
		d.hasWithdrawnMarker.Store(true)
		withdraw := write
		write = func(writer store.Writer) error { return withdraw(d.tolerateDeniedWithdrawals(writer)) }
	}
	name := fmt.Sprintf("%d-%d", pass.GetStartUnixNanos(), segmentIndex)
	return d.writers.useScopedWriter(ctx, func(writer *scopedWriter) error {
		return deletionFence{target, writer, d.config.JobID, pass.GetNumber()}.runAttempt(ctx, name, write)
	})
}

// prepareListing is that of writerProvider. It also keeps the calls of earlier passes from deleting an object that the
// listing accepts, or that its pass publishes.
func (d *Destination) prepareListing(ctx context.Context, target store.Store) error {
	pass := d.tokens.getTopology().GetPass()
	writer, err := d.writers.prepareListing(ctx, target)
	if err != nil || writer == nil || pass <= 1 {
		return err
	}
	return deletionFence{target, writer, d.config.JobID, pass}.fenceEarlierPasses(ctx)
}

func (d *Destination) deletesObjects() bool {
	return d.policy.DeletesRemoved || len(d.config.Assignment.GetSpec().GetSelection().GetPublishLast()) > 0
}

func (f deletionFence) locateRecord(name string) string {
	return path.Join(deletionsDirectory, f.jobID, fmt.Sprintf(deletionPassFormat, f.pass)+name)
}

func formatDeletionWriterID(record string) string { return "deletion-" + path.Base(record) }

func (f deletionFence) runAttempt(ctx context.Context, name string, write func(store.Writer) error) error {
	record := f.locateRecord(name)
	if _, err := f.addRecord(ctx, record); err != nil {
		return err
	}
	writer, err := f.target.OpenWriter(ctx, f.writer.scopeID, formatDeletionWriterID(record))
	if errors.Is(err, store.ErrFenced) {
		// The segment is finished, unless the fence is of a later pass or of the whole job. The first case fails
		// listEarlierRecords, and the second closeRecord. The fence is repeated, because its author may have crashed.
		_, err = f.listEarlierRecords(ctx)
	} else if err == nil {
		err = errors.Join(write(writer), writer.Close())
	}
	if err != nil {
		return err
	}
	return f.closeRecord(ctx, record)
}

func (f deletionFence) fenceEarlierPasses(ctx context.Context) error {
	earlierRecords, err := f.addRecord(ctx, f.locateRecord(listingRecordName))
	for i := 0; i < len(earlierRecords) && err == nil; i++ {
		err = f.closeRecord(ctx, earlierRecords[i])
	}
	return err
}

// addRecord writes record, and then returns the result of listEarlierRecords.
func (f deletionFence) addRecord(ctx context.Context, record string) (earlierRecords []string, _ error) {
	if err := f.writer.WriteMetadata(ctx, record, nil); err != nil {
		return nil, err
	}
	return f.listEarlierRecords(ctx)
}

// listEarlierRecords returns the files of earlier passes. It fails if a later pass has one.
func (f deletionFence) listEarlierRecords(ctx context.Context) (records []string, _ error) {
	for record, err := range f.target.ListMetadata(ctx, path.Join(deletionsDirectory, f.jobID)) {
		if err != nil {
			return nil, err
		}
		var pass uint32
		if _, err := fmt.Sscanf(path.Base(record), deletionPassFormat, &pass); err != nil || pass == f.pass {
			continue
		}
		if pass > f.pass {
			return nil, outcome.WithClass(outcome.StateLost,
				fmt.Errorf("pass %d of the job has listed the destination, so pass %d is obsolete", pass, f.pass))
		}
		records = append(records, record)
	}
	return records, nil
}

// closeRecord fences the writer of record, and then deletes record.
func (f deletionFence) closeRecord(ctx context.Context, record string) error {
	if err := f.target.FenceWriter(ctx, f.writer.scopeID, formatDeletionWriterID(record)); err != nil {
		return err
	}
	return f.writer.DeleteMetadata(ctx, record)
}
