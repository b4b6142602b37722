package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

func TestVanishedFailureOfTheReleaseIsRecognized(t *testing.T) {
	entry := Entry{Object: store.Object{Key: "key"}, Failure: releasedVanishedFailure}
	segment, err := DecodeSegment(EncodeSegment(Segment{Entries: []Entry{entry}}))
	require.NoError(t, err)
	require.Equal(t, VanishedFailure, segment.Entries[0].Failure)
}
