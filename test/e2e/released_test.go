package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus"
	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/job/manifest"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/store"
	"github.com/hopcopy/hopcopy/internal/store/backend"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

// releasedFixture holds what a released binary stored for done and paused jobs. See testdata/released/generate.
type releasedFixture struct {
	*fixture
	commit, root string
}

// releasedRoot is the directory in which the fixture was generated.
var releasedRoot = "/srv/" + strings.Repeat("0", 195)

// releasedEndpoint is that of the S3 server with which the fixture was generated.
const releasedEndpoint = "http://127.0.0.1:17070"

func runForEachRelease(t *testing.T, runTest func(*testing.T, releasedFixture)) {
	t.Parallel()
	for _, commit := range []string{"c4617ce", "36b45491"} {
		t.Run(commit, func(t *testing.T) { runTest(t, extractReleasedFixture(t, commit)) })
	}
}

// extractReleasedFixture extracts the archive to a path of the same length as releasedRoot.
func extractReleasedFixture(t *testing.T, commit string) releasedFixture {
	f := releasedFixture{fixture: newFixture(t), commit: commit}
	parent := filepath.Dir(f.source) + "/"
	f.root = parent + strings.Repeat("1", len(releasedRoot)-len(parent))
	f.source = filepath.Join(f.root, "source")
	f.destinations = []string{filepath.Join(f.root, "west"), filepath.Join(f.root, "east")}
	f.cli.StateDirectory = filepath.Join(f.root, "state")
	f.cli.Flags = nil
	require.NoError(t, os.MkdirAll(filepath.Join(f.cli.StateDirectory, "run"), 0o700))
	archivePath := "testdata/released/" + commit + ".tar.gz"
	output, err := exec.CommandContext(f.ctx, "tar", "--xattrs", "-xzf", archivePath, "-C", f.root).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return f
}

// relocatePaths keeps the length of content, so a record stays in its released encoding.
func (f releasedFixture) relocatePaths(content []byte) []byte {
	for _, variable := range f.cli.Environment {
		if endpoint, isEndpoint := strings.CutPrefix(variable, "AWS_ENDPOINT_URL="); isEndpoint {
			require.Len(f.t, endpoint, len(releasedEndpoint))
			content = bytes.ReplaceAll(content, []byte(releasedEndpoint), []byte(endpoint))
		}
	}
	return bytes.ReplaceAll(content, []byte(releasedRoot), []byte(f.root))
}

// restoreCluster creates the credentials, which the archive omits, and relocates the spend marks and the Raft log.
func (f releasedFixture) restoreCluster() { f.rewriteCluster(f.relocatePaths) }

// restoreClusterWithoutJobs is restoreCluster with a Raft log that has lost its job records.
func (f releasedFixture) restoreClusterWithoutJobs() {
	f.rewriteCluster(func([]byte) []byte { return nil })
}

// memberMutex lets one member run in this process, because etcd reports the Raft status of only the latest.
var memberMutex sync.Mutex

func (f releasedFixture) rewriteCluster(rewriteJobRecord func(value []byte) []byte) {
	_, err := pki.CreateFiles(f.cli.StateDirectory)
	require.NoError(f.t, err)
	require.NoError(
		f.t,
		os.RemoveAll(filepath.Join(f.cli.StateDirectory, "work/.hopcopy/claims")),
	) // Of other credentials.
	f.replaceAddresses()
	markDirectory := filepath.Join(f.cli.StateDirectory, "work/.hopcopy/marks")
	require.NoError(f.t, filepath.WalkDir(markDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		f.checkKnownFields(path, content)
		return errors.Join(err, os.WriteFile(path, f.relocatePaths(content), 0))
	}))
	f.editReplicatedState(func(ctx context.Context, term replicated.Term) error {
		var writes []replicated.Write
		err := term.LoadState(ctx, "jobs/", func(key string, value []byte) error {
			f.checkKnownFields(key, value)
			writes = append(writes, replicated.Write{Key: key, Value: rewriteJobRecord(value)})
			return nil
		})
		return errors.Join(err, term.CommitWrites(ctx, writes))
	})
}

