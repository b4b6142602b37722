package remote

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPathOfASASURLIsThePrefixOfItsRemote(t *testing.T) {
	for _, address := range []string{"https://lab.blob.core.windows.net", "http://127.0.0.1:1/lab"} {
		remotes, err := listRemotes(t, "sas_url = "+address+"/data/incoming/run%201/?sig=SECRET")
		require.NoError(t, err)
		require.Equal(t, "az://data@lab/incoming/run 1", remotes[0].URL)
	}
}
