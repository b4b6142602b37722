package destination

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

const (
	testRangeBytes = units.KiB
	testRangeCount = 8
	testPartBytes  = testRangeCount * testRangeBytes
)

// A streamFixture streams the second part of an object, whose last range is short.
type streamFixture struct {
	t      *testing.T
	table  streamTable
	object store.WholeObject
	// streamID and openStreams are those of the next chunks.
	streamID    uint64
	openStreams []chunk.OpenStream
}

// runStreamTest calls beforeRead before the store reads and checks the whole part.
func runStreamTest(t *testing.T, beforeRead func(store.StreamedContent) error, test func(*streamFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &streamFixture{t: t, object: storetest.GenerateObject("key", 2*testPartBytes-5), streamID: 1}
		f.table.tokens = &tokenValidator{}
		f.table.tokens.setTopology(&wire.Topology{Peers: []*wire.Peer{{Id: "source"}}})
		f.table.writePart = func(_ context.Context, upload store.Upload, part store.Part, content *partStream) error {
			assert.NoError(t, upload.ValidatePart(part, content.GetLength()))
			if err := beforeRead(content); err != nil {
				return err
			}
			actual, err := io.ReadAll(io.NewSectionReader(content, 0, int64(part.Length)))
			if err == nil {
				expected := f.object.Content[testPartBytes:]
				digest, crc := content.GetChecksums()
				assert.True(t, bytes.Equal(expected, actual))
				assert.Equal(t, checksum.HashPart(expected, testPartBytes), digest)
				assert.Equal(t, computeCRC(expected), crc)
				time.Sleep(time.Second)
			}
			return err
		}
		test(f)
		f.table.workers.Wait()
	})
}

func computeCRC(content []byte) []byte {
	crc := checksum.CRC32C.NewHash()
	crc.Write(content)
	return crc.Sum(nil)
}

type alteredContent struct{ store.Bytes }

func (alteredContent) ReadAt([]byte, int64) (int, error) { return 0, chunk.ErrInvalid }

// sendRange returns the channel of the handler's result, once all goroutines wait.
func (f *streamFixture) sendRange(index int, isAltered bool) chan error {
	part, content := storetest.SplitObject(f.object, testRangeBytes).GetPart(testRangeCount + index)
	described := &chunk.Part{
		Part: part, Upload: store.Upload{Source: f.object.Source, PartSize: testRangeBytes}, CRC32C: computeCRC(content),
		Stream: chunk.Stream{ID: f.streamID, PartSize: testPartBytes},
	}
	var supplied store.Content = store.Bytes(content)
	if isAltered {
		supplied = alteredContent{content}
	}
	result := make(chan error, 1)
	body := chunk.Body{Part: described, Token: &wire.FencingToken{GatewayId: "source"}, OpenStreams: f.openStreams}
	go func() { result <- f.table.handleRange(f.t.Context(), body, supplied) }()
	synctest.Wait()
	return result
}

// sendRanges sends the ranges from firstIndex on, and requires that the part is staged.
func (f *streamFixture) sendRanges(firstIndex int) {
	for index := firstIndex; index < testRangeCount; index++ {
		require.NoError(f.t, <-f.sendRange(index, false))
	}
}

// sendReservation is like sendRange.
func (f *streamFixture) sendReservation() chan error {
	result := make(chan error, 1)
	body := chunk.Body{
		Reservation: &chunk.Reservation{StreamID: f.streamID, Length: testPartBytes},
		Token:       &wire.FencingToken{GatewayId: "source"}, OpenStreams: f.openStreams,
	}
	go func() { result <- f.table.handleReservation(f.t.Context(), body) }()
	synctest.Wait()
	return result
}

func readNothing(store.StreamedContent) error { return nil }

func TestRangesInAnyOrderAreAcknowledgedOnceReadAndTheLastOnceDurable(t *testing.T) {
	runStreamTest(t, readNothing, func(f *streamFixture) {
		results := map[int]chan error{}
		for _, index := range []int{2, 1, 3, 0, 1, 5, 4, 7, 6} {
			results[index] = f.sendRange(index, false)
		}
		for index := range testRangeCount - 1 {
			require.Len(f.t, results[index], 1)
			require.NoError(f.t, <-results[index])
		}
		require.Empty(f.t, results[testRangeCount-1])
		require.NoError(f.t, <-results[testRangeCount-1])
	})
}

func TestAlteredRangeIsReplacedWithoutEndingItsStream(t *testing.T) {
	runStreamTest(t, readNothing, func(f *streamFixture) {
		f.sendRange(0, false)
		require.ErrorIs(f.t, <-f.sendRange(1, true), chunk.ErrInvalid)
		f.sendRanges(1)
	})
}

