//go:build linux

package audit

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/hopcopy/hopcopy/internal/units"
	"github.com/hopcopy/hopcopy/test/driver"
)

// remoteClockSkew is the largest clock difference that a record from separate machines may have.
const remoteClockSkew = 200 * time.Millisecond

var (
	remoteRole        = flag.String("role", "", "part in a check on separate machines: client, scanner or checker")
	remoteLocations   = flag.String("locations", "", "comma-separated REGION=PATH: the source and destinations of a client, or the destination of a scanner")
	remoteBytes       = flag.Int64("bytes", 500e6, "size of the source that a client generates")
	remoteObjectCount = flag.Int("objects", 0, "number of files that a client generates; 0 selects 300 to 800")
	remoteJobCount    = flag.Int("jobs", 3, "number of jobs that a client runs; it edits the source between them")
	remoteCapPerGB    = flag.Float64("cap-per-gb", 1, "initial cap of each job in USD per GB of -bytes; after a refusal or pause, the client uses the cap that the job states")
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
		newRecorder(t, *recordDirectory).recordScans(ctx, region, &destination{store: newDirectoryStore(path)})
	case "checker":
		checkRecord(t, *recordDirectory, remoteClockSkew)
	default:
		t.Fatalf("-role is %q, expected client, scanner or checker", *remoteRole)
	}
}

// runRemoteClient continues from its record if it was killed, for example by a power loss at the source.
func runRemoteClient(t *testing.T, sourcePath string, locations []string) {
	require.NotZero(t, *seed, "-role client needs -seed")
	require.True(t, filepath.IsAbs(sourcePath), "the source in -locations is %q, expected an absolute path", sourcePath)
	h, r := buildHistory(readRecord(t, *recordDirectory), 0), newRecorder(t, *recordDirectory)
	s := newSource(r, sourcePath, newRandom(fmt.Sprint(t.Name(), len(h.sourceWrites))))
	s.objectCount, s.commitWrites = *remoteObjectCount, func() error { return syncFileSystem(sourcePath) }
	c := client{recorder: r, ctx: t.Context(), cli: driver.CLI{Binary: *binaryPath}, copyArguments: locations}
	runUntilCleanup(t, c.pollJob)

	c.restoreLatestJob(h)
	doneCount, preparedCount := h.countJobs("done"), s.restoreDigests(h)
	switch preparedCount {
	case 0:
		require.NoDirExists(t, sourcePath, "the client generates and edits the source")
		s.generateFiles(units.Bytes(*remoteBytes))
	case doneCount:
		s.recordChanges(time.Now()) // The client may have been killed during its edits.
	}
	for index := doneCount; index < *remoteJobCount; index++ {
		if index >= max(preparedCount, 1) {
			s.prepareNextWeek()
		}
		if index >= len(h.jobs)-h.countJobs("refused") {
			c.maxCostUSD = *remoteCapPerGB * float64(*remoteBytes) / 1e9
			c.submitJob()
		}
		job := c.finishJob()
		require.Equal(t, "done", job.State, job.Reason)
		require.Len(t, s.digests, int(job.ObjectsTotal))
		s.checkUnchanged()
		time.Sleep(10 * scanInterval)
	}
}

// restoreLatestJob selects the recorded job that is neither done nor refused, if there is one.
func (c *client) restoreLatestJob(h *history) {
	for _, job := range h.jobs {
		if job.finalReply.document.State != "done" && job.finalReply.document.State != "refused" {
			c.maxCostUSD = job.findCap(time.Now())
			c.latestJob.Store(&job.replies[0].document)
		}
	}
}

// restoreDigests loads the recorded objects, and returns the number of jobs for which the source has been prepared.
func (s *source) restoreDigests(h *history) (preparedCount int) {
	s.digests = map[string]string{}
	for _, e := range h.sourceWrites {
		maps.Copy(s.digests, e.SourceWrites)
		if e.SourceWrites[sentinelKey] != "" {
			preparedCount++
		}
	}
	maps.DeleteFunc(s.digests, func(_, digest string) bool { return digest == "" })
	return preparedCount
}

func syncFileSystem(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	return unix.Syncfs(int(directory.Fd()))
}
