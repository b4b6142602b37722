package destination

import (
	"context"
	"io/fs"

	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// restrictReceipts hides the receipts from the users who cannot read all of the pass's objects at the source,
// or from whom an earlier job has hidden them. It precedes each request that may write a key to the metadata.
func (d *Destination) restrictReceipts(ctx context.Context, pass *wire.Pass) error {
	var deniedBits fs.FileMode
	if pass.GetPrivateMasks().GetGroup()&(1<<d.config.Index) != 0 {
		deniedBits |= store.GroupBits
	}
	if pass.GetPrivateMasks().GetOther()&(1<<d.config.Index) != 0 {
		deniedBits |= store.OtherBits
	}
	hasRestricted := d.hasRestrictedReceipts.Load()
	appliedBits := fs.FileMode(d.deniedReceiptBits.Load())
	if deniedBits&^appliedBits == 0 && (hasRestricted || d.config.Assignment.GetSpec().GetDryRun()) {
		return nil
	}
	target, err := d.config.GetStore()
	if err == nil {
		err = receipt.RestrictAccess(ctx, target, deniedBits|appliedBits)
	}
	if err == nil {
		d.deniedReceiptBits.Or(uint32(deniedBits))
		d.hasRestrictedReceipts.Store(true)
	}
	return err
}
