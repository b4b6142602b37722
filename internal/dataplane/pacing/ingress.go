package pacing

import (
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// IngressInterval is the time between two divisions of an ingress.
	IngressInterval = 100 * time.Millisecond
	// senderRateWeight is the weight of one interval in a sender's rate. The total's average is slower.
	senderRateWeight = 0.35
	totalRateWeight  = 0.2
	// senderGrowth is the room of a sender to grow, which the others may use meanwhile.
	senderGrowth = 1.1
	// minFairShare is the part of an equal share with which an idle sender may start.
	minFairShare = 0.5
	// capacityGrowth lets an ingress find a capacity above the estimated one.
	capacityGrowth = 1.04
)

// An Ingress divides a VM's ingress among its senders. Each of them paces its own link, but together they would
// overflow one receiver, which only that receiver can see in time. See journal/receiver-assigned-rates.md.
// The rates are in bytes per second.
type Ingress struct{ estimatedCapacity, totalRate float64 }

// A Sender is one peer of an Ingress.
type Sender struct {
	// ReceivedBytes counts what has arrived since the last division.
	ReceivedBytes units.Bytes
	// Limit is the result of that division.
	Limit float64
	rate  float64
}

// SetCapacity sets the estimated capacity. Without one, limits stay zero, which means none.
func (i *Ingress) SetCapacity(capacity units.Gbps) {
	i.estimatedCapacity = capacityShare * capacity.BytesPerSecond()
}

// DivideCapacity sets max-min fair limits. elapsed is the time since its last call.
func (i *Ingress) DivideCapacity(senders []*Sender, elapsed time.Duration) {
	var receivedRate, usedRate float64
	rates := make([]float64, len(senders))
	for index, s := range senders {
		sample := float64(s.ReceivedBytes) / elapsed.Seconds()
		s.ReceivedBytes = 0
		s.rate += senderRateWeight * (sample - s.rate)
		rates[index] = s.rate
		receivedRate += sample
		usedRate += s.rate
	}
	i.totalRate += totalRateWeight * (receivedRate - i.totalRate)
	if i.estimatedCapacity == 0 {
		return
	}
	capacity := max(i.estimatedCapacity, capacityGrowth*i.totalRate)
	level := computeFairLevel(capacity, rates)
	count := float64(len(senders))
	spareRate := max(capacity-usedRate, 0) / count
	for _, s := range senders {
		s.Limit = min(level, max(senderGrowth*s.rate+spareRate, minFairShare*capacity/count))
		if spareRate > 0 {
			s.Limit = max(s.Limit, s.rate+spareRate)
		}
	}
}

// computeFairLevel returns what each of the fastest senders gets if the slower ones keep their rates.
func computeFairLevel(capacity float64, rates []float64) (level float64) {
	slices.Sort(rates)
	for index, rate := range rates {
		if level = capacity / float64(len(rates)-index); senderGrowth*rate >= level {
			break
		}
		capacity -= rate
	}
	return level
}
