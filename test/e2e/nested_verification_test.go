package e2e

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/harness"
)

type nestedVerification struct {
	Complete bool `json:"complete"`
	Problems []struct{ Key, Status string }
	Nested   []struct {
		Key             string `json:"key"`
		Complete        bool   `json:"complete"`
		ObjectsVerified int    `json:"objects_verified"`
	} `json:"nested_deliveries"`
}

// copySubdirectory copies one subdirectory of the source to the same subdirectory of destination.
func (f *fixture) copySubdirectory(destination, subdirectory string, flags ...string) {
	arguments := []string{
		"cp", "--max-cost", "1", sourceRegion + "=" + filepath.Join(f.source, subdirectory),
		destinationRegions[0] + "=" + filepath.Join(destination, subdirectory),
	}
	f.readOutput(0, append(arguments, flags...)...)
}

func TestVerifyChecksNestedDeliveries(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	root := f.destinations[0]
	f.writeSourceKeys("first/reads")
	f.copySubdirectory(root, "")
	f.writeSourceKeys("second/reads", "second/deep/reads")
	f.copySubdirectory(root, "second/deep")
	f.copySubdirectory(root, "second", "--exclude", "deep/")
	intact := harness.RequireDocument[nestedVerification](f, 0, "verify", root)
	require.True(t, intact.Complete)
	require.Len(t, intact.Nested, 2)
	require.Equal(t, 1, intact.Nested[1].ObjectsVerified)

	require.NoError(t, os.WriteFile(filepath.Join(root, "second/deep/reads"), []byte("corrupt"), 0o644))
	corrupt := harness.RequireDocument[nestedVerification](f, 1, "verify", root)
	require.False(t, corrupt.Complete)
	require.Equal(t, []struct{ Key, Status string }{{"second/deep/reads", "altered"}}, corrupt.Problems)
	require.Contains(t, f.RunCommand("verify", root).Stderr,
		`nested delivery "second/deep/": 0 objects are missing, 1 altered`)

	require.NoError(t, os.RemoveAll(filepath.Join(root, "second/deep")))
	require.NoError(t, os.Remove(filepath.Join(root, "second/.hopcopy/complete.json")))
	require.False(t, harness.RequireDocument[nestedVerification](f, 1, "verify", root).Nested[0].Complete)
}

func TestVerifyAcceptsTheNewestReceiptOfOverlappingDeliveries(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	root := f.destinations[0]
	f.writeSourceKeys("run/by-nested", "run/by-root", "run/deleted")
	f.copySubdirectory(root, "")
	f.copySubdirectory(root, "run")
	f.writeSourceFile("run/by-root", []byte("second version"))
	require.NoError(t, os.Remove(filepath.Join(f.source, "run/deleted")))
	f.copySubdirectory(root, "", "--delete", "--existing", "replace")
	require.NoFileExists(t, filepath.Join(root, "run/deleted"))
	f.writeSourceFile("run/by-nested", []byte("second version"))
	f.copySubdirectory(root, "run", "--include", "by-nested", "--existing", "replace")
	require.Len(t, harness.RequireDocument[nestedVerification](f, 0, "verify", root).Nested, 1)
	f.readOutput(0, "verify", root, "--sizes-only")
}

func TestVerifyTreatsTheCopiedReceiptsOfAnotherStoreAsData(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	f.writeSourceKeys("run/reads", "run/private")
	f.copySubdirectory(f.destinations[0], "run")
	f.source = f.destinations[0]
	require.NoError(t, os.Remove(filepath.Join(f.source, "run/private"))) // Its receipt stays.
	f.copySubdirectory(f.destinations[1], "")
	require.FileExists(t, filepath.Join(f.destinations[1], "run/.hopcopy/complete.json"))
	require.Empty(t, harness.RequireDocument[nestedVerification](f, 0, "verify", f.destinations[1]).Nested)
}

func TestVerifyChecksANestedDeliveryInABucket(t *testing.T) {
	f := newFixture(t)
	bucket := f.startProxiedBucket("s3")
	f.writeSourceKeys("reads")
	for _, prefix := range []string{"run", "run/second run"} {
		f.copyLocations(0, sourceRegion+"="+f.source, bucket.formatLocation(prefix))
	}
	require.Contains(t, f.RunCommand("verify", bucket.formatLocation("run")).Stderr, "A full read of 2 objects")
	bucket.putObjects(map[string][]byte{"second run/reads": []byte("corrupt")})
	corrupt := harness.RequireDocument[nestedVerification](f, 1, "verify", bucket.formatLocation("run"))
	require.Equal(t, []struct{ Key, Status string }{{"second run/reads", "altered"}}, corrupt.Problems)
}

func TestVerifyAcceptsAFailedNestedDeliveryOnceTheRootHasCompleted(t *testing.T) {
	f := newFixture(t)
	f.StartCluster()
	root := f.destinations[0]
	f.writeSourceKeys("first")
	f.copySubdirectory(root, "")
	f.writeSourceKeys("run/reads")
	pipePath := filepath.Join(f.source, "run/pipe")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o644))
	f.copyLocations(1, sourceRegion+"="+filepath.Join(f.source, "run"),
		destinationRegions[0]+"="+filepath.Join(root, "run"))
	require.False(t, harness.RequireDocument[nestedVerification](f, 1, "verify", root).Complete)
	require.NoError(t, os.Remove(pipePath))
	f.copySubdirectory(root, "")
	require.True(t, harness.RequireDocument[nestedVerification](f, 0, "verify", root).Nested[0].Complete)
}
