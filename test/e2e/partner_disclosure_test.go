package e2e

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/store"
)

// listFilesWithText returns the files below root whose content has text.
func listFilesWithText(t *testing.T, root, text string) (paths []string) {
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if bytes.Contains(content, []byte(text)) {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func TestNestedRecordsReachOnlyADestinationThatGetsEveryKey(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	original := f.source
	f.writeSourceKeys("S1/reads", "S2/participant42")
	f.source = t.TempDir()
	f.copyLocations(0, sourceRegion+"="+original, sourceRegion+"="+f.source+"/run7")
	for _, name := range []string{store.RestoredCopyPrefix + "job-1", "displaced/1/reads"} {
		f.writeSourceFile("run7/.hopcopy/"+name, []byte("excluded content"))
	}
	f.runCopy(0, "--max-cost", "1",
		"--destination-filter", "1="+f.writeList("- S2/"), "--destination-filter", "2="+f.writeList("+ **"))

	require.Empty(t, listFilesWithText(t, f.destinations[0], "participant42"))
	require.NoDirExists(t, filepath.Join(f.destinations[0], "run7/.hopcopy"))
	require.FileExists(t, filepath.Join(f.destinations[1], "run7/.hopcopy/complete.json"))
	require.NotEmpty(t, listFilesWithText(t, filepath.Join(f.destinations[1], "run7/.hopcopy"), "participant42"))
	for _, destination := range f.destinations {
		require.Empty(t, listFilesWithText(t, destination, "excluded content"))
		f.RequireExitCode(0, "verify", destination)
	}

	// Only a withdrawal whose rules match the records concerns them.
	withdraw := func(filter string, flags ...string) {
		f.RequireExitCode(0, append([]string{
			"cp", sourceRegion + "=" + f.source, destinationRegions[1] + "=" + f.destinations[1], "--max-cost", "1",
			"--delete", "--delete-excluded", "--destination-filter", "1=" + f.writeList(filter),
		}, flags...)...)
	}
	withdraw("- *.tmp")
	require.FileExists(t, filepath.Join(f.destinations[1], "run7/.hopcopy/complete.json"))
	withdraw("- *.tmp\n- S2/\n- .hopcopy/", "--existing", "replace")
	require.Empty(t, listFilesWithText(t, filepath.Join(f.destinations[1], "run7"), "participant42"))
}

func TestPartnerReportHasNoRuleLabelOrForeignDirectory(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.destinations = f.destinations[:1]
	f.writeSourceKeys("own-study/reads", "own-study/participant17", "other-trial/reads")
	job := f.runCopy(0, "--max-cost", "7.77", "--label", "contract=margin", "--directory", "own-study",
		"--directory", "other-trial", "--destination-filter", "1="+f.writeList("- participant17\n- other-trial/"))
	for _, format := range []string{"--json", "--format=text", "--format=bill"} {
		report := f.readOutput(0, "job", "report", job.ID, format, "--destination", destinationRegions[0])
		for _, text := range []string{"$7.77", ": 7.77,", "margin", "participant17", "other-trial"} {
			require.NotContains(t, report, text, format)
		}
	}
	require.Contains(t, f.readOutput(0, "job", "report", job.ID, "--destination", destinationRegions[0]), "own-study/")
}
