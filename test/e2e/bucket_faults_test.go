package e2e

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

var (
	seedCount = flag.Int("seeds", 6, "number of jobs in TestFaultyBucketsYieldIdenticalCopies")
	firstSeed = flag.Int("first-seed", 0, "seed of the first of these jobs")
)

// A proxiedBucket is the bucket "data" of a server that hopcopy reaches through a proxy.
type proxiedBucket struct {
	*bucketserver.Proxy
	f      *fixture
	direct bucketserver.Bucket
	region string
}

func (f *fixture) startProxiedBucket(scheme string) proxiedBucket {
	region := map[string]string{"s3": sourceRegion, "gs": "gcp:west", "az": "azure:east"}[scheme]
	_, regionName, _ := strings.Cut(region, ":")
	server := bucketserver.StartForTest(f.T, scheme, regionName)
	require.NoError(f.T, server.CreateBucket(f.Ctx, "data"))
	direct, err := server.OpenBucket(f.Ctx, "data")
	require.NoError(f.T, err)
	b := proxiedBucket{Proxy: server.StartProxy(f.T), f: f, direct: direct, region: region}
	f.CLI.Flags = []string{"--profile", "testdata/buckets"}
	f.CLI.Environment = append(f.CLI.Environment, b.ListEnvironment()...)
	return b
}

func (b proxiedBucket) formatLocation(prefix string) string {
	return b.region + "=" + b.Scheme + "://data/" + prefix
}

// putObjects writes the objects below the prefix "run".
func (b proxiedBucket) putObjects(objects map[string][]byte) {
	for key, content := range objects {
		require.NoError(b.f.T, b.direct.PutObject(b.f.Ctx, "run/"+key, content, nil))
	}
}

func (b proxiedBucket) requireObjects(prefix string, objects map[string][]byte) {
	b.f.T.Helper()
	for key, expected := range objects {
		body, _, err := b.direct.OpenObject(b.f.Ctx, prefix+"/"+key)
		require.NoError(b.f.T, err, "%s/%s", b.formatLocation(prefix), key)
		actual, err := io.ReadAll(body)
		require.NoError(b.f.T, errors.Join(err, body.Close()))
		require.True(b.f.T, bytes.Equal(expected, actual), "%s/%s differs", b.formatLocation(prefix), key)
	}
}

func (f *fixture) copyLocations(expectedExitCode int, arguments ...string) harness.Job {
	f.T.Helper()
	return f.RunJobCommand(expectedExitCode,
		append([]string{"cp", "--json", "--max-cost", "1"}, arguments...)...)
}

// generateObjects returns 12 small objects, of which one is empty, and one object of two parts.
func generateObjects() map[string][]byte {
	objects := map[string][]byte{"large": make([]byte, 8<<20+1000)}
	for index := range 12 {
		objects[fmt.Sprintf("lane%d/tile%d", index%3, index)] = make([]byte, 300*index*index)
	}
	random := rand.NewChaCha8([32]byte{})
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		_, _ = random.Read(objects[key])
	}
	return objects
}

func TestFaultyBucketsYieldIdenticalCopies(t *testing.T) {
	t.Parallel()
	const jobsPerCluster = 8
	seedsBySource := map[int][]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		sourceIndex := seed % len(bucketserver.Schemes)
		seedsBySource[sourceIndex] = append(seedsBySource[sourceIndex], seed)
	}
	for sourceIndex, scheme := range bucketserver.Schemes {
		for seeds := range slices.Chunk(seedsBySource[sourceIndex], jobsPerCluster) {
			t.Run(fmt.Sprint("from ", scheme, " ", seeds[0]), func(t *testing.T) {
				newFixture(t).copyThroughFaults(sourceIndex, seeds)
			})
		}
	}
}

// copyThroughFaults copies from one kind of bucket to the two others, once for each seed.
func (f *fixture) copyThroughFaults(sourceIndex int, seeds []int) {
	var buckets []proxiedBucket
	for _, scheme := range slices.Concat(bucketserver.Schemes[sourceIndex:], bucketserver.Schemes[:sourceIndex]) {
		buckets = append(buckets, f.startProxiedBucket(scheme))
	}
	objects := generateObjects()
	buckets[0].putObjects(objects)
	f.StartCluster()
	for _, seed := range seeds {
		injector := bucketserver.NewFaultInjector(uint64(seed), 0.25)
		for _, b := range buckets {
			b.SetHandler(injector.HandleExchange)
		}
		prefix := fmt.Sprint("copy", seed)
		job := f.copyLocations(0,
			buckets[0].formatLocation("run"), buckets[1].formatLocation(prefix), buckets[2].formatLocation(prefix))
		require.EqualValues(f.T, len(objects), job.ObjectsTotal, "seed %d", seed)
		buckets[1].requireObjects(prefix, objects)
		buckets[2].requireObjects(prefix, objects)
		f.T.Logf("seed %d is done after the faults %v", seed, injector.GetCounts())
	}
}
