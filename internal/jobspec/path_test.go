package jobspec

import (
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParentOfSymbolicLinkResolvesAsInTheKernel(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(root+"/volume/run", 0o755))
	require.NoError(t, os.Symlink(root+"/volume/run", root+"/link"))
	t.Chdir(root + "/link")
	for _, path := range []string{"../new/copy", root + "/link/../new/copy/", "./..//new/./copy"} {
		resolved, err := ResolvePath(path)
		require.NoError(t, err)
		require.Equal(t, root+"/volume/new/copy", resolved)
	}
}

func TestFileURLResolvesWithReservedCharacters(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	for link, target := range map[string]string{"a link": "plain", "percent": "run%41", "query": "run?", "fragment": "run#"} {
		require.NoError(t, os.Mkdir(root+"/"+target, 0o755))
		require.NoError(t, os.Symlink(target, root+"/"+link))
		location, err := ParseLocation("region=file://" + root + "/" + url.PathEscape(link) + "/copy?sync=fsync")
		require.NoError(t, err)
		parsed, err := url.Parse(location.Url)
		require.NoError(t, err)
		require.Equal(t, root+"/"+target+"/copy", parsed.Path)
		require.Equal(t, "sync=fsync", parsed.RawQuery)
	}
}

func TestRemoteFileURLKeepsItsEncoding(t *testing.T) {
	for location, expected := range map[string]string{
		"file:///a%20b//c/": "file:///a%20b/c", "file:///a b//c/": "file:///a b/c", "file:///%61": "file:///%61",
	} {
		cleaned, err := CleanRemoteURL(location)
		require.NoError(t, err)
		require.Equal(t, expected, cleaned)
	}
}
