package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// simulateSenders returns the last interval's rates of senders with demands, which are shares of testCapacity too.
func simulateSenders(ingress *Ingress, senders []*Sender, demands []float64, duration time.Duration) []float64 {
	rates := make([]float64, len(senders))
	for range duration / IngressInterval {
		var total float64
		for index, s := range senders {
			rates[index] = min(demands[index], s.Limit/testCapacity.BytesPerSecond())
			total += rates[index]
		}
		for index, s := range senders {
			s.ReceivedBytes = units.Bytes(rates[index] / max(total, 1) * float64(testCapacity.BytesIn(IngressInterval)))
		}
		ingress.DivideCapacity(senders, IngressInterval)
	}
	return rates
}

func TestIngressGivesWhatSlowSendersLeaveToTheOthers(t *testing.T) {
	var ingress Ingress
	ingress.SetCapacity(testCapacity)
	senders := []*Sender{{}, {}, {}, {}}
	require.InDeltaSlice(t, []float64{0.25, 0.25, 0.25, 0.25},
		simulateSenders(&ingress, senders, []float64{1, 1, 1, 1}, 2*time.Second), 0.015)
	require.InDeltaSlice(t, []float64{0, 0.1, 0.45, 0.45},
		simulateSenders(&ingress, senders, []float64{0, 0.1, 1, 1}, 2*time.Second), 0.025)
	require.InDeltaSlice(t, []float64{0.25, 0.25, 0.25, 0.25},
		simulateSenders(&ingress, senders, []float64{1, 1, 1, 1}, 6*time.Second), 0.015)
}

func TestIngressFindsACapacityAboveItsEstimate(t *testing.T) {
	var ingress Ingress
	ingress.SetCapacity(testCapacity / 2)
	require.InDeltaSlice(t, []float64{0.5, 0.5},
		simulateSenders(&ingress, []*Sender{{}, {}}, []float64{1, 1}, 20*time.Second), 0.025)
}

func TestFullIngressIsRarelyOverloadedAndStillFindsNewCapacity(t *testing.T) {
	var ingress Ingress
	ingress.SetCapacity(testCapacity)
	senders, demands := []*Sender{{}, {}}, []float64{1, 1}
	var overloadTime time.Duration
	for range time.Hour / IngressInterval {
		if rates := simulateSenders(&ingress, senders, demands, IngressInterval); rates[0]+rates[1] > 1 {
			overloadTime += IngressInterval
		}
	}
	require.Less(t, overloadTime, time.Hour/100)

	ingress.estimatedCapacity, ingress.foundCapacity = ingress.estimatedCapacity/2, 0 // As if the capacity had doubled.
	require.InDeltaSlice(t, []float64{0.5, 0.5}, simulateSenders(&ingress, senders, demands, 150*time.Second), 0.025)
}

func TestIngressWithoutAnEstimateSetsNoLimit(t *testing.T) {
	sender := &Sender{ReceivedBytes: units.MiB}
	new(Ingress).DivideCapacity([]*Sender{sender}, IngressInterval)
	require.Zero(t, sender.Limit)
}
