package localcloud

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/plan/profile"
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

func TestProfileAndPricesThatChangedSinceTheStartAreRejected(t *testing.T) {
	cluster := Cluster{Directory: t.TempDir()}
	options := Options{ProfileDirectory: t.TempDir(), PricesPath: filepath.Join(t.TempDir(), "prices.csv"), Scale: 0.03}
	writePrice := func(price string) {
		require.NoError(t, os.WriteFile(options.PricesPath, []byte("src,dst,usd_per_gb\naws:*,,"+price+"\n"), 0o600))
	}
	writePrice("0.035")
	require.NoError(t, profile.Builtin().Save(options.ProfileDirectory))
	require.NoError(t, cluster.writeSettings(settings{}, options))
	stored, err := cluster.readSettings()
	require.NoError(t, err)
	session := &Session{cluster: cluster, settings: stored}
	require.NoError(t, session.CheckProfile(options))
	require.NoError(t, session.CheckProfile(Options{PricesPath: options.PricesPath}))

	// A start without the flags uses the stored copies.
	require.NoError(t, cluster.writeSettings(stored, Options{}))
	session.settings, err = cluster.readSettings()
	require.NoError(t, err)
	require.NoError(t, session.CheckProfile(options))

	writePrice("0.07")
	require.ErrorIs(t, session.CheckProfile(options), ErrInvalidOptions)
	require.NoError(t, session.CheckProfile(Options{}))
	writePrice("0.0350")
	require.NoError(t, session.CheckProfile(options))

	require.NoError(t, profile.Builtin().Scale(2).Save(options.ProfileDirectory))
	require.ErrorIs(t, session.CheckProfile(options), ErrInvalidOptions)
}
