package bucket

import (
	"cmp"
	"context"
	"crypto/md5"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/hopcopy/hopcopy/internal/base/concurrent"
	"github.com/hopcopy/hopcopy/internal/base/units"
	"github.com/hopcopy/hopcopy/internal/store"
)

const (
	// maxOpaqueTagCount is the number of objects after which a server's ETags are no longer presumed to be MD5s.
	maxOpaqueTagCount = 16
	// A server is tested with up to tagSampleCount objects of up to maxTagSampleBytes in total.
	tagSampleCount    = 8
	maxTagSampleBytes = 256 * units.MiB
)

// A tagClassifier finds out whether the ETags of a compatible server are MD5s, or opaque values of the same form.
type tagClassifier struct {
	// opaqueCount counts the objects that contradict their ETag. It is negative once one has matched.
	opaqueCount atomic.Int64
	sampleMutex concurrent.IOMutex
	// isSampled, which sampleMutex guards, means that confirmMD5Tags has read its sample.
	isSampled bool
}

func (c *tagClassifier) skipsComparison() bool { return c.opaqueCount.Load() >= maxOpaqueTagCount }

// recordMatch ignores an empty object, which may have a constant ETag on any server.
func (c *tagClassifier) recordMatch(check *downloadCheck) {
	if check.isChecked && check.isPresumed && check.request.Length > 0 {
		c.opaqueCount.Store(math.MinInt64)
	}
}

// excuseMismatch returns nil if the server's ETags are opaque: other objects than name contradict theirs too, and none
// matches. It otherwise returns mismatch, or the error of a request.
func (c *tagClassifier) excuseMismatch(ctx context.Context, r *root, name string, mismatch error) error {
	c.sampleMutex.Lock()
	defer c.sampleMutex.Unlock()
	if c.opaqueCount.Load() == 0 {
		if err := c.readSample(ctx, r, name); err != nil && !IsRefusal(err) {
			return err
		}
	}
	if c.opaqueCount.Load() <= 0 {
		return mismatch
	}
	c.opaqueCount.Add(1)
	return nil
}

// confirmMD5Tags reports whether an object has matched its ETag.
func (c *tagClassifier) confirmMD5Tags(ctx context.Context, r *root) (bool, error) {
	c.sampleMutex.Lock()
	defer c.sampleMutex.Unlock()
	if c.opaqueCount.Load() == 0 && !c.isSampled {
		if err := c.readSample(ctx, r, ""); err != nil && !IsRefusal(err) {
			return false, err
		}
		c.isSampled = true
	}
	return c.opaqueCount.Load() < 0, nil
}

// readSample compares the smallest objects of the first page, and of the page after name, with their ETags.
func (c *tagClassifier) readSample(ctx context.Context, r *root, name string) error {
	page, err := r.client.ListPage(ctx, ListRequest{Prefix: r.prefix})
	objects := page.Objects
	if page.NextToken != "" {
		page, err = r.client.ListPage(ctx, ListRequest{Prefix: r.prefix, StartAfter: max(name, getLastName(objects))})
		objects = append(objects, page.Objects...)
	}
	if err != nil {
		return err
	}
	objects = slices.DeleteFunc(objects, func(object store.Object) bool {
		isMultipart := strings.Contains(ExtractTag(object.Version), "-")
		return object.Key == name || object.Size == 0 || isMultipart || object.Class == store.ClassOffline
	})
	slices.SortFunc(objects, func(a, b store.Object) int { return cmp.Compare(a.Size, b.Size) })
	sampleCount := 0
	for remainingBytes := maxTagSampleBytes; sampleCount < min(len(objects), tagSampleCount); sampleCount++ {
		if remainingBytes -= objects[sampleCount].Size; remainingBytes < 0 {
			break
		}
	}
	var mismatchCount atomic.Int64
	compareObject := func(ctx context.Context, object store.Object) error {
		check := newDownloadCheck(object.Key, object, 0, object.Size)
		err := r.client.GetObject(ctx, check.request, func(download Download) error {
			if len(download.PresumedMD5) > 0 { // A CRC would say nothing about the ETag.
				download.Checksum = ProviderChecksum{NewHash: md5.New, Sum: download.PresumedMD5, IsPresumed: true}
			}
			return check.readBody(download, func(body io.Reader) error {
				_, err := io.CopyN(io.Discard, body, int64(object.Size))
				return err
			})
		})
		c.recordMatch(&check)
		if check.isPresumed && errors.Is(err, store.ErrDamaged) {
			mismatchCount.Add(1)
		}
		if IsRefusal(err) || errors.Is(err, store.ErrChanged) {
			return nil
		}
		return ignoreNotFound(err)
	}
	if err := VisitConcurrently(ctx, objects[:sampleCount], compareObject); err != nil {
		return err
	}
	c.opaqueCount.Add(mismatchCount.Load())
	return nil
}

func getLastName(objects []store.Object) string {
	if len(objects) == 0 {
		return ""
	}
	return objects[len(objects)-1].Key
}
