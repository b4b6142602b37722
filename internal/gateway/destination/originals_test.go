package destination

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/base/checksum"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestOriginalIsReplacedOnlyAtTheGuardedVersion(t *testing.T) {
	for editStep, expectedContent := range map[string]string{
		"never": "copy", "before the chunk": "new work", "during staging": "new work",
	} {
		t.Run(editStep, func(t *testing.T) {
			root := t.TempDir()
			path := filepath.Join(root, "key")
			editOriginal := func(step string) {
				if step == editStep {
					require.NoError(t, os.WriteFile(path, []byte("new work"), 0o644))
				}
			}
			require.NoError(t, os.WriteFile(path, []byte("old"), 0o644))
			g := startGateway(t, root, "a-1", "gateway")
			original, err := g.target.Stat(t.Context(), "key")
			require.NoError(t, err)
			guard := &wire.OriginalGuard{FromCopyMask: 1, ReplacedVersions: map[uint32][]byte{0: []byte(original.Version)}}
			objects := []store.WholeObject{storetest.NewObject("key", []byte("copy"))}
			objects[0].Guard = func(context.Context, checksum.Digest) error {
				editOriginal("during staging")
				return nil
			}

			editOriginal("before the chunk")
			require.NoError(t, g.protectChunkOriginals(t.Context(), objects, []*wire.OriginalGuard{guard}))
			err = g.writers.useWriter(t.Context(), func(writer store.Writer) error {
				return g.putObjects(t.Context(), writer, firstPass, objects, &wire.DestinationReply{})
			})
			require.Equal(t, editStep == "during staging", err != nil, err)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, expectedContent, string(content))
		})
	}
}

func TestIntentOfARestoreMarksTheObjectAsAnOriginal(t *testing.T) {
	root := t.TempDir()
	g := startGateway(t, root, "a-1", "gateway")
	objects := []store.WholeObject{storetest.NewObject("key", []byte("copy"))}
	g.guardObjects(objects, []*wire.OriginalGuard{{CopiedBackMask: 1}}, firstPass.GetStartUnixNanos())
	require.NoError(t, objects[0].Guard(t.Context(), objects[0].Checksum))
	paths, err := filepath.Glob(filepath.Join(root, store.MetadataDirectory, "unconfirmed", "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	intents, err := receipt.Decode(content)
	require.NoError(t, err)
	require.Equal(t, receipt.FlagCopiedBack, intents[0].Flags)
}
