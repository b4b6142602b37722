package cloud

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/test/fakecloud"
)

func TestWatchOnARentedClusterRejectsARegionSetting(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fakecloud.Config{}, units.MB, "gs")
	f.runInit("", "--monthly-budget", "50")
	path := f.JoinPath(".config/hopcopy/hopcopy.conf")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append([]byte("HOPCOPY_DENY_REGION="+fullRegion+"\n"), content...), 0o600))
	f.locations = []string{"s3://bucket", "gs://bucket"}
	result := f.RequireExitCode(2, f.buildCopyArguments("--publish-last", "done", "--yes", "--watch", "1s")...)
	require.Contains(t, result.Stderr, "HOPCOPY_DENY_REGION")
	require.Empty(t, f.cloud.ListVMs())
}
