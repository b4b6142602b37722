package compare

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/plan/forecast"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// blockedDestination delays its inventory until release is closed.
type blockedDestination struct {
	Destination
	release chan struct{}
}

func (d blockedDestination) ListInventory(
	ctx context.Context, request *wire.ListInventoryRequest,
) (*wire.ListInventoryResponse, error) {
	<-d.release
	return d.Destination.ListInventory(ctx, request)
}

func TestSamplesPredictTheComparisonBeforeAnyInventoryArrives(t *testing.T) {
	f := newFixture(t)
	f.addObjects(3000)
	f.runJob()
	for i := 3000; i < 12000; i++ {
		f.source.PutObject(formatKey(i), "x")
	}
	var sourceSample *wire.StoreSample
	release := make(chan struct{})
	f.config.Salt = 1
	f.config.Destinations[0] = blockedDestination{f.destinations[0], release}
	f.config.EmitSample = func(sample *wire.StoreSample) {
		sourceSample = sample
		close(release)
	}
	f.listJob()
	require.EqualValues(t, 12000, sourceSample.SourceDemand.Payload.Bytes)
	estimate := forecast.CompareSamples(sourceSample, []*wire.StoreSample{f.destinations[0].inventoryServer.GetSample(1)})
	require.InDelta(t, 0.75, estimate.MissingFractions[1], 0.06)
}

func TestStoresBeyondOnePageHaveNoSample(t *testing.T) {
	f := newFixture(t)
	f.addObjects(firstPageLimit + 1)
	f.config.EmitSample = func(*wire.StoreSample) { t.Error("the source has a sample, expected none") }
	f.runJob()
	f.config.Salt = 1
	f.listJob()
	require.Nil(t, f.destinations[0].inventoryServer.GetSample(1))
}
