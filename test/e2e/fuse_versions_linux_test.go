package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/store/storetest"
)

func TestVersionOfALinkedFileOnAShareIsEqualInEveryProcess(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		share := filepath.Join(t.TempDir(), "share")
		f.mountShare(share, &faultyShare{})
		require.NoError(t, os.WriteFile(filepath.Join(share, "reads"), []byte("content"), 0o644))
		require.NoError(t, os.MkdirAll(f.source, 0o755))
		require.NoError(t, os.Symlink(filepath.Join(share, "reads"), filepath.Join(f.source, "file")))
		require.NoError(t, os.Symlink(share, filepath.Join(f.source, "directory")))
		versions := map[store.Version]bool{}
		for _, key := range []string{"file", "directory/reads"} {
			source, err := backend.Open(f.Ctx, f.source, store.Options{FollowsLinks: true})
			require.NoError(t, err)
			object, err := source.Stat(f.Ctx, key)
			require.NoError(t, err)
			versions[object.Version] = true
		}
		require.Len(t, versions, 1)
	})
}

func TestPublishedVersionOnAShareThatCachesAttributesIsFinal(t *testing.T) {
	runInUserNamespace(t, 0, func(f *fixture) {
		share := filepath.Join(t.TempDir(), "share")
		f.mountShare(share, &faultyShare{cachesAttributes: true})
		target, err := backend.Open(f.Ctx, share, store.Options{})
		require.NoError(t, err)
		writer := storetest.OpenWriter(t, target, "gateway")
		version := storetest.PutObjects(t, writer, storetest.NewObject("key", []byte("content")))[0].Version

		var status unix.Statx_t
		require.NoError(t, unix.Statx(unix.AT_FDCWD, share+"/key", unix.AT_STATX_FORCE_SYNC, unix.STATX_CTIME, &status))
		object, err := target.Stat(f.Ctx, "key")
		require.NoError(t, err)
		require.Equal(t, object.Version, version)
	})
}
