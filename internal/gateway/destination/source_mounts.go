package destination

import (
	"context"
	"errors"
	"slices"

	"github.com/hopcopy/hopcopy/internal/base/pipeline"
	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A recordedMount is a file of compare.FormatMountDirectory that needs no further write in a pass.
type recordedMount struct {
	pass uint32
	name string
}

// recordReceiptMounts precedes the receipts of the objects on the mounts with names.
func (d *Destination) recordReceiptMounts(
	ctx context.Context, target store.Store, writer store.Writer, pass uint32, names []string,
) error {
	jobRecord := recordedMount{pass, compare.FormatJobRecordName(d.config.JobID)}
	if _, isRecorded := d.recordedMounts.Load(jobRecord); !isRecorded && d.policy.HasDirectorySource {
		// Only its first receipts may create the job's record. Earlier ones may be of another release, or have lost theirs.
		if pass > 1 {
			if hasReceipts, err := receipt.HasDeliveries(ctx, target, d.config.JobID); err != nil {
				return err
			} else if hasReceipts {
				d.recordedMounts.Store(jobRecord, nil)
			}
		}
		names = append(slices.Clip(names), jobRecord.name)
	}
	return pipeline.VisitIndexes(ctx, len(names), lookupConcurrency,
		func(ctx context.Context, i int) error {
			return d.writeMountRecord(ctx, writer, recordedMount{pass, names[i]})
		})
}

func (d *Destination) writeMountRecord(ctx context.Context, writer store.Writer, record recordedMount) error {
	if _, isRecorded := d.recordedMounts.Load(record); isRecorded {
		return nil
	}
	if err := writer.WriteMetadata(ctx, compare.FormatMountDirectory(d.policy.SourceID)+"/"+record.name, nil); err != nil {
		return err
	}
	d.recordedMounts.Store(record, nil)
	return nil
}

// recordListedMount covers the unchanged copies, which get no new receipt. A destination without a claim has none.
func (d *Destination) recordListedMount(ctx context.Context, target store.Store, pass uint32, name string) error {
	_, err := target.ReadMetadata(ctx, compare.FormatMountDirectory(d.policy.SourceID)+"/"+name)
	if !errors.Is(err, store.ErrNotFound) {
		return err
	}
	write := func() error {
		writer, err := d.writers.getListingWriter(ctx, target)
		if writer == nil || err != nil {
			return err
		}
		err = d.writeMountRecord(ctx, writer, recordedMount{pass, name})
		d.writers.dropFencedWriter(writer, err)
		return err
	}
	if err = write(); errors.Is(err, store.ErrFenced) { // The destination may have been emptied since the last pass.
		err = write()
	}
	return err
}
