package destination

import (
	"context"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/listing"
)

// SurveyInventory prepares the first inventory page of the listing that uses salt. It returns a sample if that page is
// also the last, and whether the destination has no object, no receipt and no other job's owner record.
// After an error it returns nil and false, and the source's inventory call reports the cause.
func (d *Destination) SurveyInventory(ctx context.Context, salt uint64) (sample *hopcopyv1.StoreSample, isEmpty bool) {
	target, err := d.config.GetStore()
	if err != nil {
		return nil, false
	}
	page, err := d.listInventory(ctx, target, listing.BuildFirstRequest(salt, nil))
	if err != nil {
		return nil, false
	}
	if sample = d.getResponder(target).GetSample(); sample != nil {
		sample.DestinationIndex = uint32(d.config.Index)
	}
	return sample, len(page.Fingerprints) == 0 && !page.HasOrphanReceipts
}
