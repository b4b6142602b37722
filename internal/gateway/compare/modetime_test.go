package compare

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRepeatedUpdateTakesANewVersionOnlyIfTheContentIsEqual(t *testing.T) {
	f := newFixture(t)
	f.addObjects(2)
	f.runJob()
	f.addObjects(2)
	entries := f.listJob()
	destination := f.destinations[1]
	updated := destination.PutObject(formatKey(0), "x")
	destination.PutObject(formatKey(1), "y")
	for i := range entries {
		entries[i] = entries[i].SelectDestination(1)
	}
	updates, err := destination.inventoryServer.PrepareUpdates(t.Context(), entries)
	require.NoError(t, err)
	require.Equal(t, updated.Version, updates[0].Version)
	require.Equal(t, entries[1].Decisions[0].Version, updates[1].Version)
}
