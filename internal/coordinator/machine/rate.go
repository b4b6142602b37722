package machine

import (
	"cmp"
	"math"
	"time"

	"github.com/hopcopy/hopcopy/internal/units"
)

const defaultDecayTime = 500 * time.Millisecond

// decayingRate estimates a rate from irregular samples. It rises as soon as a sample arrives.
type decayingRate struct {
	// decayTime is the time constant. Zero means defaultDecayTime.
	decayTime  time.Duration
	total      float64
	lastSample time.Time
}

func (r *decayingRate) addSample(now time.Time, amount float64) {
	r.total, r.lastSample = r.computeTotal(now)+max(amount, 0), now
}

// computeTotal returns the sum of the samples, each weighted by its age.
func (r *decayingRate) computeTotal(now time.Time) float64 {
	return r.total * math.Exp(-max(now.Sub(r.lastSample).Seconds(), 0)/cmp.Or(r.decayTime, defaultDecayTime).Seconds())
}

func (r *decayingRate) computePerSecond(now time.Time) float64 {
	return r.computeTotal(now) / cmp.Or(r.decayTime, defaultDecayTime).Seconds()
}

// spendRate is in nanodollars per second.
type spendRate float64

func (r spendRate) computeCost(duration time.Duration) units.Money {
	return roundUpMoney(float64(r) * duration.Seconds())
}

func roundUpMoney(nanodollars float64) units.Money {
	return units.Money(min(math.Ceil(nanodollars), float64(units.MaxMoney)))
}

func scaleMoney(amount units.Money, factor float64) units.Money {
	return roundUpMoney(float64(amount) * factor)
}

func clamp[T cmp.Ordered](value, low, high T) T { return min(max(value, low), high) }
