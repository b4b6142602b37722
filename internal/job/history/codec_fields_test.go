package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/fieldtest"
)

func TestFileKeepsEveryFieldOfAnEntry(t *testing.T) {
	expected := &file{job: fieldtest.FillFields[*Job](), time: time.Unix(1, 1), entries: fieldtest.FillFields[[]Entry]()}
	expected.job.Destinations = append(expected.job.Destinations, Destination{})
	actual, err := decodeFile(expected.encode())
	require.NoError(t, err)

	entry := &expected.entries[0]
	entry.Class, entry.Archive, entry.IsRestoring, entry.ParentModes = 0, 0, false, "" // These are not stored.
	expected.time = expected.time.UTC()
	actual.time, actual.entries[0].ModTime = actual.time.UTC(), actual.entries[0].ModTime.UTC()
	require.Equal(t, expected, actual)
}
