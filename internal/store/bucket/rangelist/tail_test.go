package rangelist

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each lane is one range of 30 pages, which the stride of the earlier pages does not divide.
func TestLastRangesOfAListingAreDivided(t *testing.T) {
	const pageCount, concurrency = 450, 24
	lanes := keyShape{"lanes", 90_000, bindFormat("run-%05d/"), func(i int) string {
		return fmt.Sprintf("L%04d/C%03d.1/s_%02d.bcl.gz", i/30000, i%30000/100, i%100)
	}}
	server := &fakeServer{keys: lanes.buildKeys(1000 * pageCount), pageSize: 1000}
	duration := server.requireCompleteListing(t, concurrency)
	t.Logf("%v for %d requests", duration, server.requestCount.Load())
	require.Less(t, duration, 50*pageLatency)
	require.Less(t, float64(server.requestCount.Load()), 1.25*pageCount)
}
