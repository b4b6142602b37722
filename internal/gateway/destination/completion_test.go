package destination

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestUploadWithAnotherChecksumIsDiscardedUnpublished(t *testing.T) {
	g := startGateway(t, t.TempDir(), storetest.JobID, "gateway")
	writer := storetest.OpenWriter(t, g.target, "other")
	multipart := storetest.SplitObject(storetest.GenerateObject("key", 2000), units.KiB)
	multipart.PutParts(t, writer, 0, 1)
	otherDigest := checksum.HashObject([]byte("other content"))

	err := g.completeUpload(t.Context(), firstPass, multipart.Upload,
		&wire.UploadReference{Checksum: otherDigest[:]}, false, &receipt.Receipt{})
	require.ErrorIs(t, err, store.ErrIncomplete)
	storetest.RequireMissing(t, g.target, "key")
	require.Empty(t, multipart.ListPartIndexes(t, writer))

	multipart.PutParts(t, writer, 0, 1)
	require.NoError(t,
		g.completeUpload(t.Context(), firstPass, multipart.Upload,
			&wire.UploadReference{Checksum: multipart.Object.Checksum[:]}, false, &receipt.Receipt{}))
	storetest.RequireObject(t, g.target, multipart.Object)
}
