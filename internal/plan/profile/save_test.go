package profile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaveRoundTripsScaledBuiltinProfile(t *testing.T) {
	expected := Builtin().Scale(0.01)
	require.Len(t, expected.Regions, 149)
	directory := t.TempDir()
	require.NoError(t, expected.Save(directory))
	actual, err := Load(directory)
	require.NoError(t, err)
	require.Equal(t, expected.Regions, actual.Regions)
	require.Equal(t, expected.Links, actual.Links)
}
