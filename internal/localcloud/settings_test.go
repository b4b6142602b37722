package localcloud

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
)

// Release c4617ce rewrites a file of version 1 without the budget, and refuses any other version.
func TestSettingsOfVersionOneAreRewrittenAsVersionTwo(t *testing.T) {
	cluster := Cluster{Directory: t.TempDir()}
	released := `{"version": 1, "scale": 1, "coordinators": 1, "monthly_budget_nanodollars": 7}`
	require.NoError(t, os.WriteFile(cluster.joinPath("cluster.json"), []byte(released), 0o600))
	stored, err := cluster.readSettings()
	require.NoError(t, err)
	require.NoError(t, cluster.writeSettings(stored, Options{}))

	stored, err = cluster.readSettings()
	require.NoError(t, err)
	require.Equal(t, 2, stored.Version)
	require.Equal(t, units.Money(7), stored.MonthlyBudget)
}
