package destination

import (
	"context"
	"errors"
	"slices"

	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/store"
)

// A recordedMount is an element of wire.WriteReceiptsRequest.MountNames that was stored in a pass.
type recordedMount struct {
	pass uint32
	name string
}

// recordSourceMounts precedes the receipts of the objects on those mounts. See journal/bug-295-remounted-source.md.
func (d *Destination) recordSourceMounts(ctx context.Context, writer store.Writer, pass uint32, names []string) error {
	for _, name := range names {
		if _, isRecorded := d.recordedMounts.Load(recordedMount{pass, name}); isRecorded {
			continue
		}
		if err := writer.WriteMetadata(ctx, compare.FormatMountDirectory(d.policy.SourceID)+"/"+name, nil); err != nil {
			return err
		}
		d.recordedMounts.Store(recordedMount{pass, name}, nil)
	}
	return nil
}

// recordListedMount covers the unchanged copies, which get no new receipt. A destination without a claim has none.
func (d *Destination) recordListedMount(ctx context.Context, target store.Store, pass uint32, name string) error {
	names, err := d.getInventoryServer(target).ListSourceMounts(ctx)
	if err != nil || slices.Contains(names, name) {
		return err
	}
	write := func() error {
		writer, err := d.writers.getListingWriter(ctx, target)
		if writer == nil || err != nil {
			return err
		}
		err = d.recordSourceMounts(ctx, writer, pass, []string{name})
		d.writers.dropFencedWriter(writer, err)
		return err
	}
	if err = write(); errors.Is(err, store.ErrFenced) { // The destination may have been emptied since the last pass.
		err = write()
	}
	return err
}
