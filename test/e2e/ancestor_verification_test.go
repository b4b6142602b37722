package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

func TestVerificationOfANestedRootAcceptsOnlyTheNewestWriteAboveIt(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("run/key")
	f.copyLocations(0, f.formatRootPair("run")...)
	nestedRoot := filepath.Join(f.destinations[0], "run")
	for _, content := range []string{"second", "third version"} {
		f.writeSourceFile("run/key", []byte(content))
		f.copyLocations(0, f.formatRootPair("")...)
		harness.RequireDocument[verification](f, 0, "verify", f.destinations[0])
		verified := harness.RequireDocument[verification](f, 0, "verify", nestedRoot)
		require.EqualValues(t, 1, verified.ObjectsVerified)
		require.EqualValues(t, len(content), verified.BytesVerified)
	}

	// The first write corrupts the content under the same size and modification time. The second is a rollback.
	path := filepath.Join(nestedRoot, "key")
	info, err := os.Stat(path)
	require.NoError(t, err)
	for _, content := range []string{"third versioX", "second"} {
		f.editCopy("run/key", content)
		require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
		require.Equal(t, []objectStatus{{Key: "key", Status: "altered"}},
			harness.RequireDocument[verification](f, 1, "verify", nestedRoot).Problems)
	}
}

func TestVerificationOfANestedRootAcceptsOnlyALaterDeletionAboveIt(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	nestedRoot := filepath.Join(f.destinations[0], "run")
	f.writeSourceKeys("run/kept", "run/key")
	f.copyLocations(0, f.formatRootPair("run")...)
	f.writeSourceFile("run/key", []byte("new"))
	f.copyLocations(0, f.formatRootPair("")...)
	require.NoError(t, os.Remove(filepath.Join(f.source, "run/key")))
	f.copyLocations(0, append(f.formatRootPair(""), "--delete")...)
	harness.RequireDocument[verification](f, 0, "verify", f.destinations[0])
	require.EqualValues(t, 1, harness.RequireDocument[verification](f, 0, "verify", nestedRoot).ObjectsVerified)

	// The deletion does not explain the loss of a later delivery to either root.
	for _, prefix := range []string{"", "run"} {
		f.writeSourceFile("run/key", []byte("delivered again"))
		f.copyLocations(0, f.formatRootPair(prefix)...)
		require.NoError(t, os.Remove(filepath.Join(nestedRoot, "key")))
		require.Equal(t, []objectStatus{{Key: "key", Status: "missing"}},
			harness.RequireDocument[verification](f, 1, "verify", nestedRoot).Problems)
		require.NoError(t, os.Remove(filepath.Join(f.source, "run/key")))
		f.copyLocations(0, f.formatRootPair("")...)
	}
	harness.RequireDocument[verification](f, 1, "verify", nestedRoot)
}

func TestVerificationOfANestedRootInABucketFollowsTheJobsAboveIt(t *testing.T) {
	for _, scheme := range bucketserver.Schemes {
		t.Run(scheme, func(t *testing.T) {
			f := newFixture(t)
			bucket := f.startProxiedBucket(scheme)
			nestedRoot := bucket.formatLocation("run/nested")
			copyRoot := func(flags ...string) {
				f.copyLocations(0, append(flags, sourceRegion+"="+f.source, bucket.formatLocation("run"))...)
			}
			f.writeSourceKeys("nested/deleted", "nested/updated")
			f.copyLocations(0, sourceRegion+"="+filepath.Join(f.source, "nested"), nestedRoot)
			f.writeSourceFile("nested/deleted", []byte("second"))
			f.writeSourceFile("nested/updated", []byte("second"))
			copyRoot()
			require.NoError(t, os.Remove(filepath.Join(f.source, "nested/deleted")))
			copyRoot("--delete")
			require.EqualValues(t, 1, harness.RequireDocument[verification](f, 0, "verify", nestedRoot).ObjectsVerified)

			bucket.putObjects(map[string][]byte{"nested/updated": []byte("edited")})
			require.Equal(t, []objectStatus{{Key: "updated", Status: "altered"}},
				harness.RequireDocument[verification](f, 1, "verify", nestedRoot).Problems)
		})
	}
}

func TestVerificationOfAnEditedCopyOfARemovedKeyGivesAdviceThatHelps(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.writeSourceKeys("kept", "removed")
	f.copyLocations(0, f.formatRootPair("")...)
	f.editCopy("removed", "partner's edit")
	require.NoError(t, os.Remove(filepath.Join(f.source, "removed")))
	f.copyLocations(0, append(f.formatRootPair(""), "--delete", "--existing", "replace")...)
	verified := harness.RequireDocument[verification](f, 1, "verify", f.destinations[0])
	require.Equal(t, []objectStatus{{Key: "removed", Status: "altered"}}, verified.Problems)
	require.EqualValues(t, 1, verified.ObjectsVerified)
	advice := f.RunCommand("verify", f.destinations[0]).Stderr
	require.Contains(t, advice, "move them out of the destination and run cp")
	require.NotContains(t, advice, "--existing replace")

	require.NoError(t, os.Remove(filepath.Join(f.destinations[0], "removed")))
	f.copyLocations(0, f.formatRootPair("")...)
	harness.RequireDocument[verification](f, 0, "verify", f.destinations[0])
}
