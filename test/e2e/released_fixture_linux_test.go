package e2e

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/hopcopy/hopcopy/internal/coordinator/consensus/replicated"
	"github.com/hopcopy/hopcopy/internal/pki"
	"github.com/hopcopy/hopcopy/internal/wire"
	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

// releasedFixture holds what a released binary stored and printed. See the generators in testdata/released.
// Source IDs and provenance are hashes of locations, so it is at the path and the S3 endpoint of its generation.
// Its files have new versions, and its S3 objects their original ones.
type releasedFixture struct {
	*fixture
	commit, archiveRoot string
}

// releasedBucketAddress is that of the S3 server with which the fixtures were generated.
const releasedBucketAddress = "127.0.0.1:17070"

var allReleases = []string{"c4617ce", "36b45491", "b480bf6a", "6294ea30"}

// runForEachRelease runs runTest on each archive of testdata/released/generate.
func runForEachRelease(t *testing.T, runTest func(*testing.T, releasedFixture)) {
	runOnArchives(t, allReleases, ".tar.gz", "/srv/"+strings.Repeat("0", 195), runTest)
}

// runOnArchives extracts the archive of each of commits to root, in its own mount and network namespaces.
func runOnArchives(t *testing.T, commits []string, suffix, root string, runTest func(*testing.T, releasedFixture)) {
	t.Parallel()
	for _, commit := range commits {
		t.Run(commit, func(t *testing.T) {
			attributes := buildUserNamespaceAttributes(0)
			attributes.Cloneflags |= syscall.CLONE_NEWNET
			runInNamespace(t, attributes, func(base *fixture) {
				f := releasedFixture{fixture: base, commit: commit, archiveRoot: root}
				f.extractArchive("testdata/released/" + commit + suffix)
				runTest(t, f)
			})
		})
	}
}

func (f releasedFixture) extractArchive(archivePath string) {
	// A job records the mount point and the file system type of its directories.
	mountPoint := filepath.Dir(f.archiveRoot)
	if err := syscall.Mount("tmpfs", mountPoint, "tmpfs", 0, ""); err != nil {
		f.T.Skip("cannot mount a tmpfs:", err)
	}
	if err := syscall.Setxattr(mountPoint, "user.probe", []byte{1}, 0); err != nil {
		f.T.Skip("tmpfs has extended attributes only from Linux 6.6:", err)
	}
	f.source = filepath.Join(f.archiveRoot, "source")
	f.destinations = []string{filepath.Join(f.archiveRoot, "west"), filepath.Join(f.archiveRoot, "east")}
	f.CLI.StateDirectory = filepath.Join(f.archiveRoot, "state")
	f.CLI.Flags = nil
	require.NoError(f.T, os.MkdirAll(filepath.Join(f.CLI.StateDirectory, "run"), 0o700))
	for _, arguments := range [][]string{
		{"ip", "link", "set", "lo", "up"}, {"tar", "--xattrs", "-xzf", archivePath, "-C", f.archiveRoot},
	} {
		output, err := exec.CommandContext(f.Ctx, arguments[0], arguments[1:]...).CombinedOutput()
		if errors.Is(err, exec.ErrNotFound) {
			f.T.Skip(err)
		}
		require.NoError(f.T, err, "%s", output)
	}
}

// restoreCluster creates the credentials, which the archive omits.
func (f releasedFixture) restoreCluster() {
	f.rewriteCluster(func(value []byte) []byte { return value })
}

// restoreClusterWithoutJobs is restoreCluster with a Raft log that has lost its job records.
func (f releasedFixture) restoreClusterWithoutJobs() {
	f.rewriteCluster(func([]byte) []byte { return nil })
}

func (f releasedFixture) rewriteCluster(rewriteJobRecord func(value []byte) []byte) {
	_, err := pki.CreateFiles(f.CLI.StateDirectory)
	require.NoError(f.T, err)
	// The claims are of other credentials.
	require.NoError(f.T, os.RemoveAll(filepath.Join(f.CLI.StateDirectory, "work/.hopcopy/claims")))
	limitRecordDirectory := filepath.Join(f.CLI.StateDirectory, "work/.hopcopy/marks")
	require.NoError(f.T, filepath.WalkDir(limitRecordDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		f.checkKnownFields(path, content)
		return err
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

// checkKnownFields checks that every field of a released record is still defined, or is explicitly reserved.
func (f releasedFixture) checkKnownFields(name string, encoded []byte) {
	var record wire.Record
	assert.NoError(f.T, proto.Unmarshal(encoded, &record), name)
	assert.NoError(f.T, protorange.Range(record.ProtoReflect(), func(path protopath.Values) error {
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

// startBucketServer serves the fixture's buckets at releasedBucketAddress.
func (f releasedFixture) startBucketServer(observers ...func(*http.Request)) {
	server := *bucketserver.StartInDirectory(f.T, "s3", "source", filepath.Join(f.archiveRoot, "s3"))
	listener, err := net.Listen("tcp", releasedBucketAddress)
	require.NoError(f.T, err)
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: server.Address})
	proxy := http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		for _, observe := range observers {
			observe(request)
		}
		forwarder.ServeHTTP(response, request)
	})}
	go func() { _ = proxy.Serve(listener) }()
	f.T.Cleanup(func() { require.NoError(f.T, proxy.Close()) })
	server.Address = releasedBucketAddress
	f.CLI.Environment = server.ListEnvironment()
}

// readReleasedOutput returns a document that the released binary printed.
func readReleasedOutput[Document any](f releasedFixture, name string) Document {
	content, err := os.ReadFile(filepath.Join(f.archiveRoot, "expected", name+".json"))
	require.NoError(f.T, err)
	document, err := harness.DecodeResult[Document](harness.Result{Stdout: string(content)}, 0)
	require.NoError(f.T, err)
	return document
}

// requireReleasedOutput requires that a command prints every value that the released binary printed. It may add fields.
func (f releasedFixture) requireReleasedOutput(name string, arguments ...string) {
	actual := map[string]any{}
	document := harness.RequireDocument[any](f, 0, arguments...)
	visitLeaves(name, document, func(path string, value any) { actual[path] = value })
	visitLeaves(name, readReleasedOutput[any](f, name), func(path string, expected any) {
		require.Equal(f.T, expected, actual[path], path)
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
