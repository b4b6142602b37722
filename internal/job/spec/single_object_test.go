package spec

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
)

func selectRemotePath(t *testing.T, sourcePath string) *hopcopyv1.Location {
	spec := &hopcopyv1.JobSpec{
		Source: &hopcopyv1.Location{Url: sourcePath}, Selection: &hopcopyv1.Selection{WrittenSourcePath: sourcePath},
	}
	SelectRemoteSingleObject(t.Context(), spec, "")
	return spec.Source
}

func TestRemoteSingleFileKeepsTheLinksInItsPath(t *testing.T) {
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(t.TempDir(), link))
	require.NoError(t, os.WriteFile(filepath.Join(link, "reads"), nil, 0o644))
	source := selectRemotePath(t, filepath.Join(link, "reads"))
	require.Equal(t, link, source.Url)
	require.Equal(t, "reads", source.ObjectKey)
}
