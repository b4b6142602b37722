package profile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

func TestStatedQuotasSurviveSavingAndSelectLargerLinks(t *testing.T) {
	const source, destination = "aws:us-east-1", "gcp:europe-west1"
	builtin := Builtin()
	raised, err := builtin.SetVMQuota("aws:us-*/c6in.32xlarge=12")
	require.NoError(t, err)
	raised, err = raised.SetEgressQuota("GCP:*=600")
	require.NoError(t, err)
	require.Equal(t, Builtin(), builtin)

	directory := t.TempDir()
	require.NoError(t, raised.Save(directory))
	loaded, err := Load(directory)
	require.NoError(t, err)
	selected := loaded.SelectVMTypes(map[string]string{source: "c6in.32xlarge"})
	region, _ := selected.LookupRegion(source)
	require.Equal(t, 12, region.MaxVMs)
	require.Equal(t, units.Gbps(100), region.VMEgress)
	region, _ = selected.LookupRegion(destination)
	require.Equal(t, units.Gbps(600), region.EgressQuota)
	for key, factor := range map[LinkKey]units.Gbps{{source, destination}: 4, {destination, source}: 1} {
		before, _ := builtin.LookupLink(key.Src, key.Dst)
		after, _ := selected.LookupLink(key.Src, key.Dst)
		require.Equal(t, factor*before.RatePerVM, after.RatePerVM)
	}
}

func TestInvalidQuotasAreExplained(t *testing.T) {
	for setting, expected := range map[string]string{
		"aws:us-east-1":        "is not REGION=COUNT",
		"aws:us-east-1=-1":     "a count from 0 to 10000",
		"aws:us-east1=8":       "similar names in the profile are aws:us-east-1",
		"gcp:*/c6in.8xlarge=8": "its types are n2-standard-32, n2-standard-80",
	} {
		_, err := Builtin().SetVMQuota(setting)
		require.ErrorContains(t, err, expected)
	}
	_, err := Builtin().SetEgressQuota("gcp:*=NaN")
	require.ErrorContains(t, err, "a positive rate")
}
