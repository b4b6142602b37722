package manifest

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

func newSegment(key string) Segment {
	return Segment{Entries: []Entry{BuildKeyEntry(key, RoleWhole, buildDecisions(3)...)}}
}

func TestReadSegmentReportsMissingCorruptAndSubstitutedFiles(t *testing.T) {
	ctx := t.Context()
	work := fakestore.New()
	digest, err := WriteSegment(ctx, work, "job", 1, 0, []byte{1}, newSegment("a"))
	require.NoError(t, err)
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

func TestFailDestinationsBoundsTheCauseAndKeepsItsEnd(t *testing.T) {
	entry := newEntry(0, 0, 3)
	entry.FailDestinations(1, decision.SourceFailure, "open \xff"+strings.Repeat("é", 4000)+": permission denied")
	cause := entry.Decisions[0].Cause
	require.True(t, utf8.ValidString(cause))
	require.LessOrEqual(t, len(cause), maxCauseBytes+len("..."))
	require.True(t, strings.HasSuffix(cause, "permission denied"))
	require.EqualValues(t, 0b10, entry.GetNeedMask())
}
