package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordsOfAnEarlierWeekBindAnotherCluster(t *testing.T) {
	for _, kind := range []string{"directory", "s3"} {
		t.Run(kind, func(t *testing.T) {
			f := newFixture(t)
			f.writeSourceKeys("S1/reads", "S2/reads")
			source := sourceRegion + "=" + f.source
			formatDestination := func(name string) string { return relayRegion + "=" + filepath.Join(f.destinations[0], name) }
			if kind == "s3" {
				b := f.startProxiedBucket(kind)
				formatDestination = func(name string) string { return b.formatLocation("inbox/" + name) }
			}
			// Each job has a cluster of its own.
			runJob := func(expectedExitCode int, name, rules string, flags ...string) string {
				f.CLI.StateDirectory = t.TempDir()
				if rules != "" {
					flags = append(flags, "--destination-filter", "1="+f.writeList(rules))
				}
				return f.copyLocations(expectedExitCode, append(flags, source, formatDestination(name))...).Reason
			}
			runJob(0, "week9", "- S2/\n")
			require.Contains(t, runJob(1, "week10", ""), "its last job had a filter")
			runJob(0, "week9", "- S2/\n", "--delete", "--delete-excluded")
			runJob(0, "week10", "- S2/\n")
			require.Contains(t, runJob(1, "week11", "+ **\n"), "could send keys that were withdrawn")
			runJob(0, "lab2", "")
			runJob(0, "week11", "+ **\n", "--resend-withdrawn", "1")
			runJob(0, "week12", "")
		})
	}
}
