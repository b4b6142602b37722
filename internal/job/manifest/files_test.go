package manifest

import (
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/bitmask"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func newSegment(key string) Segment {
	return Segment{Entries: []Entry{BuildKeyEntry(key, RoleWhole, buildDecisions(3)...)}}
}

func writeTestSegment(t *testing.T, work store.Metadata, index, attempt uint64, key string) []byte {
	digest, err := WriteSegment(t.Context(), work, "job", 1, index, attempt, newSegment(key))
	require.NoError(t, err)
	return digest
}

func newReader(work store.Metadata) Reader {
	return Reader{Work: work, JobID: "job", Decode: DecodeSegment}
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

func TestReadSegmentReportsMissingCorruptAndSubstitutedFiles(t *testing.T) {
	ctx := t.Context()
	work := fakestore.New()
	digest := writeTestSegment(t, work, 0, 1, "a")
	segment, err := ReadSegment(ctx, work, "job", 1, 0, digest)
	require.NoError(t, err)
	require.Equal(t, newSegment("a"), segment)

	_, err = ReadSegment(ctx, work, "job", 2, 0, digest)
	require.ErrorIs(t, err, ErrSegmentLost)
	for _, content := range [][]byte{nil, EncodeSegment(newSegment("b"))} {
		require.NoError(t, work.WriteMetadata(ctx, formatSegmentName("job", 1, 0, digest), content))
		_, err = ReadSegment(ctx, work, "job", 1, 0, digest)
		require.ErrorIs(t, err, ErrSegmentLost)
	}

	work.Intercept = func(string, string) error { return store.ErrUnavailable }
	_, err = ReadSegment(ctx, work, "job", 1, 0, digest)
	require.ErrorIs(t, err, store.ErrUnavailable)
	require.NotErrorIs(t, err, ErrSegmentLost)
}

func TestStreamPassSkipsUncommittedSegmentsOfEarlierAttempts(t *testing.T) {
	work := fakestore.New()
	for index, key := range map[uint64]string{0: "a", 1: "stale", 2: "stale", 3: "stale", 5: "stale"} {
		writeTestSegment(t, work, index, 1, key)
	}
	writeTestSegment(t, work, 1, 2, "b")
	writeTestSegment(t, work, 2, 2, "c")
	descriptions, err := describePass(t, work)
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b", "c"}, descriptions)

	writeTestSegment(t, work, 4, 2, "e")
	_, err = describePass(t, work)
	require.ErrorIs(t, err, ErrSegmentLost)
}

func TestStreamPassMergesTheFailuresOfTheLastTask(t *testing.T) {
	work := fakestore.New()
	writeTestSegment(t, work, 0, 1, "a")
	failure := decision.Decision{Action: decision.Fail, Cause: "vanished"}
	for _, segmentTask := range []struct {
		failed   []Entry
		expected string
	}{
		{[]Entry{BuildKeyEntry("a", RoleWhole, failure, failure)}, "a 0:vanished 1:vanished"},
		{[]Entry{BuildKeyEntry("a", RoleWhole, decision.Decision{}, failure)}, "a 1:vanished"},
		{nil, "a"},
	} {
		require.NoError(t, WriteFailures(t.Context(), work, "job", 1, &wire.SegmentTask{}, segmentTask.failed))
		descriptions, err := describePass(t, work)
		require.NoError(t, err)
		require.Equal(t, []string{segmentTask.expected}, descriptions)
	}
}

func TestFailDestinationsBoundsTheCauseAndKeepsItsEnd(t *testing.T) {
	entry := newEntry(0, 0, 3)
	entry.FailDestinations(1, decision.SourceFailure, "open \xff"+strings.Repeat("é", 4000)+": permission denied")
	cause := entry.Decisions[0].Cause
	require.True(t, utf8.ValidString(cause))
	require.LessOrEqual(t, len(cause), maxCauseBytes+len("..."))
	require.True(t, strings.HasSuffix(cause, "permission denied"))
	require.EqualValues(t, 0b10, entry.GetNeedMask())
}