// editReplicatedState runs edit as a term of the stopped cluster's only coordinator.
func (f *fixture) editReplicatedState(edit consensus.LeadFunc) {
	memberMutex.Lock()
	defer memberMutex.Unlock()
	const id = "coordinator-1"
	member := consensus.NewMember(consensus.Config{
		ID: id, Directory: filepath.Join(f.cli.StateDirectory, id),
		// etcd ends the process after a fatal error.
		Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
	})
	ctx, cancel := context.WithCancelCause(f.ctx)
	defer cancel(nil)
	require.NoError(f.t, member.Run(ctx, func(ctx context.Context, term replicated.Term) error {
		cancel(edit(ctx, term))
		return nil
	}))
	require.Equal(f.t, context.Canceled, context.Cause(ctx))
}

// replaceAddresses gives the cluster its own addresses. Every copy of the fixture would prefer the stored ones.
func (f releasedFixture) replaceAddresses() {
	settings := regexp.MustCompile(`127[.\d]+:\d+`).ReplaceAllFunc(f.readStateFile("cluster.json"),
		func([]byte) []byte { return []byte(harness.ChooseAddresses(1)[0]) })
	require.NoError(f.t, os.WriteFile(filepath.Join(f.cli.StateDirectory, "cluster.json"), settings, 0))
}

// checkKnownFields checks that every field of a released record is still defined, or is explicitly reserved.
func (f releasedFixture) checkKnownFields(name string, encoded []byte) {
	var record wire.Record
	assert.NoError(f.t, proto.Unmarshal(encoded, &record), name)
	assert.NoError(f.t, protorange.Range(record.ProtoReflect(), func(path protopath.Values) error {
		message, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message)
		if !isMessage {
			return nil
		}
		for unknown := message.GetUnknown(); len(unknown) > 0; {
			number, _, length := protowire.ConsumeField(unknown)
			if !message.Descriptor().ReservedRanges().Has(number) {
				return fmt.Errorf("%s has the unknown field %d", path.Path, number)
			}
			unknown = unknown[length:]
		}
		return nil
	}), name)
}

func (f releasedFixture) startBucketServer() {
	f.cli.Environment = bucketserver.StartInDirectory(f.t, "s3", "source", filepath.Join(f.root, "s3")).ListEnvironment()
}

// readReleasedOutput returns a document that the released binary printed.
func readReleasedOutput[Document any](f releasedFixture, name string) Document {
	content, err := os.ReadFile(filepath.Join(f.root, "expected", name+".json"))
	require.NoError(f.t, err)
	document, err := harness.DecodeResult[Document](harness.Result{Stdout: string(f.relocatePaths(content))}, 0)
	require.NoError(f.t, err)
	return document
}

// requireReleasedOutput requires that a command prints every value that the released binary printed. It may add fields.
func (f releasedFixture) requireReleasedOutput(name string, arguments ...string) {
	actual := map[string]any{}
	visitLeaves(name, fetchDocument[any](f.fixture, 0, arguments...),
		func(path string, value any) {
			if text, isText := value.(string); isText {
				value = string(f.relocatePaths([]byte(text))) // A destination's own files keep the released paths.
			}
			actual[path] = value
		})
	visitLeaves(name, readReleasedOutput[any](f, name), func(path string, expected any) {
		require.Equal(f.t, expected, actual[path], path)
	})
}

func visitLeaves(path string, value any, visit func(path string, value any)) {
	switch value := value.(type) {
	case map[string]any:
		for name, field := range value {
			visitLeaves(path+"."+name, field, visit)
		}
	case []any:
		for index, element := range value {
			visitLeaves(fmt.Sprint(path, ".", index), element, visit)
		}
	default:
		visit(path, value)
	}
}

// requireResumableWithLostEdit resumes a job that remembers the edit of m-failed, which left the source
// before it was copied. The next job sends only the sentinel, which that failure has withheld.
func (f releasedFixture) requireResumableWithLostEdit(paused harness.Job) {
	job := fetchDocument[harness.Job](f.fixture, 1, "job", "resume", paused.ID)
	require.Regexp(f.t, `^1 of 9 objects failed.*"m-failed".*disappeared`, job.Reason)
	require.Greater(f.t, job.SpentUSD, paused.SpentUSD)
	job = f.runCopy(0, "--max-cost", "1")
	for _, destination := range job.Destinations {
		require.EqualValues(f.t, 1, destination.ObjectsNeeded)
	}
	f.requireCompleteCopies(job)
}

