package manifest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// listShard returns the outputs of entries after checkpoint, and the shard's final state with one element per sentinel.
func listShard(t *testing.T, checkpoint *wire.ListCheckpoint, entries []Entry) (outputs []Output, final []any) {
	segmenter := NewSegmenter(directoryLayout, func(output Output) error {
		outputs = append(outputs, output)
		return nil
	})
	require.NoError(t, segmenter.RestoreCheckpoint(checkpoint))
	for _, entry := range entries {
		if entry.Key > string(checkpoint.GetLastKey()) {
			require.NoError(t, segmenter.AddEntry(entry.Clone(), isSentinel(entry)))
		}
	}
	summary, err := segmenter.FinishShard(entries[len(entries)-1].Key)
	require.NoError(t, err)
	for _, directory := range append(summary.ClosedDirectories, summary.OpenDirectories...) {
		final = append(final, directory.FirstSegment, directory.ReservedIndex, string(directory.States))
		for _, batch := range directory.Sentinels {
			segment, err := DecodeSegment(batch)
			require.NoError(t, err)
			for _, entry := range segment.Entries {
				final = append(final, entry)
			}
		}
	}
	return outputs, final
}

func listSegments(outputs []Output) (segments []Segment) {
	for _, output := range outputs {
		segments = append(segments, output.Segment)
	}
	return segments
}

func TestListingResumesWithAnyNumberOfOpenSentinels(t *testing.T) {
	// The shard begins in a/, contains b/, and ends in c/. The root has sentinels between them.
	var entries []Entry
	for _, prefix := range []string{"a/", "a0", "b/", "b/sub/", "b0", "c/"} {
		for index := range 3 * maxOpenSentinelCount {
			entries = append(entries, buildSizedEntry(fmt.Sprintf("%s%03d.bai", prefix, index), 3, 0))
			if index%50 == 0 {
				entries = append(entries, buildSizedEntry(fmt.Sprintf("%s%03d.bam", prefix, index), units.GiB, 1))
			}
		}
	}
	start := &wire.ListCheckpoint{LastKey: []byte("a/0"), InheritedCount: 2}
	outputs, expectedFinal := listShard(t, start, entries)
	work, overflowCount := fakestore.New(), 0
	for index, output := range outputs {
		require.NoError(t, WriteSentinelFiles(t.Context(), work, "job", 1, output.SentinelFiles))
		if string(output.Checkpoint.GetOpenSentinels()) != overflowMarker {
			continue
		}
		overflowCount++
		require.Less(t, proto.Size(output.Checkpoint), 4096)
		_, err := ReadOpenSentinels(t.Context(), fakestore.New(), "job", 1, output.Checkpoint)
		require.ErrorIs(t, err, ErrSegmentLost)
		checkpoint, err := ReadOpenSentinels(t.Context(), work, "job", 1, output.Checkpoint)
		require.NoError(t, err)
		resumed, final := listShard(t, checkpoint, entries)
		require.Equal(t, listSegments(outputs[index+1:]), listSegments(resumed))
		require.Equal(t, expectedFinal, final)
	}
	require.Greater(t, overflowCount, 10)
}
