package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/hopcopy/hopcopy/internal/store"
)

// probedKey need not exist, because "not found" is an answer too.
const probedKey = "hopcopy-probe"

// probeStore makes one read request to the store at locationIndex in JobSpec.ListLocations.
func (o *storeOpener) probeStore(ctx context.Context, locationIndex int) error {
	locations := o.assignment.GetSpec().ListLocations()
	if locationIndex >= len(locations) {
		return fmt.Errorf("location_index is %d, expected less than %d", locationIndex, len(locations))
	}
	opened, err := o.prepareStore(locations[locationIndex])()
	if err != nil {
		return err
	}
	if _, err := opened.Stat(ctx, probedKey); !errors.Is(err, store.ErrNotFound) {
		return err
	}
	return nil
}
