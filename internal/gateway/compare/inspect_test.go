package compare

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

// changingStore gives an object a new version after each of the first changeCount calls of Stat.
type changingStore struct {
	*fakestore.Store
	changeCount int
}

func (s *changingStore) Stat(ctx context.Context, key string) (store.Object, error) {
	object, err := s.Store.Stat(ctx, key)
	s.changeCount--
	if s.changeCount >= 0 {
		s.PutObject(key, "content")
	}
	return object, err
}

func TestInspectionFindsAnObjectWhoseVersionIsStillChanging(t *testing.T) {
	destination := &changingStore{Store: fakestore.New(), changeCount: 3}
	entry := manifest.Entry{
		Object: destination.PutObject("key", "content"), Decisions: []decision.Decision{{Action: decision.Inspect}},
	}
	request := &wire.InspectObjectsRequest{
		Segment: manifest.EncodeSegment(manifest.Segment{Entries: []manifest.Entry{entry}}),
	}
	response, err := NewInventoryServer(destination, Policy{}, 0, nil).InspectObjects(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, response.Objects, 1)
	current, err := destination.Stat(t.Context(), "key")
	require.NoError(t, err)
	require.EqualValues(t, current.Version, response.Objects[0].Version)
	require.Equal(t, checksum.HashObject([]byte("content")), checksum.Digest(response.Objects[0].Checksum))
}
