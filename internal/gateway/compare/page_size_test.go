package compare

import (
	"crypto/rand"
	"encoding/base64"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/dataplane/overlay"
	"github.com/hopcopy/hopcopy/internal/job/decision"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store/fakestore"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestInventoryPagesOfLongMissingKeysFitInAReply(t *testing.T) {
	const fileReceiptCount, keyEntropyBytes = 1000, 750
	keys := make([]string, 24*fileReceiptCount)
	random := make([]byte, keyEntropyBytes)
	for index := range keys {
		_, _ = rand.Read(random)
		keys[index] = base64.URLEncoding.EncodeToString(random)
	}
	slices.Sort(keys)
	destination := fakestore.New()
	id := receipt.FileID{JobID: "earlier", Pass: &wire.Pass{}}
	for fileKeys := range slices.Chunk(keys, fileReceiptCount) {
		var receipts []receipt.Receipt
		for _, key := range fileKeys {
			receipts = append(receipts, receipt.Receipt{Key: key, DestinationVersion: "1"})
		}
		require.NoError(t, receipt.WriteFile(t.Context(), destination, id, receipts))
		id.SegmentIndex++
	}
	policy := Policy{Options: decision.Options{DeliversOnce: true}, IsSelected: func(string) bool { return true }}
	server := NewInventoryServer(destination, policy, 0, nil)
	defer server.Close()

	var missingKeys []string
	for request := (&wire.ListInventoryRequest{Limit: maxPageLimit}); ; {
		page, err := server.ListInventory(t.Context(), request)
		require.NoError(t, err)
		require.Less(t, proto.Size(page), int(overlay.MaxMessageBytes))
		for _, encoded := range page.MissingObjects {
			segment, err := manifest.DecodeSegment(encoded.GetSegment())
			require.NoError(t, err)
			missingKeys = append(missingKeys, getKeys(segment.Entries)...)
		}
		if len(page.LastKey) == 0 {
			break
		}
		request = buildNextRequest(request, page)
	}
	require.True(t, slices.Equal(keys, missingKeys), "the pages have %d of %d keys", len(missingKeys), len(keys))
}
