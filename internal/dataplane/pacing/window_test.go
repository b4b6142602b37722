package pacing

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

const (
	stageChunkBytes  = 4 * units.MB
	stageFloorChunks = 8
	// stageServiceTime gives the stage a capacity of 1,000 chunks a second.
	stageServiceTime = time.Millisecond
)

type stagedChunk struct{ startTime, endTime time.Time }

// A simulatedStage serves chunks one at a time, and then delays each. Its supply of chunks is unlimited.
type simulatedStage struct {
	window        Window
	now, freeTime time.Time
	// chunks is ordered by endTime.
	chunks []stagedChunk
}

// runFor returns the share of the stage's capacity that was used, and the mean number of chunks in the stage.
func (s *simulatedStage) runFor(duration time.Duration, drawLatency func() time.Duration) (share, meanCount float64) {
	if s.now.IsZero() {
		s.now = time.Unix(1e9, 0)
	}
	for endTime := s.now.Add(duration); s.now.Before(endTime); s.chunks = s.chunks[1:] {
		limit := s.window.ScaleBytes(max(s.window.PredictBytes(), stageFloorChunks*stageChunkBytes))
		for units.Bytes(len(s.chunks))*stageChunkBytes < limit {
			s.freeTime = s.now.Add(max(s.freeTime.Sub(s.now), 0) + stageServiceTime)
			added := stagedChunk{s.now, s.freeTime.Add(drawLatency())}
			index, _ := slices.BinarySearchFunc(s.chunks, added,
				func(a, b stagedChunk) int { return a.endTime.Compare(b.endTime) })
			s.chunks = slices.Insert(s.chunks, index, added)
		}
		first := s.chunks[0]
		meanCount += float64(len(s.chunks)) * float64(first.endTime.Sub(s.now)) / float64(duration)
		share += float64(stageServiceTime) / float64(duration)
		s.now = first.endTime
		s.window.RecordChunk(stageChunkBytes, first.startTime, s.now.Sub(first.startTime), s.now)
	}
	return share, meanCount
}

func fixLatency(latency time.Duration) func() time.Duration {
	return func() time.Duration { return latency }
}

func TestWindowFillsASaturatedStageWithoutAGrowingQueue(t *testing.T) {
	var random *rand.Rand
	for name, drawLatency := range map[string]func() time.Duration{
		"constant":    fixLatency(200 * time.Millisecond),
		"exponential": func() time.Duration { return units.ConvertSeconds(0.2 * random.ExpFloat64()) },
		"stalls": func() time.Duration {
			if random.IntN(100) == 0 {
				return 10 * time.Second
			}
			return 100 * time.Millisecond
		},
	} {
		t.Run(name, func(t *testing.T) {
			const productCount = 200
			random = rand.New(rand.NewPCG(1, 1))
			var stage simulatedStage
			stage.runFor(time.Minute, drawLatency)
			share, meanCount := stage.runFor(10*time.Minute, drawLatency)
			require.Greater(t, share, 0.9)
			require.Less(t, meanCount, 3.0*productCount)
		})
	}
}

func TestWindowFollowsAChangeOfLatency(t *testing.T) {
	var stage simulatedStage
	for _, latency := range []time.Duration{200, 20, 40, 400, 700, 50} {
		latency *= time.Millisecond
		share, _ := stage.runFor(2*time.Minute, fixLatency(latency))
		require.Greater(t, share, 0.85, "after the change to %v", latency)
		stage.runFor(2*time.Minute, fixLatency(latency))
		share, meanCount := stage.runFor(time.Minute, fixLatency(latency))
		require.Greater(t, share, 0.95, "latency %v", latency)
		require.Less(t, meanCount, 3*float64(latency/stageServiceTime), "latency %v", latency)
	}
}
