package funding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestFinalLeasesGrowWhileNothingIsDelivered(t *testing.T) {
	const lease, remainingTime = 30 * time.Second, 2 * time.Second
	pricing := RentalPricing{Lease: lease}.ApplyRental(Rental{IsLeaseFinal: true})
	computeWorkTime := func(timeSinceProgress time.Duration) time.Duration {
		projection := Projection{Stage: Copying, RemainingTime: remainingTime, TimeSinceProgress: timeSinceProgress}
		return chooseWorkTime(&Budget{Projection: projection, pricing: pricing})
	}
	assert.Equal(t, remainingTime, computeWorkTime(0))
	assert.Greater(t, computeWorkTime(lease), 2*lease, "after one lease without a delivery")
	assert.Less(t, computeWorkTime(24*time.Hour), 10*lease, "a long outage must not tie up the cap")
}
