package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/job/migration"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/test/harness"
)

// requireResumableWithLostEdit resumes a job that remembers the edit of a key that left the source
// before it was copied. The next job sends only the sentinel, which that failure has withheld.
func (f releasedFixture) requireResumableWithLostEdit(paused harness.Job) {
	absentKeys := []string{"m-failed"}
	expectedReason := `^1 of 8 objects failed.*"m-failed".*disappeared`
	if f.commit != "c4617ce" { // The later releases had copied m-failed before it left the source.
		require.NoError(f.T, os.Remove(filepath.Join(f.source, "edited")))
		absentKeys = append(absentKeys, "edited")
		expectedReason = `^1 of 7 objects failed.*"edited".*disappeared`
	}
	job := f.RunJobCommand(1, "job", "resume", paused.ID)
	require.Regexp(f.T, expectedReason, job.Reason)
	require.Greater(f.T, job.SpentUSD, paused.SpentUSD)
	job = f.runCopy(0, "--max-cost", "1")
	for _, destination := range job.Destinations {
		require.EqualValues(f.T, 1, destination.ObjectsNeeded)
	}
	for _, destination := range f.destinations {
		harness.RequireDocument[verification](f, 0, "verify", destination)
		for _, key := range absentKeys {
			require.NoError(f.T, os.Remove(filepath.Join(destination, key)))
		}
	}
	f.requireDone(job)
}

// truncateLargeFiles saves the time to send them, because the extraction has changed their versions.
func (f releasedFixture) truncateLargeFiles() { f.writeSourceKeys("large", "z-large") }

func TestReleasedDestinationVerifiesAndNeedsOnlyChanges(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, f releasedFixture) {
		f.destinations = []string{filepath.Join(f.archiveRoot, "complete")}
		f.CLI.Flags = []string{"--profile", "testdata/relay"}
		f.CLI.StateDirectory += "-new"
		f.requireReleasedOutput("verify", "verify", f.destinations[0])
		f.truncateLargeFiles()
		require.EqualValues(t, 5, f.runCopy(0, "--max-cost", "1").Destinations[0].ObjectsNeeded)
		require.EqualValues(t, 9, harness.RequireDocument[verification](f, 0, "verify",
			f.destinations[0]).ObjectsVerified)
	})
}

func TestReleasedDoneJobsOpenReportAndVerify(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, f releasedFixture) {
		f.startBucketServer()
		f.restoreCluster()
		f.requireReleasedOutput("done-status", "job", "status", readReleasedOutput[harness.Job](f, "done-status").ID)
		jobID := readReleasedOutput[harness.Job](f, "bucket-done-status").ID
		f.requireReleasedOutput("bucket-done-status", "job", "status", jobID)
		require.Regexp(t, `"is_complete": ?true`, f.RunCommand("job", "status", jobID, "--json").Stdout)
		f.requireReleasedOutput("bucket-done-report", "job", "report", jobID)
		f.requireReleasedOutput("bucket-verify", "verify", "s3://data/complete")
	})
}

func TestReleasedPausedJobOpensAndResumes(t *testing.T) {
	runForEachRelease(t, func(_ *testing.T, f releasedFixture) {
		f.restoreCluster()
		paused := readReleasedOutput[harness.Job](f, "status")
		f.requireReleasedOutput("status", "job", "status", paused.ID)
		f.requireReleasedOutput("report", "job", "report", paused.ID)
		f.requireReleasedOutput("invoice", "cluster", "invoice", "--job", paused.ID)

		f.truncateLargeFiles()
		f.requireResumableWithLostEdit(paused)
	})
}

func TestReleasedSpendLimitRecordRestoresAJobWithoutRecords(t *testing.T) {
	runForEachRelease(t, func(_ *testing.T, f releasedFixture) {
		f.restoreClusterWithoutJobs()
		f.truncateLargeFiles()
		f.requireResumableWithLostEdit(readReleasedOutput[harness.Job](f, "status"))
	})
}

func TestReleasedSegmentsNeedIntentsAndFindTheirStagedParts(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, f releasedFixture) {
		openStore := func(path string) store.Store {
			opened, err := backend.Open(f.Ctx, filepath.Join(f.archiveRoot, path), store.Options{})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, opened.Close()) })
			return opened
		}
		jobID := readReleasedOutput[harness.Job](f, "status").ID
		writer, err := openStore("west").OpenWriter(f.Ctx, jobID, "gateway")
		require.NoError(t, err)
		defer writer.Close()
		partCounts := map[string]int{}
		for segment, err := range migration.OpenManifest(openStore("state/work"), jobID, 2).StreamPass(1).Iterate(f.Ctx) {
			require.NoError(t, err)
			for _, entry := range segment.Entries {
				isKnownNew := strings.HasSuffix(entry.Key, "large")
				require.Equal(t, entry.GetNeedMask() != 0 && !isKnownNew, entry.MayReplace(), entry.Key)
				if entry.Role == manifest.RoleCompletion {
					parts, err := writer.ListParts(f.Ctx, store.Upload{Source: entry.Object, PartSize: 64 * units.KiB})
					require.NoError(t, err)
					partCounts[entry.Key] = len(parts)
				}
			}
		}
		expectedCounts := map[string]map[string]int{
			"c4617ce": {"large": 88, "z-large": 384}, "36b45491": {"large": 92},
			"b480bf6a": {"large": 91}, "6294ea30": {"large": 48},
		}
		require.Equal(t, expectedCounts[f.commit], partCounts)
	})
}

