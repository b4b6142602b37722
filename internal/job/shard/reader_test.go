package shard

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/base/recordfile"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/store/local"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/stretchr/testify/require"
)

func writeTestSegment(t *testing.T, work store.Metadata, index uint64, attempt Attempt, key string) {
	send := decision.Decision{Action: decision.Send}
	segment := manifest.Segment{Entries: []manifest.Entry{manifest.BuildKeyEntry(key, manifest.RoleWhole, send, send)}}
	_, err := manifest.WriteSegment(t.Context(), work, "job", 1, index, attempt.Encode(0), segment)
	require.NoError(t, err)
}

func newReader(work store.Metadata) Reader {
	return Reader{Work: work, JobID: "job", Decode: manifest.DecodeSegment}
}

// describePass returns the key of each entry, and its failures by destination.
func describePass(t *testing.T, work store.Metadata) (descriptions []string, err error) {
	for segment, err := range newReader(work).StreamPass(1).Iterate(t.Context()) {
		if err != nil {
			return nil, err
		}
		for _, entry := range segment.Entries {
			description := entry.Key
			for index := range bitmask.IterateIndexes(entry.GetMask(decision.Fail)) {
				description += fmt.Sprintf(" %d:%s", index, entry.Decisions[index].Cause)
			}
			descriptions = append(descriptions, description)
		}
	}
	return descriptions, nil
}

func TestStreamPassSkipsUncommittedSegmentsOfEarlierAttempts(t *testing.T) {
	work := fakestore.New()
	for index, key := range map[uint64]string{0: "a", 1: "stale", 2: "stale", 3: "stale", 5: "stale"} {
		writeTestSegment(t, work, index, Attempt{Number: 1}, key)
	}
	writeTestSegment(t, work, 1, Attempt{Number: 2}, "b")
	writeTestSegment(t, work, 2, Attempt{Number: 2}, "c")
	descriptions, err := describePass(t, work)
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b", "c"}, descriptions)

	writeTestSegment(t, work, 4, Attempt{Number: 2}, "e")
	_, err = describePass(t, work)
	require.ErrorIs(t, err, manifest.ErrSegmentLost)
}

func TestStreamPassMergesTheFailuresOfTheLastTask(t *testing.T) {
	work := fakestore.New()
	writeTestSegment(t, work, 0, Attempt{Number: 1}, "a")
	failure := decision.Decision{Action: decision.Fail, Cause: "vanished"}
	for _, segmentTask := range []struct {
		failed   []manifest.Entry
		expected string
	}{
		{[]manifest.Entry{manifest.BuildKeyEntry("a", manifest.RoleWhole, failure, failure)}, "a 0:vanished 1:vanished"},
		{[]manifest.Entry{manifest.BuildKeyEntry("a", manifest.RoleWhole, decision.Decision{}, failure)}, "a 1:vanished"},
		{nil, "a"},
	} {
		require.NoError(t, manifest.WriteFailures(t.Context(), work, "job", 1, &wire.SegmentTask{}, segmentTask.failed))
		descriptions, err := describePass(t, work)
		require.NoError(t, err)
		require.Equal(t, []string{segmentTask.expected}, descriptions)
	}
}

func TestAttemptSupersedesOnlyTheFilesBelowItsLimit(t *testing.T) {
	work := fakestore.New()
	const second, third = 100 * IndexSpan, 200 * IndexSpan
	// The first attempt has split off the third shard, and then the second, whose split was not committed.
	for index, key := range map[uint64]string{0: "a", 1: "stale", 2: "stale", 2 * manifest.BlockSize: "stale"} {
		writeTestSegment(t, work, index, Attempt{Number: 1}, key)
	}
	writeTestSegment(t, work, third, Attempt{Number: 2}, "e")
	writeTestSegment(t, work, third+2*manifest.BlockSize, Attempt{Number: 2}, "g")
	writeTestSegment(t, work, second, Attempt{Number: 3, IndexLimit: third}, "stale")
	writeTestSegment(t, work, 1, Attempt{Number: 4, IndexLimit: third}, "b")
	writeTestSegment(t, work, second+IndexSpan, Attempt{Number: 5, IndexLimit: third}, "c")
	writeTestSegment(t, work, third+manifest.BlockSize, Attempt{Number: 6, MergesShards: true}, "f")
	descriptions, err := describePass(t, work)
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b", "c", "e", "f", "g"}, descriptions)
}

