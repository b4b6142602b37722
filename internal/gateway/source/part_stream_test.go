package source

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/dataplane/overlay"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A streamNetwork runs the deliveries of a fixture concurrently, as the ranges of a part require.
type streamNetwork struct {
	*fixture
	// intercept sees each chunk before a destination does. Its error replaces the reply.
	intercept func(destinationIndex int, body chunk.Body) error
}

func (n *streamNetwork) StartDelivery(ctx context.Context, delivery overlay.Delivery) error {
	sealed, err := delivery.Load(ctx)
	require.NoError(n.t, err)
	key := n.source.config.Key
	opened, err := key.OpenChunk(sealed.Bytes())
	require.NoError(n.t, err)
	go func() {
		defer sealed.Release()
		defer opened.Release()
		for index := range bitmask.IterateIndexes(delivery.Mask) {
			var reply []byte
			if err = n.intercept(index, opened.Body); err != nil {
				reply, err = key.SealReply(index, opened.ID, &wire.DestinationReply{Error: outcome.EncodeError(err)})
			} else {
				reply, err = n.destinations[index].HandleChunk(n.t.Context(), sealed.Bytes())
			}
			assert.NoError(n.t, err)
			delivery.OnAcknowledge(index, reply)
		}
		delivery.OnDone(nil)
	}()
	return nil
}

// streamObject streams three parts to destinations that have the memory for one.
func (f *fixture) streamObject(intercept func(destinationIndex int, body chunk.Body) error) error {
	f.source.layout.HasBucket, f.source.layout.TinyRangeBytes = true, units.MiB
	f.source.config.Network = &streamNetwork{f, intercept}
	f.source.compressor = nil // Its codecs are global, so they cannot be used in synctest bubbles.
	object := f.objects.PutObject("a", strings.Repeat("a", int(3*manifest.MinBucketPartSize)))
	_, err := f.acceptSegment(0, object).Run(f.t.Context(), f.t.Context())
	return err
}

func TestHeldPartsAreSentOnlyOnceEachDestinationHasMemory(t *testing.T) {
	f := createFixture(t)
	var mutex sync.Mutex
	var lastStreamID uint64
	reservations := map[uint64][]int{}
	require.NoError(t, f.streamObject(func(destinationIndex int, body chunk.Body) error {
		mutex.Lock()
		defer mutex.Unlock()
		if body.Reservation != nil {
			reservations[body.Reservation.StreamID] = append(reservations[body.Reservation.StreamID], destinationIndex)
			return nil
		}
		id := body.Part.Stream.ID
		assert.Equal(t, []int{0, 1}, reservations[id])
		assert.Contains(t, body.OpenStreams, chunk.OpenStream{ID: id, Mask: 3})
		assert.GreaterOrEqual(t, id, lastStreamID, "the ranges of two parts are interleaved")
		lastStreamID = id
		return nil
	}))
	require.Equal(t, []string{"a"}, f.listVerifiedKeys(0))
	require.Equal(t, []string{"a"}, f.listVerifiedKeys(1))
}

// In the order of the destinations, parts for different subsets of them could each hold the memory of one region and
// wait for that of another.
func TestHeldPartsReserveMemoryInTheOrderOfTheRegions(t *testing.T) {
	f := createFixture(t)
	locations := f.source.config.Assignment.GetSpec().GetDestinations()
	locations[0].Region, locations[1].Region = "west", "east"
	var indexes []int
	require.NoError(t, f.streamObject(func(destinationIndex int, body chunk.Body) error {
		if body.Reservation != nil && body.Reservation.StreamID == 1 {
			indexes = append(indexes, destinationIndex)
		}
		return nil
	}))
	require.Equal(t, []int{1, 0}, indexes)
}

func TestTransientFailuresOfStreamedPartsEndAsAnOutage(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		err = createFixture(t).streamObject(func(int, chunk.Body) error {
			return outcome.WithClass(outcome.Transient, errors.New("SlowDown"))
		})
		require.GreaterOrEqual(t, time.Since(startTime), maxRoundCount*failedPartDelay)
	})
	require.ErrorContains(t, err, "SlowDown")
	require.True(t, outcome.HasDestination(err))
	require.Equal(t, wire.TaskOutcome_TASK_OUTCOME_STORE_OUTAGE, outcome.BuildResult(err).GetOutcome())
}

// Amazon S3 closes a request whose body is idle for about 20 s, which discards the healthy destination's part.
func TestKnownBug675StalledDestinationLeavesTheRequestsOfOthersIdle(t *testing.T) {
	const stallDuration = 36 * time.Second
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		var longestWait time.Duration
		require.NoError(t, createFixture(t).streamObject(func(destinationIndex int, body chunk.Body) error {
			switch {
			case body.Part == nil:
			case destinationIndex == 1 && body.Part.Offset == 0:
				time.Sleep(stallDuration)
			case destinationIndex == 0 && body.Part.Offset == chunk.MaxOpenRangeCount*units.MiB:
				longestWait = time.Since(startTime)
			}
			return nil
		}))
		require.GreaterOrEqual(t, longestWait, stallDuration)
	})
}