func TestReleasedIntentCoversAReplacedObjectWithoutAReceipt(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, f releasedFixture) {
		metadataDirectory := filepath.Join(f.destinations[0], ".hopcopy")
		runs, err := filepath.Glob(filepath.Join(metadataDirectory, "receipts",
			"*"+readReleasedOutput[harness.Job](f, "status").ID+".1"))
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(runs[0]))
		require.Empty(t, harness.RequireDocument[verification](f, 1, "verify", f.destinations[0]).Problems)

		require.NoError(t, os.RemoveAll(filepath.Join(metadataDirectory, "unconfirmed")))
		expected := []objectStatus{{Key: "m-failed", Status: "altered"}, {Key: "n-replaced", Status: "altered"}}
		switch f.commit {
		case "c4617ce": // It had not replaced m-failed yet.
			expected = expected[1:]
		case "b480bf6a", "6294ea30": // The files' extended attribute also names their content.
			require.Empty(t, harness.RequireDocument[verification](f, 1, "verify", f.destinations[0]).Problems)
			for _, problem := range expected {
				require.NoError(t, unix.Removexattr(filepath.Join(f.destinations[0], problem.Key), "user.hopcopy"))
			}
		}
		require.Equal(t, expected, harness.RequireDocument[verification](f, 1, "verify", f.destinations[0]).Problems)
	})
}

func TestReleasedJobResendsOnlyItsLostRanges(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, f releasedFixture) {
		f.startBucketServer()
		lostRangeCount := 0
		f.rewriteCluster(func(value []byte) []byte {
			var record wire.Record
			assert.NoError(t, proto.Unmarshal(value, &record))
			if record.GetSegment().GetSegment().GetLostRange() != nil {
				lostRangeCount++
			}
			return value
		})
		require.Positive(t, lostRangeCount, "the fixture holds no segment of a lost range")
		paused := readReleasedOutput[harness.Job](f, "lost-parts-status")
		f.requireReleasedOutput("lost-parts-status", "job", "status", paused.ID)
		f.requireStagedBytesKept(paused, "lost-parts")
	})
}

func TestReleasedBucketJobResumesFromItsStagedParts(t *testing.T) {
	runForEachRelease(t, func(_ *testing.T, f releasedFixture) {
		requireNoPartUploaded := f.startObservedBucketServer("/data/copy/multipart")
		f.restoreCluster()
		paused := readReleasedOutput[harness.Job](f, "bucket-status")
		f.requireReleasedOutput("bucket-status", "job", "status", paused.ID)
		f.requireStagedBytesKept(paused, "s3/data/copy", "from-bucket")
		requireNoPartUploaded()
	})
}

func TestReleasedSpendLimitRecordRestoresThePartSize(t *testing.T) {
	runForEachRelease(t, func(_ *testing.T, f releasedFixture) {
		requireNoPartUploaded := f.startObservedBucketServer("/data/copy/multipart")
		f.restoreClusterWithoutJobs()
		paused := readReleasedOutput[harness.Job](f, "bucket-status")
		f.requireStagedBytesKept(paused, "s3/data/copy", "from-bucket")
		requireNoPartUploaded()
	})
}

// startObservedBucketServer returns a check that the upload to objectPath was completed without another part.
// The bill cannot show that for a destination in the source's region, to which no link leads.
func (f releasedFixture) startObservedBucketServer(objectPath string) (requireNoPartUploaded func()) {
	var partCount, completionCount atomic.Int64
	f.startBucketServer(func(request *http.Request) {
		switch {
		case request.URL.Path != objectPath:
		case request.Method == http.MethodPut:
			partCount.Add(1)
		case request.Method == http.MethodPost && request.URL.Query().Has("uploadId"):
			completionCount.Add(1)
		}
	})
	return func() {
		require.Positive(f.T, completionCount.Load())
		require.Zero(f.T, partCount.Load())
	}
}

// requireStagedBytesKept resumes a job that copies one S3 object, and requires that the source sends only the bytes
// that the last of destinationDirectories lacks.
func (f releasedFixture) requireStagedBytesKept(paused harness.Job, destinationDirectories ...string) {
	const maxFramingBytes = 512 << 10
	sumSentBytes := func() (total int64) {
		type link struct {
			Src, Dst     string
			PayloadBytes int64 `json:"payload_bytes"`
		}
		report := harness.RequireDocument[struct{ Bill struct{ Links []link } }](f, 0,
			"job", "report", paused.ID, "--format", "bill")
		for _, link := range report.Bill.Links {
			if link.Src == sourceRegion && link.Dst != "control" {
				total += link.PayloadBytes
			}
		}
		return total
	}
	previousBytes := sumSentBytes()
	f.requireWithinCap(f.RunJobCommand(0, "job", "resume", paused.ID))
	missingBytes := paused.BytesTotal - paused.Destinations[len(paused.Destinations)-1].BytesDelivered
	require.InDelta(f.T, missingBytes, sumSentBytes()-previousBytes, maxFramingBytes)
	for _, directory := range destinationDirectories {
		f.requireOneVerifiedObject(directory)
	}
}

func (f releasedFixture) requireOneVerifiedObject(directory string) {
	location := filepath.Join(f.archiveRoot, directory)
	if bucketPath, isBucket := strings.CutPrefix(directory, "s3/"); isBucket {
		location = "s3://" + bucketPath
	}
	require.EqualValues(f.T, 1, harness.RequireDocument[verification](f, 0, "verify", location).ObjectsVerified)
}
