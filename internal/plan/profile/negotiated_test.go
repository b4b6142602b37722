package profile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPricesThatCouldBeMisreadAreRejected(t *testing.T) {
	listed, err := loadSample(t, nil)
	require.NoError(t, err)
	for content, expectedError := range map[string]string{
		"src,destination,usd_per_gb\na,b,0.01\n":             `:1: unknown column "destination"`,
		"src,to,usd_per_gb\na,b,0.01\n":                      `:1: unknown column "to"`,
		"src,dst,usd_per_gb,note\na,,0,035\n":                `:2: "0,035" is ambiguous`,
		"src,dst,usd_per_gb,note,owner\na,,$0,12,contract\n": `:2: "$0,12" is ambiguous`,
		"src,dst,usd_per_gb,\na,,0,035\n":                    `:2: "0,035" is ambiguous`,
		"src,usd_per_gb\na,0.01\n":                           "",
		"src,usd_per_gb,Notes\na,0.01,contract\n":            "",
		"src,dst,usd_per_gb,contract\na,,0.01,2027\n":        "",
		"src;dst;usd_per_gb;note\na;;0;2027\n":               "",
	} {
		path := filepath.Join(t.TempDir(), "prices.csv")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		if _, err := listed.OverlayPrices(path); expectedError == "" {
			require.NoError(t, err, content)
		} else {
			require.ErrorContains(t, err, expectedError, content)
		}
	}
}
