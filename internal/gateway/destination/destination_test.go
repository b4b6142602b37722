package destination

import (
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/chunk"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/units"
)

func TestOrphanChunkPublishesOnlyAbsentKeys(t *testing.T) {
	url := t.TempDir()
	target, err := backend.Open(t.Context(), url, store.Options{})
	require.NoError(t, err)
	defer target.Close()
	key, err := chunk.NewKey(make([]byte, 32))
	require.NoError(t, err)
	d := New(Config{
		JobID: storetest.JobID, GatewayID: "gateway", Key: key, MemoryLimit: units.MiB,
		Assignment: &hopcopyv1.Assignment{Spec: &hopcopyv1.JobSpec{Destinations: []*hopcopyv1.Location{{Url: url}}}},
		GetStore:   func() (store.Store, error) { return target, nil },
	})
	defer d.Close()
	d.UpdateTopology(&hopcopyv1.Topology{Pass: 1})
	sealObjects := func(objects ...store.WholeObject) []byte {
		sealed := chunk.NewBuilder(key, chunk.NewCompressor(), 0, units.KiB).Seal(chunk.Body{Objects: objects}).Frame
		t.Cleanup(sealed.Release)
		return sealed.Bytes()
	}
	verified, absent := storetest.NewObject("first", nil), storetest.NewObject("second", nil)
	_, err = d.HandleChunk(t.Context(), sealObjects(verified))
	require.NoError(t, err)
	version := storetest.RequireObject(t, target, verified).Version

	_, err = d.HandleOrphanChunk(t.Context(), sealObjects(verified, absent))
	require.ErrorContains(t, err, "1 keys already exist")
	require.Equal(t, version, storetest.RequireObject(t, target, verified).Version)
	storetest.RequireObject(t, target, absent)
}
