package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// versitygw does not keep the content type of a directory marker.
func TestDirectoryMarkerWithoutAReceiptIsNotOtherContent(t *testing.T) {
	f := newFixture(t)
	source, destination := f.startProxiedBucket("gs"), f.startProxiedBucket("s3")
	source.putObjects(map[string][]byte{"lane/": nil, "lane/key": []byte("ACGT")})
	require.NoError(t, destination.direct.PutObject(f.Ctx, "copy/lane/", nil, nil))
	f.copyLocations(0, source.formatLocation("run"), destination.formatLocation("copy"), "--existing", "fail")
}
