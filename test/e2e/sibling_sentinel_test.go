package e2e

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/hopcopy/hopcopy/test/bucketserver"
	"github.com/hopcopy/hopcopy/test/harness"
)

// failKeyOnWrite returns a bucket in which another program creates key just before the job's first write of it.
func (f *fixture) failKeyOnWrite(key string) proxiedBucket {
	destination := f.startProxiedBucket("s3")
	createObject := sync.OnceFunc(func() {
		assert.NoError(f.T, destination.direct.PutObject(f.Ctx, "run/"+key, []byte("partner"), nil))
	})
	destination.SetHandler(func(e *bucketserver.Exchange) {
		if isDataWrite(e) && strings.HasSuffix(e.Request.URL.Path, "/run/"+key) {
			createObject()
		}
		e.ForwardRequest()
	})
	return destination
}

// copyWithSentinels runs a job that fails, and returns its statuses by key. They must agree with its counts.
func (f *fixture) copyWithSentinels(destination proxiedBucket) map[string]string {
	job := f.copyLocations(1, sourceRegion+"="+f.source, destination.formatLocation("run"), "--publish-last", "*.done")
	statuses, rowCounts := map[string]string{}, map[string]int{}
	for _, object := range harness.RequireDocument[jobReport](f, 0, "job", "report", job.ID).Objects {
		statuses[object.Key] = object.Status
		rowCounts[object.Status]++
	}
	status := harness.RequireDocument[struct{ Destinations []destinationCounts }](f, 0, "job", "status", job.ID)
	for name, count := range status.Destinations[0].Counts {
		require.Equal(f.T, rowCounts[name], count, name)
	}
	return statuses
}

func (b proxiedBucket) requireNoObject(key string) {
	_, _, err := b.direct.OpenObject(b.f.Ctx, "run/"+key)
	require.Error(b.f.T, err, key)
}

func TestSentinelsOfADirectoryFailTogetherInTransfer(t *testing.T) {
	for name, test := range map[string]struct{ siblingCount, failingBytes int }{
		"one segment": {1, 1}, "large": {1, 96 << 20}, "many": {600, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			expected := map[string]string{"lane/reads": "copied", "lane/z.done": "failed", "outer.done": "deferred"}
			f.writeSourceKeys("lane/reads", "outer.done")
			f.writeSourceFile("lane/z.done", bytes.Repeat([]byte{1}, test.failingBytes))
			var siblingKeys []string
			for index := range test.siblingCount {
				siblingKeys = append(siblingKeys, fmt.Sprintf("lane/%04d.done", index))
			}
			f.writeSourceKeys(siblingKeys...)
			destination := f.failKeyOnWrite("lane/z.done")
			statuses := f.copyWithSentinels(destination)
			for _, key := range siblingKeys { // A second listing, which finds the other object, defers them.
				require.Contains(t, []string{"failed", "deferred"}, statuses[key], key)
				delete(statuses, key)
			}
			require.Equal(t, expected, statuses)
			for _, key := range append(siblingKeys, "outer.done") {
				destination.requireNoObject(key)
			}
			destination.requireObjects("run", map[string][]byte{"lane/z.done": []byte("partner")})
		})
	}
}

func TestSentinelsAboveAFailureInTransferAreReportedAsDeferred(t *testing.T) {
	f := newFixture(t)
	f.writeSourceKeys("lane/inner.done", "lane/reads", "outer.done")
	require.Equal(t, map[string]string{"lane/inner.done": "deferred", "lane/reads": "failed", "outer.done": "deferred"},
		f.copyWithSentinels(f.failKeyOnWrite("lane/reads")))
}
