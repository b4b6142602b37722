// Package compare lists a source, compares it with the destinations and writes the job's manifest.
//
// Comparison has two steps, because it crosses a paid link with a long round trip. Each destination first streams
// a 12-byte fingerprint per object. Only the objects that fingerprints leave undecided are then inspected by name.
package compare

import (
	"context"

	"github.com/hopcopy/hopcopy/internal/wire"
)

// Destination tells a source gateway what one destination holds.
// InventoryServer answers its reads.
// Calls may be concurrent or repeated, and may reach different inventory servers. ListInventory is fastest when all of
// its calls reach the same one.
type Destination interface {
	ListInventory(ctx context.Context, request *wire.ListInventoryRequest) (*wire.ListInventoryResponse, error)
	ListRemoved(ctx context.Context, request *wire.ListRemovedRequest) (*wire.ListRemovedResponse, error)
	InspectObjects(ctx context.Context, request *wire.InspectObjectsRequest) (*wire.InspectObjectsResponse, error)
	// RecordExpectations stores keys for the check before the marker.
	RecordExpectations(ctx context.Context, request *wire.RecordExpectationsRequest) error
}

// Pages grow, so that a small job buys little of a large inventory and a large job needs few round trips.
const (
	firstPageLimit   = 16 << 10
	maxPageLimit     = 256 << 10
	pageGrowthFactor = 4
)

func growPageLimit(limit uint32) uint32 { return min(limit*pageGrowthFactor, maxPageLimit) }

// buildNextRequest returns the request for the page that follows page, or nil after the last page.
func buildNextRequest(request *wire.ListInventoryRequest, page *wire.ListInventoryResponse) *wire.ListInventoryRequest {
	if len(page.GetLastKey()) == 0 {
		return nil
	}
	return &wire.ListInventoryRequest{
		StartAfter: page.LastKey, LastKey: request.LastKey, Limit: growPageLimit(request.Limit), Salt: request.Salt,
	}
}
