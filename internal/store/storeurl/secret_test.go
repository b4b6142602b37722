package storeurl

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestURLWithACredentialIsRejectedWithoutRepeatingIt(t *testing.T) {
	for _, location := range []string{
		"az://inbox/x?se=2030&sig=SECRET", "az://inbox/x/sv=1&sig=SECRET", "https://a.blob.core.windows.net/c?sig=SECRET",
		"s3://bucket/key?X-Amz-Signature=SECRET", "s3://ID:SECRET@bucket/key", "s3://ID:a/SECRET@bucket",
		"az:/inbox?sig=SECRET", "partner:inbox/x?sv=1&sig=SECRET",
	} {
		err := RejectSecret(location)
		require.Error(t, err, location)
		require.NotContains(t, err.Error(), "SECRET")
	}
	for _, location := range []string{
		"az://inbox@account/12:00@site", "s3://bucket/year=2027/why?", "/data/a?sig=1", "file:///data?sync=fsync",
		"aws:us-east-1=/data/a?sig=1", "partner:inbox/why?a=1",
	} {
		require.NoError(t, RejectSecret(location))
	}
}
