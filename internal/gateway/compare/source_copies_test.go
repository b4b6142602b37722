package compare

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/job/identity"
	"github.com/hopcopy/hopcopy/internal/store"
)

func TestKeysOfABucketAreFromACopyOnlyBelowAMetadataDirectory(t *testing.T) {
	for name, test := range map[string]struct{ rootFile, copyPrefix string }{
		"no metadata at the root":   {copyPrefix: "copy/"},
		"work store at the root":    {rootFile: identity.LimitRecordDirectory + "/mark", copyPrefix: "copy/"},
		"restored copy at the root": {rootFile: store.RestoredCopyPrefix + "job", copyPrefix: "copy/"},
		"destination as the root":   {rootFile: "complete.json"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			if test.rootFile != "" {
				require.NoError(t, f.source.WriteMetadata(t.Context(), test.rootFile, nil))
			}
			f.source.PutObject("copy/.hopcopy/receipts/run/0", "x")
			f.source.PutObject("copy2/.hopcopy/"+store.RestoredCopyPrefix+"job", "x")
			for _, key := range []string{"before/key", "copy/lane/key", "copy/z", "copy2/key", "key"} {
				f.source.PutObject(key, "x")
			}
			for index := range 3 * batchEntryCount { // These keys precede ".hopcopy" by several ranges.
				f.source.PutObject("copy/-"+formatKey(index), "x")
			}
			entries := f.listJob()
			require.Greater(t, len(entries), 3*batchEntryCount)
			for _, entry := range entries {
				require.Equal(t, strings.HasPrefix(entry.Key, test.copyPrefix), entry.IsFromCopy, entry.Key)
			}
		})
	}
}
