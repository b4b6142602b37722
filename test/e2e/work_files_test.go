package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	hopcopyv1 "github.com/hopcopy/hopcopy/api/hopcopy/v1"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/localcloud"
)

func TestDestinationInsideTheStateDirectoryIsRejected(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("a")
	f.StartCluster()
	f.requireCopyError("is inside the state directory",
		sourceRegion+"="+f.source, destinationRegions[0]+"="+filepath.Join(f.CLI.StateDirectory, "copy"))
}

func TestNoSelectionOrLinkReadsTheWorkFiles(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSourceKeys("a.segment")
	f.StartCluster("--work-store", filepath.Join(f.source, "work"))
	first := f.runCopy(0, "--max-cost", "1", "--exclude", "work/")
	limitRecords, err := filepath.Glob(filepath.Join(f.source, "work/.hopcopy/marks", first.ID, "*"))
	require.NoError(t, err)
	require.NoError(t, os.Symlink("work/.hopcopy/jobs", filepath.Join(f.source, "link")))

	require.EqualValues(t, 1, f.runCopy(0, "--include", "*.segment", "--max-cost", "1").ObjectsTotal)
	f.requirePublishedFiles("a.segment")
	workKey := limitRecords[len(limitRecords)-1][len(f.source)+1:]
	listed := f.RequireExitCode(
		1,
		f.buildCopyArguments("--files-from", f.writeList("a.segment\n"+workKey), "--max-cost", "1")...)
	require.Contains(t, listed.Stdout+listed.Stderr, workKey)
	f.requirePublishedFiles("a.segment")
	require.Contains(t, f.runCopy(1, "--copy-links", "--exclude", "/work/", "--max-cost", "1").Reason, "work store")
	f.requirePublishedFiles("a.segment")
}

// Only the CLI resolves links, so this test calls the API.
func TestLocationThatLinksIntoTheWorkStoreFails(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("a")
	f.StartCluster()
	f.runCopy(0, "--max-cost", "1")
	session, err := localcloud.Cluster{Directory: f.CLI.StateDirectory}.
		OpenSession(localcloud.Options{}, localcloud.PurposeInspect)
	require.NoError(t, err)
	defer session.Close()
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(filepath.Join(f.CLI.StateDirectory, "work/.hopcopy/marks"), link))

	for _, urls := range [][2]string{{f.source, link}, {link, filepath.Join(t.TempDir(), "copy")}} {
		response, err := session.SubmitJob(f.Ctx, connect.NewRequest(&hopcopyv1.SubmitJobRequest{
			Spec: &hopcopyv1.JobSpec{
				Source:             &hopcopyv1.Location{Region: sourceRegion, Url: urls[0]},
				Destinations:       []*hopcopyv1.Location{{Region: destinationRegions[0], Url: urls[1]}},
				MaxCostNanodollars: new(int64(units.Dollar)),
			},
		}))
		require.NoError(t, err)
		require.Contains(t, f.RunJobCommand(1, "job", "wait", response.Msg.GetId()).Reason, "work store")
	}
	require.NoFileExists(t, filepath.Join(link, "a"))
}

func TestWorkStoreInsideASourceBucketMustBeExcluded(t *testing.T) {
	f := newFixture(t)
	b := f.startProxiedBucket("s3")
	b.putObjects(map[string][]byte{"a.segment": {1}})
	f.StartCluster("--work-store", "s3://data/run/work")
	arguments := []string{
		"cp",
		"--max-cost",
		"1",
		b.formatLocation("run"),
		destinationRegions[0] + "=" + f.destinations[0],
	}
	for _, flags := range [][]string{{"--include", "*.segment"}, {"--files-from", f.writeList("a.segment\n")}} {
		require.Contains(t, f.RunCommand(append(arguments, flags...)...).Stderr, "is inside the source", flags)
		f.RunJobCommand(0, slices.Concat(arguments, []string{"--exclude", "/work/"}, flags)...)
	}
}
