package pacing

import (
	"slices"
	"time"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	// IngressInterval is the time between two divisions of an ingress.
	IngressInterval = 100 * time.Millisecond
	// senderRateWeight is the weight of one interval in a sender's rate.
	senderRateWeight = 0.35
	// ingressShare leaves room for the other traffic of a VM, and for senders that exceed their limits briefly.
	ingressShare = 0.965
	// senderGrowth is the room of a sender to grow, which the others may use meanwhile.
	senderGrowth = 1.1
	// minFairShare is the part of an equal share with which an idle sender may start.
	minFairShare = 0.5
	// A full ingress allows ingressProbeGain for one round, and keeps the higher rate if half of that gain arrives.
	ingressRound     = time.Second
	ingressProbeGain = 0.08
	// A probe of a full ingress loses packets, so each one that fails doubles the rounds until the next.
	minIngressHoldCount = 8
	maxIngressHoldCount = 128
)

// An Ingress divides a VM's ingress among its senders. Each of them paces its own link, but together they would
// overflow one receiver, which only that receiver can see in time. See journal/receiver-assigned-rates.md.
// The rates are in bytes per second.
type Ingress struct {
	estimatedCapacity, foundCapacity float64
	roundBytes                       units.Bytes
	roundTime                        time.Duration
	isProbing                        bool
	holdCount, remainingHoldCount    int
}

// A Sender is one peer of an Ingress.
type Sender struct {
	// ReceivedBytes counts what has arrived since the last division.
	ReceivedBytes units.Bytes
	// Limit is the result of that division.
	Limit float64
	rate  float64
}

// SetCapacity raises the estimated capacity, because a lower estimate may only reflect these limits.
// Without an estimate, limits stay zero, which means none.
func (i *Ingress) SetCapacity(capacity units.Gbps) {
	i.estimatedCapacity = max(i.estimatedCapacity, ingressShare*capacity.BytesPerSecond())
}

// DivideCapacity sets max-min fair limits. elapsed is the time since its last call.
func (i *Ingress) DivideCapacity(senders []*Sender, elapsed time.Duration) {
	var usedRate float64
	rates := make([]float64, len(senders))
	for index, s := range senders {
		s.rate += senderRateWeight * (float64(s.ReceivedBytes)/elapsed.Seconds() - s.rate)
		i.roundBytes += s.ReceivedBytes
		s.ReceivedBytes = 0
		rates[index] = s.rate
		usedRate += s.rate
	}
	if i.roundTime += elapsed; i.roundTime >= ingressRound {
		i.finishRound()
	}
	if i.estimatedCapacity == 0 {
		return
	}
	capacity := max(i.estimatedCapacity, i.foundCapacity)
	if i.isProbing {
		capacity *= 1 + ingressProbeGain
	}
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

func (i *Ingress) finishRound() {
	rate, capacity := float64(i.roundBytes)/i.roundTime.Seconds(), max(i.estimatedCapacity, i.foundCapacity)
	i.roundBytes, i.roundTime = 0, 0
	switch {
	case i.isProbing && rate >= (1+ingressProbeGain/2)*capacity:
		i.foundCapacity, i.holdCount = rate, 0
	case i.isProbing:
		i.holdCount = min(max(2*i.holdCount, minIngressHoldCount), maxIngressHoldCount)
		i.isProbing, i.remainingHoldCount = false, i.holdCount
		i.foundCapacity = min(i.foundCapacity, ingressShare*rate)
	default:
		i.remainingHoldCount--
		i.isProbing = i.remainingHoldCount < 0 && rate >= probeUtilization*capacity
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