func TestOnlyTheFirstRangeCanBeReadAgain(t *testing.T) {
	for readBytes, expected := range map[units.Bytes]error{testRangeBytes: nil, testRangeBytes + 1: errRangeDiscarded} {
		failAttempt := func(content store.StreamedContent) error {
			_, err := content.ReadAt(make([]byte, readBytes), 0)
			return err
		}
		runStreamTest(t, failAttempt, func(f *streamFixture) {
			for index := range testRangeCount - 1 {
				f.sendRange(index, false)
			}
			require.ErrorIs(f.t, <-f.sendRange(testRangeCount-1, false), expected)
		})
	}
}

func TestStreamWithoutItsEarlierRangesIsRejected(t *testing.T) {
	runStreamTest(t, readNothing, func(f *streamFixture) {
		require.ErrorIs(f.t, <-f.sendRange(chunk.MaxOpenRangeCount-1, false), errRangeTimeout)
	})
	runStreamTest(t, readNothing, func(f *streamFixture) {
		earlier := f.sendRange(1, false)
		require.ErrorIs(f.t, <-f.sendRange(chunk.MaxOpenRangeCount, false), errStreamMoved)
		require.ErrorIs(f.t, <-earlier, errStreamMoved)
	})
}

func TestStoreErrorAnswersEveryRange(t *testing.T) {
	expected := errors.New("denied")
	runStreamTest(t, func(store.StreamedContent) error { return expected }, func(f *streamFixture) {
		for _, result := range []chan error{f.sendRange(1, false), f.sendRange(0, false), f.sendRange(2, false)} {
			require.ErrorIs(f.t, <-result, expected)
		}
	})
}

func TestStreamOutlastsAStallThatKeepsTheSession(t *testing.T) {
	runStreamTest(t, readNothing, func(f *streamFixture) {
		require.NoError(f.t, <-f.sendRange(0, false))
		time.Sleep(time.Minute)
		f.sendRanges(1)
	})
}

func TestStreamWaitsWhileASlowSourceSendsOtherStreams(t *testing.T) {
	runStreamTest(t, readNothing, func(f *streamFixture) {
		f.openStreams = []chunk.OpenStream{{ID: 1, Mask: 1}, {ID: 2, Mask: 1}}
		require.NoError(f.t, <-f.sendRange(0, false))
		f.streamID = 2
		for index := range testRangeCount {
			time.Sleep(rangeTimeout - 2*time.Second)
			require.NoError(f.t, <-f.sendRange(index, false))
		}
		f.streamID = 1
		f.sendRanges(1)
	})
}

func TestStreamEndsWithoutATimeoutWhenItsSourceStopsSendingIt(t *testing.T) {
	sendOtherStream := func(openStreams ...chunk.OpenStream) func(*streamFixture) {
		return func(f *streamFixture) {
			f.streamID, f.openStreams = 2, append([]chunk.OpenStream{{ID: 2, Mask: 1}}, openStreams...)
			f.sendRanges(0)
		}
	}
	for _, stopStream := range []func(*streamFixture){
		sendOtherStream(),
		sendOtherStream(chunk.OpenStream{ID: 1, Mask: 2}),
		func(f *streamFixture) { f.table.tokens.setTopology(&wire.Topology{}) },
	} {
		runStreamTest(t, readNothing, func(f *streamFixture) {
			waiting := f.sendRange(1, false)
			stopStream(f)
			require.ErrorIs(f.t, <-waiting, errStreamClosed)
		})
	}
}

func TestOlderListOfOpenStreamsDoesNotCloseANewerStream(t *testing.T) {
	runStreamTest(t, readNothing, func(f *streamFixture) {
		f.streamID = 2
		require.NoError(f.t, <-f.sendRange(0, false))
		f.streamID, f.openStreams = 1, []chunk.OpenStream{{ID: 1, Mask: 1}}
		f.sendRanges(0)
		f.streamID, f.openStreams = 2, nil
		f.sendRanges(1)
	})
}

func TestHeldPartWaitsForMemoryWithoutATimeout(t *testing.T) {
	for _, maxHeldBytes := range []units.Bytes{testRangeBytes, 2*testPartBytes - 1} {
		runStreamTest(t, readNothing, func(f *streamFixture) {
			f.table.heldParts = NewHeldPartPool(maxHeldBytes)
			require.NoError(f.t, <-f.sendReservation())
			f.streamID, f.openStreams = 2, []chunk.OpenStream{{ID: 1, Mask: 1}, {ID: 2, Mask: 1}}
			second := f.sendReservation()
			f.streamID, f.openStreams = 1, nil
			for index := range testRangeCount {
				time.Sleep(rangeTimeout / 2)
				require.Empty(f.t, second)
				require.NoError(f.t, <-f.sendRange(index, false))
			}
			require.NoError(f.t, <-second)
			f.streamID = 2
			f.sendRanges(0)
		})
	}
}

func TestHeldPartWithoutAReservationIsRejected(t *testing.T) {
	runStreamTest(t, readNothing, func(f *streamFixture) {
		f.table.heldParts = NewHeldPartPool(testPartBytes)
		require.ErrorIs(f.t, <-f.sendRange(0, false), errStreamMoved)
	})
}
