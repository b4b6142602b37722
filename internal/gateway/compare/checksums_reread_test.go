package compare

import (
	"crypto/md5"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/selection/keylist"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
)

func TestOneCorruptReadDoesNotFailAListedChecksum(t *testing.T) {
	source := fakestore.New()
	listed := md5.Sum([]byte("data"))
	entry := &manifest.Entry{Object: source.PutObject("key", "data")}
	entry.ListedDigests = []keylist.Digest{keylist.Digest(listed[:])}
	contents := []string{"dat`", "data"}
	source.Intercept = func(method, key string) error {
		if method == "ReadRange" && len(contents) > 0 {
			source.CorruptObject(key, contents[0])
			contents = contents[1:]
		}
		return nil
	}
	require.NoError(t, newHasher(source, 64*units.MiB).hashEntry(t.Context(), entry))
	require.Equal(t, checksum.HashObject([]byte("data")), entry.Checksum)
}
