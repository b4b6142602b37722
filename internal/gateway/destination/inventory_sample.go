package destination

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/gateway/compare"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// SampleInventory returns the first inventory page of the listing that uses salt, and a sample if that page is also the
// last. After an error, such as another job's owner record, it returns neither, and the source's inventory call reports
// the cause.
func (d *Destination) SampleInventory(
	ctx context.Context, salt uint64,
) (_ *wire.ListInventoryResponse, sample *wire.StoreSample) {
	target, err := d.config.GetStore()
	if err != nil {
		return nil, nil
	}
	page, err := d.listInventory(ctx, target, compare.BuildFirstRequest(salt, []byte(d.policy.StartAfter)))
	if err != nil {
		return nil, nil
	}
	sample = d.getInventoryServer(target).GetSample(salt)
	if sample != nil {
		sample.DestinationIndex = uint32(d.config.Index)
	}
	return page, sample
}