func (f releasedFixture) requireCompleteCopies(job harness.Job) {
	for _, destination := range f.destinations {
		fetchDocument[verification](f.fixture, 0, "verify", destination)
		require.NoError(f.t, os.Remove(filepath.Join(destination, "m-failed"))) // The source no longer has it.
	}
	f.requireDone(job)
}

// truncateLargeFiles saves the time to send them, because the extraction has changed their versions.
func (f releasedFixture) truncateLargeFiles() { f.writeSourceKeys("large", "z-large") }

func TestReleasedDestinationVerifiesAndNeedsOnlyChanges(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, f releasedFixture) {
		f.destinations = []string{filepath.Join(f.root, "complete")}
		f.cli.Flags = []string{"--profile", "testdata/relay"}
		f.cli.StateDirectory += "-new"
		f.requireReleasedOutput("verify", "verify", f.destinations[0])
		f.truncateLargeFiles()
		require.EqualValues(t, 5, f.runCopy(0, "--max-cost", "1").Destinations[0].ObjectsNeeded)
		require.EqualValues(t, 9, fetchDocument[verification](f.fixture, 0, "verify", f.destinations[0]).ObjectsVerified)
	})
}

func TestReleasedDoneJobsOpenReportAndVerify(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, f releasedFixture) {
		f.startBucketServer()
		f.restoreCluster()
		f.requireReleasedOutput("done-status", "job", "status", readReleasedOutput[harness.Job](f, "done-status").ID)
		jobID := readReleasedOutput[harness.Job](f, "bucket-done-status").ID
		f.requireReleasedOutput("bucket-done-status", "job", "status", jobID)
		require.Regexp(t, `"is_complete": ?true`, f.cli.RunCommand(f.ctx, "job", "status", jobID, "--json").Stdout)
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

func TestReleasedSpendMarkRestoresAJobWithoutRecords(t *testing.T) {
	runForEachRelease(t, func(_ *testing.T, f releasedFixture) {
		f.restoreClusterWithoutJobs()
		f.truncateLargeFiles()
		f.requireResumableWithLostEdit(readReleasedOutput[harness.Job](f, "status"))
	})
}

func TestReleasedSegmentsNeedIntentsAndFindTheirStagedParts(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, f releasedFixture) {
		openStore := func(path string) store.Store {
			opened, err := backend.Open(f.ctx, filepath.Join(f.root, path), store.Options{})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, opened.Close()) })
			return opened
		}
		jobID := readReleasedOutput[harness.Job](f, "status").ID
		writer, err := openStore("west").OpenWriter(f.ctx, jobID, "gateway")
		require.NoError(t, err)
		defer writer.Close()
		partCounts := map[string]int{}
		for segment, err := range manifest.StreamPass(openStore("state/work"), jobID, 1).Iterate(f.ctx) {
			require.NoError(t, err)
			for _, entry := range segment.Entries {
				isKnownNew := strings.HasSuffix(entry.Key, "large")
				require.Equal(t, entry.NeedMask != 0 && !isKnownNew, entry.MayReplace, entry.Key)
				if entry.Role == manifest.RoleCompletion {
					parts, err := writer.ListParts(f.ctx, store.Upload{Source: entry.Object, PartSize: 64 * units.KiB})
					require.NoError(t, err)
					partCounts[entry.Key] = len(parts)
				}
			}
		}
		expectedCounts := map[string]map[string]int{"c4617ce": {"large": 88, "z-large": 384}, "36b45491": {"large": 92}}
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
		require.Empty(t, fetchDocument[verification](f.fixture, 1, "verify", f.destinations[0]).Problems)

		require.NoError(t, os.RemoveAll(filepath.Join(metadataDirectory, "unconfirmed")))
		expected := []objectStatus{{Key: "m-failed", Status: "altered"}, {Key: "n-replaced", Status: "altered"}}
		if f.commit == "c4617ce" { // It had not replaced m-failed yet.
			expected = expected[1:]
		}
		require.Equal(t, expected, fetchDocument[verification](f.fixture, 1, "verify", f.destinations[0]).Problems)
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
			return f.relocatePaths(value)
		})
		require.Positive(t, lostRangeCount, "the fixture holds no segment of a lost range")
		paused := readReleasedOutput[harness.Job](f, "lost-parts-status")
		f.requireReleasedOutput("lost-parts-status", "job", "status", paused.ID)
		f.requireStagedBytesKept(paused, "lost-source", paused.Destinations[0].BytesDelivered, "lost-parts")
	})
}

