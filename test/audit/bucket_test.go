//go:build linux

package audit

import (
	"context"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/test/bucketserver"
)

const maxConcurrentReads = 32

var schemeByRegion = map[string]string{spareRegion: "s3", westRegion: "gs", eastRegion: "az"}

func newBucketCluster(t *testing.T) *cluster {
	c := newCluster(t, 2)
	c.startBucketServers()
	return c
}

// startBucketServers makes buckets the destinations of later transfers. It must precede startNodes.
func (c *cluster) startBucketServers() {
	c.bucketServers = map[string]*bucketserver.Server{}
	for region, scheme := range schemeByRegion {
		_, name, _ := strings.Cut(region, ":")
		c.bucketServers[region] = bucketserver.StartForTest(c.t, scheme, name)
		c.cli.Environment = append(c.cli.Environment, c.bucketServers[region].ListEnvironment()...)
	}
}

// createBuckets returns a new bucket on each server, by region.
func (c *cluster) createBuckets(name string) map[string]*destination {
	destinations := map[string]*destination{}
	for region, server := range c.bucketServers {
		require.NoError(c.t, server.CreateBucket(c.ctx, name))
		bucket, err := server.OpenBucket(c.ctx, name)
		require.NoError(c.t, err)
		destinations[region] = &destination{location: server.Scheme + "://" + name, storeScanner: &bucketScanner{c.t, c.ctx, bucket, map[string]object{}}}
	}
	return destinations
}

// bucketScanner reports the changes of a bucket. It reads an object again only if its version has changed.
type bucketScanner struct {
	t       *testing.T
	ctx     context.Context
	bucket  bucketserver.Bucket
	objects map[string]object
}

func (s *bucketScanner) scanChanges() map[string]object {
	versions, changes := s.listVersions(), map[string]object{}
	for key := range s.objects {
		if versions[key] == "" {
			changes[key] = object{}
			delete(s.objects, key)
		}
	}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for key, version := range versions {
		if version != s.objects[key].WriteID && !strings.HasPrefix(key, ".hopcopy/") && !strings.HasSuffix(key, "/") {
			group.Go(func() error {
				changed, err := s.hashObject(key)
				mutex.Lock()
				defer mutex.Unlock()
				changes[key] = changed
				return err
			})
		}
	}
	assert.NoError(s.t, group.Wait(), "reading a listed object")
	maps.Copy(s.objects, changes)
	return changes
}

func (s *bucketScanner) listVersions() map[string]string {
	versions, err := s.bucket.ListVersions(s.ctx)
	assert.NoError(s.t, err)
	return versions
}

func (s *bucketScanner) hashObject(key string) (object, error) {
	content, version, err := s.bucket.OpenObject(s.ctx, key)
	if err != nil {
		return object{}, err
	}
	defer content.Close()
	digest, err := hashContent(content)
	return object{Digest: digest, WriteID: version}, err
}

func (s *bucketScanner) readObject(key string) ([]byte, error) {
	content, _, err := s.bucket.OpenObject(s.ctx, key)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	return io.ReadAll(content)
}

func (s *bucketScanner) listStagedKeys() []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.listVersions())), func(key string) bool { return !strings.HasPrefix(key, stagingPrefix) })
}
