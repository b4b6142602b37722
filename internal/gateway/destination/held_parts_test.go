package destination

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// A holdingFixture is a destination whose store needs whole parts.
type holdingFixture struct {
	*streamFixture
	// contents receives each part that the store writes. It stays in memory until a send to writeResults.
	contents     chan store.Bytes
	writeResults chan error
}

// runHoldingTest passes two destinations of a gateway that has the memory for one part.
func runHoldingTest(t *testing.T, test func(first, second *holdingFixture)) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewHeldPartPool(testPartBytes)
		createFixture := func() *holdingFixture {
			f := &holdingFixture{
				streamFixture: &streamFixture{t: t, object: storetest.GenerateObject("key", 2*testPartBytes-5), streamID: 1},
				contents:      make(chan store.Bytes, 1), writeResults: make(chan error),
			}
			f.table.heldParts, f.table.tokens = pool, &tokenValidator{}
			f.table.tokens.setTopology(&wire.Topology{Peers: []*wire.Peer{{Id: "source"}}})
			f.table.writePart = func(_ context.Context, _ store.Upload, _ store.Part, stream *partStream) error {
				content, err := stream.readWholePart()
				if err != nil {
					return err
				}
				f.contents <- content
				return <-f.writeResults
			}
			return f
		}
		first, second := createFixture(), createFixture()
		test(first, second)
		for _, f := range []*holdingFixture{first, second} {
			f.table.tokens.setTopology(&wire.Topology{})
			f.table.workers.Wait()
		}
		require.Empty(t, pool.parts)
		require.True(t, pool.memory.TryAcquire(int64(testPartBytes)))
	})
}

// sendWholePart sends the ranges from firstIndex on, and returns what the store is writing.
func (f *holdingFixture) sendWholePart(firstIndex int) store.Bytes {
	for index := firstIndex; index < testRangeCount; index++ {
		f.sendRange(index, false)
	}
	content := <-f.contents
	require.EqualValues(f.t, f.object.Content[testPartBytes:], content)
	return content
}

func (f *holdingFixture) finishWrite() {
	f.writeResults <- nil
	synctest.Wait()
}

func TestDestinationsOfAGatewayShareOneCopyOfAHeldPart(t *testing.T) {
	runHoldingTest(t, func(first, second *holdingFixture) {
		require.NoError(t, <-first.sendReservation())
		require.NoError(t, <-second.sendReservation())
		require.Same(t, &first.sendWholePart(0)[0], &second.sendWholePart(0)[0])
		first.finishWrite()
		first.streamID = 2
		next := first.sendReservation()
		require.Empty(t, next, "the second destination still writes from the memory")
		second.finishWrite()
		require.NoError(t, <-next)
	})
}

func TestAlteredRangeDoesNotReachASharedPart(t *testing.T) {
	runHoldingTest(t, func(first, second *holdingFixture) {
		require.NoError(t, <-first.sendReservation())
		require.NoError(t, <-second.sendReservation())
		require.ErrorIs(t, <-first.sendRange(0, true), chunk.ErrInvalid)
		second.sendWholePart(0)
		require.NoError(t, <-first.sendRange(0, true), "the shared part has the range")
		first.sendWholePart(1)
		first.finishWrite()
		second.finishWrite()
	})
}

func TestDestinationRejectsASharedPartWithAnotherDigest(t *testing.T) {
	runHoldingTest(t, func(first, second *holdingFixture) {
		require.NoError(t, <-first.sendReservation())
		require.NoError(t, <-second.sendReservation())
		require.NoError(t, <-first.sendRange(0, false))
		second.object.Content[testPartBytes]++
		require.ErrorIs(t, <-second.sendRange(0, false), store.ErrCorrupt)
	})
}

func TestReservationOutlastsTheDestinationThatAskedFirst(t *testing.T) {
	runHoldingTest(t, func(first, second *holdingFixture) {
		require.NoError(t, <-second.sendReservation())
		second.sendWholePart(0)
		first.streamID, second.streamID = 2, 2
		abandoned, waiting := first.sendReservation(), second.sendReservation()
		first.table.tokens.setTopology(&wire.Topology{})
		require.ErrorIs(t, <-abandoned, errStreamClosed)
		second.finishWrite()
		require.NoError(t, <-waiting)
	})
}