func TestReleasedBucketJobResumesFromItsStagedParts(t *testing.T) {
	runForEachRelease(t, func(_ *testing.T, f releasedFixture) {
		f.startBucketServer()
		f.restoreCluster()
		paused := readReleasedOutput[harness.Job](f, "bucket-status")
		f.requireReleasedOutput("bucket-status", "job", "status", paused.ID)
		f.requireStagedBytesKept(paused, "source", paused.BytesTotal, "s3/data/copy", "from-bucket")
	})
}

func TestReleasedSpendMarkRestoresThePartSize(t *testing.T) {
	runForEachRelease(t, func(_ *testing.T, f releasedFixture) {
		f.startBucketServer()
		f.restoreClusterWithoutJobs()
		paused := readReleasedOutput[harness.Job](f, "bucket-status")
		f.requireStagedBytesKept(paused, "source", paused.BytesTotal, "s3/data/copy", "from-bucket")
	})
}

// requireStagedBytesKept resumes a job that copies the S3 object "multipart" below sourcePrefix, and requires that
// exactly stagedBytes of the copy in each of destinationDirectories are not sent again.
func (f releasedFixture) requireStagedBytesKept(
	paused harness.Job, sourcePrefix string, stagedBytes int64, destinationDirectories ...string,
) {
	if f.commit != "c4617ce" { // The later releases' versions and CRC records would reveal the edit below.
		f.requireResumedWithoutStagedBytes(paused, destinationDirectories)
		return
	}
	// The server keeps the ETag, so only a part that is sent again gets this content. The staged parts hold zeros.
	require.NoError(f.t, os.WriteFile(filepath.Join(f.root, "s3/data", sourcePrefix, "multipart"),
		bytes.Repeat([]byte{1}, int(paused.BytesTotal)), 0))
	// With the server's CRC of the zeros, the job would refuse to publish that mix.
	require.NoError(f.t, unix.Removexattr(filepath.Join(f.root, "s3/data", sourcePrefix, "multipart"), "user.checksums"))
	f.requireWithinCap(fetchDocument[harness.Job](f.fixture, 0, "job", "resume", paused.ID))
	for _, directory := range destinationDirectories {
		f.requireOneVerifiedObject(directory)
		content, err := os.ReadFile(filepath.Join(f.root, directory, "multipart"))
		require.NoError(f.t, err)
		require.EqualValues(f.t, stagedBytes, bytes.Count(content, []byte{0}), directory)
	}
}

// requireResumedWithoutStagedBytes allows the framing, and the part that was in flight at the pause.
func (f releasedFixture) requireResumedWithoutStagedBytes(paused harness.Job, destinationDirectories []string) {
	sumLinkBytes := func() (total int64) {
		type report struct {
			Bill struct{ Links []struct{ Bytes int64 } }
		}
		for _, link := range fetchDocument[report](f.fixture, 0, "job", "report", paused.ID, "--format", "bill").Bill.Links {
			total += link.Bytes
		}
		return total
	}
	previousBytes := sumLinkBytes()
	f.requireWithinCap(fetchDocument[harness.Job](f.fixture, 0, "job", "resume", paused.ID))
	stagedBytes := paused.Destinations[len(paused.Destinations)-1].BytesDelivered
	sentBytes := sumLinkBytes() - previousBytes
	require.Positive(f.t, sentBytes)
	require.Less(f.t, sentBytes, paused.BytesTotal-stagedBytes/2)
	for _, directory := range destinationDirectories {
		f.requireOneVerifiedObject(directory)
	}
}

func (f releasedFixture) requireOneVerifiedObject(directory string) {
	location := filepath.Join(f.root, directory)
	if bucketPath, isBucket := strings.CutPrefix(directory, "s3/"); isBucket {
		location = "s3://" + bucketPath
	}
	require.EqualValues(f.t, 1, fetchDocument[verification](f.fixture, 0, "verify", location).ObjectsVerified)
}
