package compare

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// unreadableDestination fails ListInventory and InspectObjects with errInjected.
type unreadableDestination struct{ Destination }

func (unreadableDestination) ListInventory(
	context.Context, *wire.ListInventoryRequest,
) (*wire.ListInventoryResponse, error) {
	return nil, errInjected
}

func (unreadableDestination) InspectObjects(
	context.Context, *wire.InspectObjectsRequest,
) (*wire.InspectObjectsResponse, error) {
	return nil, errInjected
}

func TestErrorsNumberDestinationsFromOne(t *testing.T) {
	f := newFixture(t)
	f.addObjects(1)
	entries := f.listJob()
	f.config.Destinations[1] = unreadableDestination{f.destinations[1]}

	f.startJob()
	require.ErrorContains(t, runListing(t.Context(), f.config), "read the inventory of destination 2:")
	_, err := f.newReconciler().Reconcile(t.Context(), entries)
	require.ErrorContains(t, err, "inspect objects at destination 2:")
}
