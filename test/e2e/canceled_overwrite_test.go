package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

// destinationAccess reads and writes the first destination without hopcopy.
type destinationAccess struct {
	listNonEmptyKeys func() []string
	replaceObject    func(path, key string)
}

func TestVerifyAfterACanceledOverwriteInADirectory(t *testing.T) {
	f := newFixture(t)
	checkCanceledOverwrite(f, 40_000, destinationAccess{
		listNonEmptyKeys: func() (keys []string) {
			entries, err := os.ReadDir(f.destinations[0])
			require.NoError(t, err)
			for _, entry := range entries {
				if info, err := entry.Info(); err == nil && info.Size() > 0 {
					keys = append(keys, entry.Name())
				}
			}
			return keys
		},
		replaceObject: func(path, key string) { require.NoError(t, os.Rename(path, filepath.Join(f.destinations[0], key))) },
	})
}

func TestVerifyAfterACanceledOverwriteInABucket(t *testing.T) {
	f := newBucketFixture(t)
	remote := bucketserver.FormatRemote(f.destinations[0])
	checkCanceledOverwrite(f, 160_000, destinationAccess{
		listNonEmptyKeys: func() []string { return strings.Fields(f.runRclone("lsf", "--min-size", "1B", remote)) },
		replaceObject:    func(path, key string) { f.runRclone("copyto", "--ignore-times", path, remote+"/"+key) },
	})
}

func checkCanceledOverwrite(f *fixture, objectSize int, destination destinationAccess) {
	const objectCount = 300
	t := f.T
	writeObjects := func(content []byte) {
		size := len(content) / objectCount
		for index := range objectCount {
			f.writeSourceFile(fmt.Sprint("object-", index), content[index*size:][:size])
		}
	}
	writeObjects(nil)
	f.runCopy(0, "--max-cost", "1")
	writeObjects(generateBytes(objectCount * objectSize))

	// A cancel between two segments leaves no object without a receipt, so another job may be needed.
	var unconfirmedKeys []string
	for len(unconfirmedKeys) < 2 {
		// The low rate keeps the job from finishing before the cancel.
		previousCount := len(destination.listNonEmptyKeys())
		process := f.StartCommand(f.buildCopyArguments("--max-cost", "1", "--scale", "0.05")...)
		f.WaitUntil("the job has replaced objects", func() bool {
			return len(destination.listNonEmptyKeys()) >= previousCount+2
		})
		job := slices.DeleteFunc(f.ListJobs(), harness.Job.HasStopped)[0]
		// A live source gateway would write the receipts of most chunks in flight before it stops.
		for _, node := range f.GetStatus().Nodes {
			if node.Region == sourceRegion && node.Role == "gateway" && node.PID > 0 {
				require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
			}
		}
		f.RunJobCommand(0, "job", "cancel", job.ID)
		require.NotZero(t, process.WaitForResult().ExitCode)
		statuses := f.getStatuses(job, 0)
		unconfirmedKeys = slices.DeleteFunc(destination.listNonEmptyKeys(), func(key string) bool {
			return statuses[key] != "pending"
		})
	}
	for _, location := range f.destinations {
		// A destination that the canceled jobs did not reach keeps its empty objects and its marker.
		result := f.RunCommand("verify", location, "--json")
		if untouched, err := harness.DecodeResult[verification](result, 0); err == nil && location != f.destinations[0] {
			require.EqualValues(t, objectCount, untouched.ObjectsVerified)
			require.Zero(t, untouched.BytesVerified)
			continue
		}
		touched, err := harness.DecodeResult[verification](result, 1)
		require.NoError(t, err)
		require.Empty(t, touched.Problems, "only the completion marker is missing")
	}

	var expected []objectStatus
	alterObject := func(key string) {
		path := filepath.Join(t.TempDir(), "altered")
		require.NoError(t, os.WriteFile(path, make([]byte, objectSize), 0o644))
		destination.replaceObject(path, key)
		expected = append(expected, objectStatus{Key: key, Status: "altered"})
		require.ElementsMatch(t, expected, harness.RequireDocument[verification](f, 1, "verify", f.destinations[0]).Problems)
	}
	alterObject(unconfirmedKeys[0])
	require.NoError(t, os.RemoveAll(f.source))
	f.writeSourceFile("added", nil)
	f.runCopy(0, "--max-cost", "1")
	require.Equal(t, expected, harness.RequireDocument[verification](f, 1, "verify", f.destinations[0]).Problems)
	require.EqualValues(t, objectCount+1, harness.RequireDocument[verification](f, 0, "verify",
		f.destinations[1]).ObjectsVerified)
	alterObject(unconfirmedKeys[1])
}