func TestSummariesMustCoverEachKeyOnce(t *testing.T) {
	work := fakestore.New()
	writeSummary := func(position, attempt uint64, keys store.KeyRange, sampleBytes int) {
		summary := &wire.ShardSummary{Keys: EncodeRange(keys), ContentSamples: make([]byte, sampleBytes)}
		require.NoError(t, WriteSummary(t.Context(), work, "job", 1, position*IndexSpan,
			Attempt{Number: attempt, IndexLimit: (position + 1) * IndexSpan}, summary))
	}
	readSizes := func() (sizes []int, err error) {
		err = StreamSummaries(work, "job", 1)(t.Context(), func(summary *wire.ShardSummary) error {
			sizes = append(sizes, len(summary.ContentSamples))
			return nil
		})
		return sizes, err
	}
	writeSummary(0, 1, store.KeyRange{LastKey: "a"}, 3*summaryPieceBytes)
	_, err := readSizes()
	require.ErrorIs(t, err, manifest.ErrSegmentLost)
	writeSummary(1, 2, store.KeyRange{StartAfter: "b"}, 1)
	_, err = readSizes()
	require.ErrorIs(t, err, manifest.ErrSegmentLost)
	writeSummary(0, 3, store.KeyRange{LastKey: "b"}, summaryPieceBytes)
	sizes, err := readSizes()
	require.NoError(t, err)
	require.Equal(t, []int{summaryPieceBytes, 1}, sizes)
}

// listNeededKeys returns the keys that pass 1 had to copy, and the number of reported losses.
func listNeededKeys(t *testing.T, work store.Metadata) (keys []string, lossCount int32) {
	var losses atomic.Int32
	needed := NewPreviousPasses(newReader(work), 2).StreamNeeded(store.KeyRange{}, false, func(error) { losses.Add(1) })
	for entry, err := range needed.Iterate(t.Context()) {
		require.NoError(t, err)
		keys = append(keys, entry.Key)
	}
	return keys, losses.Load()
}

func TestFailuresThatExceedOneFileAreReadAndReplaced(t *testing.T) {
	work, err := local.Open(t.TempDir(), local.SyncFiles) // A file and a directory cannot share a name here.
	require.NoError(t, err)
	defer work.Close()
	var entries, failed []manifest.Entry
	for i := range 600 {
		decisions := slices.Repeat([]decision.Decision{{Action: decision.Send}}, manifest.MaxDestinationCount)
		entries = append(entries, manifest.BuildKeyEntry(fmt.Sprintf("%04d", i), manifest.RoleWhole, decisions...))
		failed = append(failed, entries[i].Clone())
		failed[i].FailDestinations(math.MaxUint32, decision.TransferFailure, strings.Repeat("x", 1000))
	}
	_, err = manifest.WriteSegment(t.Context(), work, "job", 1, 0, Attempt{Number: 1}.Encode(0),
		manifest.Segment{Entries: entries})
	require.NoError(t, err)
	for i, failedCount := range []int{600, 100, 1, 100, 0} {
		task := &wire.SegmentTask{InspectFirst: i > 0}
		require.NoError(t, manifest.WriteFailures(t.Context(), work, "job", 1, task, failed[:failedCount]))
		for segment, err := range newReader(work).StreamPass(1).Iterate(t.Context()) {
			require.NoError(t, err)
			require.Len(t, segment.Entries, len(entries))
			for index, entry := range segment.Entries {
				require.Equal(t, index < failedCount, entry.GetMask(decision.Fail) == math.MaxUint32, entry.Key)
			}
		}
	}
}

func TestOversizedSegmentIsNotWritten(t *testing.T) {
	entry := manifest.BuildKeyEntry(strings.Repeat("k", 1<<20), manifest.RoleWhole) // Only its expansion is too large.
	_, err := manifest.WriteSegment(t.Context(), fakestore.New(), "job", 1, 0, nil,
		manifest.Segment{Entries: slices.Repeat([]manifest.Entry{entry}, 17)})
	require.ErrorIs(t, err, recordfile.ErrTooLarge)
}

func TestPreviousPassOmitsOnlyTheKeysOfALostFile(t *testing.T) {
	work := fakestore.New()
	for index, key := range map[uint64]string{0: "a", 1: "b", 2: "corrupt", 3: "d", 5: "f"} {
		writeTestSegment(t, work, index, Attempt{Number: 1}, key)
	}
	failed := manifest.BuildKeyEntry("b", manifest.RoleWhole, decision.Decision{Action: decision.Fail})
	require.NoError(t, manifest.WriteFailures(t.Context(), work, "job", 1, &wire.SegmentTask{Index: 1},
		[]manifest.Entry{failed}))
	files, _ := newReader(work).listSegments(t.Context(), 1)
	for _, name := range []string{files[1].failureNames[0], files[2].name} {
		require.NoError(t, work.WriteMetadata(t.Context(), name, []byte("corrupt")))
	}
	keys, lossCount := listNeededKeys(t, work)
	require.Equal(t, []string{"a", "b", "d", "f"}, keys)
	require.EqualValues(t, 2, lossCount)
}
