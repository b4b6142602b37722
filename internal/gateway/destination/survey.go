package destination

import (
	"context"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/listing"
)

// SurveyInventory returns the first inventory page of the listing that uses salt, and a sample if that page is also the last.
// After an error, such as another job's owner record, it returns neither, and the source's inventory call reports the cause.
func (d *Destination) SurveyInventory(ctx context.Context, salt uint64) (_ *hopcopyv1.ListInventoryResponse, sample *hopcopyv1.StoreSample) {
	target, err := d.config.GetStore()
	if err != nil {
		return nil, nil
	}
	page, err := d.listInventory(ctx, target, listing.BuildFirstRequest(salt, nil))
	if err != nil {
		return nil, nil
	}
	if sample = d.getResponder(target).GetSample(); sample != nil {
		sample.DestinationIndex = uint32(d.config.Index)
	}
	return page, sample
}
