package profile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaveRoundTripsScaledBuiltinProfile(t *testing.T) {
	expected := Builtin().Scale(0.01)
	require.Len(t, expected.Regions, 150)
	directory := t.TempDir()
	require.NoError(t, expected.Save(directory))
	actual, err := Load(directory)
	require.NoError(t, err)
	require.Equal(t, expected.Regions, actual.Regions)
	require.Equal(t, expected.Links, actual.Links)
}

func TestLoadRegionsReadsNoLink(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "regions.csv"),
		[]byte("region,provider,max_vms,vm_egress_gbps,vm_ingress_gbps,vm_usd_per_hour\na,cloud,3,1,1,1\n"), 0o600))
	network, err := LoadRegions(directory)
	require.NoError(t, err)
	region, err := network.LookupRegion("a")
	require.NoError(t, err)
	require.Equal(t, 3, region.MaxVMs)
}
