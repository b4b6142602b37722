package cloud

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
)

func TestDoctorNamesARegionWithoutQuota(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{VCPUQuotas: map[string]int{fullRegion: 5}}, units.MB, "gs")
	f.runInit("")
	result := f.RequireExitCode(0, "doctor")
	require.Regexp(t, `ok +quota in aws:`, result.Stdout)
	require.Regexp(t, `(?s)ok +account at akamai.*For account at aws.*ec2:RunInstances`, result.Stdout)
	result = f.RunCommand("doctor", fullRegion+"=s3://bucket/run")
	require.Regexp(t, `FAILED +quota in `+fullRegion+` +the quota allows 0 of`, result.Stdout)
}
