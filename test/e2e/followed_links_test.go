package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeleteKeepsCopiesBelowADanglingLink(t *testing.T) {
	for _, flag := range []string{"--include", "--destination-filter"} {
		t.Run(flag, func(t *testing.T) {
			f := newFixture(t)
			f.destinations = f.destinations[:1]
			f.writeSourceKeys("run1/a.bam", "run2/b.bam")
			volume := filepath.Join(t.TempDir(), "run1")
			require.NoError(t, os.Rename(filepath.Join(f.source, "run1"), volume))
			require.NoError(t, os.Symlink(volume, filepath.Join(f.source, "run1")))
			flags := []string{"--max-cost", "1", "--copy-links", "--delete", flag, "*.bam"}
			if flag != "--include" {
				rulesPath := filepath.Join(t.TempDir(), "rules")
				require.NoError(t, os.WriteFile(rulesPath, []byte("+ run1/\n+ run2/\n- **\n"), 0o644))
				flags[len(flags)-1] = "1=" + rulesPath
			}
			f.StartCluster()
			f.runCopy(0, flags...)
			require.NoError(t, os.RemoveAll(volume))
			require.Contains(t, f.runCopy(1, flags...).Reason, "run1")
			require.FileExists(t, filepath.Join(f.destinations[0], "run1/a.bam"))
		})
	}
}

func TestLinkIntoTheDestinationFailsTheJobBeforeAnyDeletion(t *testing.T) {
	f := newFixture(t)
	f.destinations = f.destinations[:1]
	f.writeSourceKeys("run1/calls.vcf", "other")
	flags := []string{"--max-cost", "1", "--copy-links", "--delete"}
	f.StartCluster()
	f.runCopy(0, flags...)
	require.NoError(t, os.RemoveAll(filepath.Join(f.source, "run1")))
	link := filepath.Join(f.source, "saved")
	for _, target := range []string{"run1", "run1/calls.vcf", "."} {
		require.NoError(t, os.Symlink(filepath.Join(f.destinations[0], target), link))
		require.Regexp(t, `"saved.*symbolic link into`, f.runCopy(1, flags...).Reason)
		require.FileExists(t, filepath.Join(f.destinations[0], "run1/calls.vcf"))
		require.NoError(t, os.Remove(link))
	}
}
