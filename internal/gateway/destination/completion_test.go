package destination

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/dataplane/chunk"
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

	completeUpload := func(expected checksum.Digest) error {
		request := &wire.CompleteUploadRequest{Upload: chunk.EncodeUpload(multipart.Upload)}
		request.Upload.Checksum = expected[:]
		return g.completeUpload(t.Context(), firstPass, request, &wire.DestinationReply{})
	}

	err := completeUpload(otherDigest)
	require.ErrorIs(t, err, store.ErrIncomplete)
	storetest.RequireMissing(t, g.target, "key")
	require.Empty(t, multipart.ListPartIndexes(t, writer))

	multipart.PutParts(t, writer, 0, 1)
	require.NoError(t, completeUpload(multipart.Object.Checksum))
	storetest.RequireObject(t, g.target, multipart.Object)
}
