//go:build linux

package audit

import (
	"flag"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/internal/units"
	"github.com/hopcopy/hopcopy/test/driver"
)

// remoteClockSkew is the largest clock difference that a record from separate machines may have.
const remoteClockSkew = 200 * time.Millisecond

var (
	remoteRole      = flag.String("role", "", "part in a check on separate machines: client, scanner or checker")
	remoteLocations = flag.String("locations", "", "comma-separated REGION=PATH: the source and destinations of a client, or the destination of a scanner")
	remoteBytes     = flag.Int64("bytes", 500e6, "size of the source that a client generates")
	remoteJobCount  = flag.Int("jobs", 3, "number of jobs that a client runs; it edits the source between them")
	remoteCapPerGB  = flag.Float64("cap-per-gb", 1, "initial cap of each job in USD per GB of -bytes; after a refusal or pause, the client uses the cap that the job states")
)

// TestSeparateMachines runs one role of a check on a deployed cluster, whose operator injects the faults.
func TestSeparateMachines(t *testing.T) {
	if *remoteRole == "" {
		t.Skip("the check on separate machines needs -role")
	}
	require.NotEmpty(t, *recordDirectory, "-role needs -record")
	locations := strings.Split(*remoteLocations, ",")
	region, path, _ := strings.Cut(locations[0], "=")
	switch *remoteRole {
	case "client":
		runRemoteClient(t, path, locations)
	case "scanner":
		ctx, cancel := signal.NotifyContext(t.Context(), syscall.SIGINT, syscall.SIGTERM)
		defer cancel()
		newRecorder(t, *recordDirectory).recordScans(ctx, region, &destination{storeScanner: &scanner{root: path}})
	case "checker":
		checkRecord(t, *recordDirectory, remoteClockSkew)
	default:
		t.Fatalf("-role is %q, expected client, scanner or checker", *remoteRole)
	}
}

func runRemoteClient(t *testing.T, sourcePath string, locations []string) {
	require.NotZero(t, *seed, "-role client needs -seed")
	require.True(t, filepath.IsAbs(sourcePath), "the source in -locations is %q, expected an absolute path", sourcePath)
	require.NoDirExists(t, sourcePath, "the client generates and edits the source")
	r := newRecorder(t, *recordDirectory)
	s := source{recorder: r, scanner: scanner{root: sourcePath}, random: newRandom(t.Name())}
	c := client{recorder: r, ctx: t.Context(), cli: driver.CLI{Binary: *binaryPath}, copyArguments: locations}
	runUntilCleanup(t, c.pollJob)
	s.generateFiles(units.Bytes(*remoteBytes))
	for index := range *remoteJobCount {
		if index > 0 {
			s.prepareNextWeek()
		}
		c.maxCostUSD = *remoteCapPerGB * float64(*remoteBytes) / 1e9
		c.submitJob()
		job := c.finishJob()
		require.Equal(t, "done", job.State, job.Reason)
		time.Sleep(10 * scanInterval)
	}
}
