package storeurl

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAzureURLWithoutAnAccountMayBeInAny(t *testing.T) {
	for _, test := range []struct {
		outer, inner string
		isInside     bool
	}{
		{"az://data/run", "az://data@lab/run/lane", true},
		{"az://data@lab/run", "az://data/run/lane", true},
		{"az://data@lab/run", "az://data@other/run/lane", false},
		{"az://data/run", "az://data2@lab/run/lane", false},
		{"az://data@lab/run", "s3://data/run/lane", false},
		{"s3://data/run", "s3://data@lab/run/lane", false},
	} {
		prefix, isInside := CutLocation(test.outer, test.inner)
		require.Equal(t, test.isInside, isInside, test)
		require.Equal(t, test.isInside, prefix == "lane/", test)
		require.False(t, ContainsSpelling(test.outer, test.inner), test)
	}
}
