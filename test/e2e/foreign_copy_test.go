package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

var endTimePattern = regexp.MustCompile(`"end_time": ?"[^"]*"`)

// The test turns a completed job into a canceled one that has written no receipt, and that ended after the write of
// another program.
func TestDeletionKeepsAnEqualObjectThatAnotherProgramWroteDuringAJob(t *testing.T) {
	for _, scheme := range []string{"gs", ""} {
		t.Run("scheme="+scheme, func(t *testing.T) {
			f := newBucketFixture(t)
			remote, url := "gs:data/copy", "gs://data/copy"
			if scheme == "" {
				remote = t.TempDir()
				url = remote
			}
			copyAndDelete := func(url string) harness.Job {
				return f.RunJobCommand(0,
					"cp", "aws:source="+f.source, "gcp:west="+url, "--max-cost", "1", "--delete")
			}
			f.writeSourceKeys("kept")
			f.StartCluster()
			jobID := copyAndDelete(url).ID
			f.writeSourceKeys("foreign")
			if scheme == "" { // The file comes from another destination, with its extended attributes.
				otherCopy := t.TempDir()
				copyAndDelete(otherCopy)
				require.NoError(t, exec.CommandContext(f.Ctx, "cp", "-a", filepath.Join(otherCopy, "foreign"), remote).Run())
			} else {
				f.runRclone("copy", filepath.Join(f.source, "foreign"), remote)
			}
			metadata := remote + "/.hopcopy/"
			record := endTimePattern.ReplaceAllString(f.runRclone("cat", metadata+"deliveries/"+jobID+"/delivery.json"),
				`"end_time": "2100-01-01T00:00:00Z"`)
			f.runRclone("copyto", f.writeList(record), metadata+"unfinished/"+jobID)
			f.runRclone("delete", metadata+"receipts")
			f.runRclone("deletefile", metadata+"complete.json")

			copyAndDelete(url)
			require.NoError(t, os.Remove(filepath.Join(f.source, "foreign")))
			copyAndDelete(url)
			require.Equal(t, "foreign\nkept\n", f.runRclone("lsf", "--files-only", remote))
		})
	}
}
