package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/fieldtest"
	"github.com/hopcopy/hopcopy/internal/job/decision"
)

func TestSegmentKeepsEveryField(t *testing.T) {
	for _, role := range []Role{RoleRange, RoleAbsent} {
		segment := fieldtest.FillFields[Segment]()
		entry := &segment.Entries[0]
		entry.Role, entry.Size, entry.Decisions[0].Action = role, 2, decision.Reuse
		actual, err := DecodeSegment(EncodeSegment(segment))
		require.NoError(t, err)

		entry.IsRestoring, entry.HasUnknownKind, entry.IsMissing = false, false, false // These are not stored.
		entry.ModTime = entry.ModTime.Local()
		if role == RoleRange {
			entry.KeptDepth = 0
		} else {
			entry.Offset, entry.Length = 0, 0
		}
		require.Equal(t, segment, actual)
	}
}
