// Package decay estimates recent totals and rates from irregular samples, by exponential decay.
package decay

import (
	"cmp"
	"math"
	"time"
)

const defaultTimeConstant = 500 * time.Millisecond

// A Sum weights each sample by its age, so it rises as soon as a sample arrives. It reads no clock.
type Sum struct {
	// TimeConstant is the age at which a sample has the weight 1/e. Zero means 500 ms.
	TimeConstant time.Duration

	total          float64
	lastSampleTime time.Time
}

// AddSample adds amount at time now. A negative amount counts as zero.
func (s *Sum) AddSample(now time.Time, amount float64) {
	s.total = s.ComputeTotal(now) + max(amount, 0)
	s.lastSampleTime = now
}

// ComputeTotal returns the weighted sum at time now, or at the last sample if that is later.
func (s *Sum) ComputeTotal(now time.Time) float64 {
	if s.total == 0 || now.Equal(s.lastSampleTime) {
		return s.total
	}
	return s.total * math.Exp(-max(now.Sub(s.lastSampleTime).Seconds(), 0)/s.getTimeConstantSeconds())
}

// ComputePerSecond returns the moving average of the amount per second.
func (s *Sum) ComputePerSecond(now time.Time) float64 {
	return s.ComputeTotal(now) / s.getTimeConstantSeconds()
}

func (s *Sum) getTimeConstantSeconds() float64 {
	return cmp.Or(s.TimeConstant, defaultTimeConstant).Seconds()
}
