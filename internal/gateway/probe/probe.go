// Package probe measures the round-trip time and throughput of the link from a source gateway to destination 0.
package probe

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/buffer"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/overlay"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
)

const (
	roundTripCount = 5
	initialWindow  = 8
	// latencyTolerance keeps scheduling delays from closing the window on a short link.
	latencyTolerance = 100 * time.Millisecond
	// minChunkCount keeps the error from counting whole chunks to a few percent.
	minChunkCount = 48
	// The rate is taken between these parts of the acknowledgements, which excludes the ramp and the tail.
	rampShare, tailShare = 0.3, 0.9
)

// DiscardPayload is the receiving gateway's handler of chunks and calls.
func DiscardPayload[Payload any](context.Context, int, Payload) ([]byte, error) { return nil, nil }

// MeasureLink times calls on the idle link, then fills it with random chunks until a limit of spec is reached.
func MeasureLink(
	ctx context.Context, node *overlay.Node, spec *hopcopyv1.LinkProbe, chunkSize units.Bytes,
) (*hopcopyv1.LinkMeasurement, error) {
	chunkCount := int(units.Bytes(spec.GetMaxBytes()) / chunkSize)
	if chunkCount < minChunkCount {
		return nil, outcome.WithClass(
			outcome.Fatal,
			fmt.Errorf("the cap pays for %v on this link, and a measurement needs %v",
				units.Bytes(spec.GetMaxBytes()), minChunkCount*chunkSize),
		)
	}
	roundTripTime, err := measureRoundTripTime(ctx, node)
	if err != nil {
		return nil, err
	}
	times, err := sendChunks(ctx, node, chunkSize, chunkCount, units.ConvertSeconds(spec.GetSeconds()))
	if err != nil {
		return nil, outcome.WithClass(outcome.Interrupted, err)
	}
	steadyTimes := times[int(rampShare*float64(len(times))):int(tailShare*float64(len(times)))]
	return &hopcopyv1.LinkMeasurement{
		GbpsPerVm: float64(units.ComputeRate(chunkSize, fitInterval(steadyTimes))),
		RttMs:     roundTripTime.Seconds() * 1000,
	}, nil
}

// sendChunks returns the time of each acknowledgement. The window grows until queueing doubles a chunk's latency.
// Far more chunks in flight would share the connections and complete in bursts.
func sendChunks(
	ctx context.Context, node *overlay.Node, chunkSize units.Bytes, maxCount int, duration time.Duration,
) ([]time.Time, error) {
	type completion struct {
		start, end time.Time
		err        error
	}
	completions := make(chan completion, maxCount)
	load := buildChunkLoader(chunkSize)
	var times []time.Time
	window := initialWindow
	startedCount := 0
	minLatency := time.Hour
	for len(times) < minChunkCount || len(times) < maxCount && time.Since(times[0]) < duration {
		for ; startedCount < min(len(times)+window, maxCount); startedCount++ {
			start := time.Now()
			if err := node.StartDelivery(ctx, overlay.Delivery{
				Mask: 1, Size: chunkSize, Load: load, OnAcknowledge: func(int, []byte) {},
				OnDone: func(err error) { completions <- completion{start, time.Now(), err} },
			}); err != nil {
				return nil, err
			}
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case completed := <-completions:
			if completed.err != nil {
				return nil, completed.err
			}
			latency := completed.end.Sub(completed.start)
			minLatency = min(minLatency, latency)
			if latency < 2*minLatency+latencyTolerance {
				window++
			}
			times = append(times, completed.end)
		}
	}
	return times, nil
}

// fitInterval returns the least-squares slope of times against their indexes, because acknowledgements arrive in
// batches.
func fitInterval(times []time.Time) time.Duration {
	var covariance, variance float64
	for index, acknowledged := range times {
		centeredIndex := float64(index) - float64(len(times)-1)/2
		covariance += centeredIndex * acknowledged.Sub(times[0]).Seconds()
		variance += centeredIndex * centeredIndex
	}
	return units.ConvertSeconds(covariance / variance)
}

func measureRoundTripTime(ctx context.Context, node *overlay.Node) (time.Duration, error) {
	shortest := time.Hour
	for range roundTripCount {
		start := time.Now()
		if _, err := node.Call(ctx, 0, 0, nil); err != nil {
			return 0, err
		}
		shortest = min(shortest, time.Since(start))
	}
	return shortest, nil
}

func buildChunkLoader(size units.Bytes) func(context.Context) (*buffer.Buffer, error) {
	content := make([]byte, size)
	_, _ = rand.Read(content) // Read never fails.
	return func(context.Context) (*buffer.Buffer, error) {
		chunk := buffer.Get(int(size))
		copy(chunk.Bytes(), content)
		return chunk, nil
	}
}
