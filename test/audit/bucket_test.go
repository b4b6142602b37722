//go:build linux

package audit

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/hopcopy/hopcopy/test/bucketserver"
)

const (
	maxConcurrentReads   = 32
	bucketRequestTimeout = time.Minute
)

var schemeByRegion = map[string]string{spareRegion: "s3", westRegion: "gs", eastRegion: "az"}

func newBucketCluster(t *testing.T) *cluster {
	c := newCluster(t, 2)
	for region, scheme := range schemeByRegion {
		c.startBucketServer(scheme, region)
	}
	return c
}

// startBucketServer makes a bucket the region's store in later transfers. It must precede startNodes.
func (c *cluster) startBucketServer(scheme, region string) {
	_, name, _ := strings.Cut(region, ":")
	c.bucketServers[region] = bucketserver.StartForTest(c.T, scheme, name, sessionWrapper...)
	c.CLI.Environment = append(c.CLI.Environment, c.bucketServers[region].ListEnvironment()...)
}

// syncToBucket makes bucket the store that jobs read. rclone updates it after each edit.
func (s *source) syncToBucket(ctx context.Context, server *bucketserver.Server, bucket store) {
	s.store = bucket
	s.commitWrites = func() error {
		_, err := bucketserver.RunRclone(ctx, server.ListEnvironment(), "sync", "--checksum",
			"--fast-list", s.root, bucketserver.FormatRemote(bucket.location))
		return err
	}
}

func (c *cluster) createBucket(server *bucketserver.Server, name string) store {
	require.NoError(c.T, server.CreateBucket(c.Ctx, name))
	bucket, err := server.OpenBucket(c.Ctx, name)
	require.NoError(c.T, err)
	return store{server.Scheme + "://" + name, &bucketScanner{bucket: bucket}}
}

func isBucketURL(location string) bool { return strings.Contains(location, "://") }

// bucketScanner reads an object again only if its version has changed.
type bucketScanner struct {
	bucket  bucketserver.Bucket
	objects map[string]object
}

// newRequestContext does not end with the scenario, so that the record of a scenario that timed out is still valid.
func newRequestContext() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), bucketRequestTimeout)
}

func (s *bucketScanner) scanObjects() (map[string]object, error) {
	versions, err := s.listVersions()
	if err != nil {
		return nil, err
	}
	objects := map[string]object{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for key, version := range versions {
		if !strings.HasPrefix(key, ".hopcopy/") {
			group.Go(func() error {
				current, err := s.hashObject(key, version)
				mutex.Lock()
				defer mutex.Unlock()
				objects[key] = current
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	s.objects = objects
	return objects, nil
}

func (s *bucketScanner) listVersions() (map[string]string, error) {
	ctx, cancel := newRequestContext()
	defer cancel()
	return s.bucket.ListVersions(ctx)
}

func (s *bucketScanner) hashObject(key, listedVersion string) (object, error) {
	if previous := s.objects[key]; previous.WriteID == listedVersion {
		return previous, nil
	}
	ctx, cancel := newRequestContext()
	defer cancel()
	content, version, err := s.bucket.OpenObject(ctx, key)
	if err != nil {
		return object{}, fmt.Errorf("open listed object %q: %w", key, err)
	}
	defer content.Close()
	digest, err := hashContent(content)
	return object{Digest: digest, WriteID: version}, err
}

func (s *bucketScanner) readObject(key string) ([]byte, error) {
	ctx, cancel := newRequestContext()
	defer cancel()
	content, _, err := s.bucket.OpenObject(ctx, key)
	if bucketserver.IsObjectAbsent(err) {
		return nil, fs.ErrNotExist
	}
	if err != nil {
		return nil, err
	}
	defer content.Close()
	return io.ReadAll(content)
}

func (s *bucketScanner) listStagedKeys() ([]string, error) {
	versions, err := s.listVersions()
	return slices.DeleteFunc(slices.Collect(maps.Keys(versions)), func(key string) bool {
		return !strings.HasPrefix(key, stagingPrefix)
	}), err
}
