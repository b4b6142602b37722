package compare

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/gateway/outcome"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/receipt"
	"github.com/hopcopy/hopcopy/internal/wire"
)

func TestListingThatResumesInAMissingMountOrADanglingLinkAsksForANewPass(t *testing.T) {
	root := resolveRoot(t.TempDir())
	require.NoError(t, os.Mkdir(filepath.Join(root, "share"), 0o755))
	require.NoError(t, os.Symlink("missing", filepath.Join(root, "link")))
	f := newFixture(t)
	f.config.spec = &hopcopyv1.JobSpec{
		Source: &hopcopyv1.Location{Url: root}, Selection: &hopcopyv1.Selection{CopyLinks: true},
	}
	recordName := FormatMountDirectory(receipt.ComputeSourceID(f.config.spec.Source)) + "/" +
		newMountTracer(f.config.spec).formatName(filepath.Join(root, "share"))
	require.NoError(t, f.config.Work.WriteMetadata(t.Context(), recordName, nil))

	for _, lastKey := range []string{"share/run/key", "link/run/key"} {
		f.config.Checkpoint = &wire.ListCheckpoint{LastKey: []byte(lastKey)}
		err := runListing(t.Context(), f.config)
		require.ErrorContains(t, err, "cannot resume", lastKey)
		require.Equal(t, outcome.StateLost, outcome.ClassifyError(err))
	}
	for _, lastKey := range []string{"share/", "link", "deleted/key"} {
		f.config.Checkpoint = &wire.ListCheckpoint{LastKey: []byte(lastKey)}
		require.NoError(t, runListing(t.Context(), f.config), lastKey)
	}
}

func TestListingThatAnEarlierReleaseBeganAsksForANewPass(t *testing.T) {
	f := newFixture(t)
	f.addObjects(1)
	f.config.Checkpoint = &wire.ListCheckpoint{LastKey: []byte("listed"), SegmentCount: 1}
	require.ErrorIs(t, runListing(t.Context(), f.config), manifest.ErrSegmentLost)
	require.Empty(t, f.batches)
}

func TestListingResumesInAFormerMountPointThatHasEntries(t *testing.T) {
	root := resolveRoot(t.TempDir())
	require.NoError(t, os.MkdirAll(filepath.Join(root, "share/run"), 0o755))
	for _, formerPoint := range []string{filepath.Dir(root), root, filepath.Join(root, "share")} {
		f := newFixture(t)
		f.config.spec = &hopcopyv1.JobSpec{Source: &hopcopyv1.Location{Url: root}}
		recordName := FormatMountDirectory(receipt.ComputeSourceID(f.config.spec.Source)) + "/" +
			newMountTracer(f.config.spec).formatName(formerPoint)
		require.NoError(t, f.config.Work.WriteMetadata(t.Context(), recordName, nil))
		f.config.Checkpoint = &wire.ListCheckpoint{LastKey: []byte("share/run/key")}
		require.NoError(t, runListing(t.Context(), f.config), formerPoint)
	}
}
